package federation_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

// The decoder takes half a minute over a megabyte of different keys, so it must never see
// them. Each file here ends by saying a key twice, which only the decoder would notice.
func TestStrangeKeysNeverReachTheDecoder(t *testing.T) {
	head, rest, _ := strings.Cut(string(federationtest.New(federationtest.Options{}).Marshal()), "[[server]]")
	for name, c := range map[string]struct{ before, each, after string }{
		"keys":                  {"", "k%d = 1\n", ""},
		"keys below a known":    {"", "name.k%d = 1\n", ""},
		"keys above the format": {"", "k%d.format = 'lanternwall/v1 federation'\n", ""},
		"tables":                {"", "[k%d]\n", ""},
		"keys in a table":       {"[[succession]]\n[succession.server]\n", "k%d = 1\n", ""},
		"an inline table":       {"absence = {", "k%d = 1, ", "z = 1}\n"},
		"one in a list":         {"succession = [[{", "k%d = 1, ", "z = 1}]]\n"},
	} {
		file := head + c.before
		for i := range 100 {
			file += fmt.Sprintf(c.each, i)
		}
		file += c.after + "[[server]]" + rest + "name = 'again'\n"
		if _, err := federation.Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), "unknown field") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAMalformedLineIsNamedAndNotQuoted(t *testing.T) {
	_, err := federation.ParseServerKey([]byte("# a comment\n\nlog_secret = 'hush\nformat = 'lanternwall/v1 server key'\n"))
	if err == nil || err.Error() != "line 3 is malformed" {
		t.Error(err)
	}
}
