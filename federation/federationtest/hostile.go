package federationtest

import (
	"strings"

	"github.com/lanternwall/lanternwall/federation"
)

// HostileFiles returns, by name, the costliest files that we know a server can send in place of f's.
func HostileFiles(f *federation.Federation) map[string][]byte {
	honest := string(f.Marshal())
	head, _, _ := strings.Cut(honest, "name =")
	room := federation.MaxFile - len(honest) - 100
	// full repeats a text for as long as the file has room.
	full := func(text string) string { return strings.Repeat(text, room/len(text)) }
	nested := func(open, close string) string {
		return "name = " + strings.Repeat(open, 9999) + "1" + strings.Repeat(close, 9999)
	}
	const maxItems = 16_000 // items that the parser is allowed to see
	files := make(map[string][]byte)
	for name, text := range map[string]string{
		"nested lists":            head + nested("[", "]"),
		"nested tables":           head + nested("{a=", "}"),
		"a long list":             head + "name = [" + full("1,") + "]",
		"a long key":              head + full("a.") + "a = 1",
		"many tables":             head + full("[[server]]\n"),
		"the longest list":        head + "[[succession]]\nsignatures = [" + strings.Repeat("'',", maxItems) + "]",
		"the most tables":         head + strings.Repeat("[[server]]\n", maxItems/2),
		"the most tables, nested": head + strings.Repeat("[[succession]]\n[succession.server]\n", maxItems/4),
		"a long address": strings.Replace(honest, "client_address = '",
			"client_address = '"+full("\u200b"), 1),
		"a long period": strings.Replace(honest, "period = '", "period = '"+full("\u200b"), 1),
		"many escapes":  head + `name = "` + full(`\t`) + `"`,
	} {
		files[name] = []byte(text)
	}
	return files
}
