package federation_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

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

// allocated returns how many bytes f allocates. No test that calls it is parallel.
func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// TestParsersUnderWebAssembly in internal/ui/browser runs this on a browser's small stack.
func TestHostileInputCostsLittle(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	for name, file := range federationtest.HostileFiles(fed.Federation) {
		var err error
		began := time.Now()
		bytes := allocated(func() { _, err = federation.ParseCopy(file, fed.ID()) })
		t.Logf("%s: %d bytes took %v and %d KB", name, len(file), time.Since(began), bytes>>10)
		if err == nil {
			t.Errorf("%s was accepted", name)
		} else if bytes > 12<<20 || len(err.Error()) > 4<<10 {
			t.Errorf("%s took %d MB, and its error has %d bytes", name, bytes>>20, len(err.Error()))
		}
	}
}

func TestHostileInputCannotHideItsDepth(t *testing.T) {
	const deep = "[[[[[1]]]]]"
	for _, file := range []string{
		"a = " + deep,
		"a = {a = {a = {a = {a = {a = 1}}}}}",
		"a = [[[ # ]]]\n[[1]]]]]",
		"a = [[[']]]', [[1]]]]]",
		`a = [[["\"]]]", [[1]]]]]`,
		`a = ['\', ` + deep + `]`,
		`a = ["\\", ` + deep + `]`,
		`a = ["'", ` + deep + `]`,
		`a = ["#", ` + deep + `]`,
		"# '\na = " + deep,
		"a = [''' ' ''', " + deep + "]",
		`a = [""" " """, ` + deep + "]",
	} {
		_, err := federation.Parse([]byte(file))
		if err == nil || !strings.Contains(err.Error(), "too deeply") && !strings.Contains(err.Error(), "multi-line") {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestPunctuationInANameIsOnlyText(t *testing.T) {
	for _, name := range []string{"[[[[[{{{{{", `"""[[[[[`, `'''[[[[[`, `'"[[[[[\`, `#`, `\`} {
		if _, err := federation.Parse(federationtest.New(federationtest.Options{Name: name}).Marshal()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The history has a false signature, which only checking it would find.
func TestAnotherFederationsHistoryIsNotChecked(t *testing.T) {
	ours, other := federationtest.New(federationtest.Options{}), federationtest.New(federationtest.Options{})
	file := []byte(strings.Replace(string(other.Replaced(1, 10).Marshal()), "first_round = 10", "first_round = 11", 1))
	if _, err := federation.ParseCopy(file, ours.ID()); err != federation.ErrOtherFederation {
		t.Error(err)
	}
	if _, err := federation.ParseCopy(file, other.ID()); err == nil || !strings.Contains(err.Error(), "is false") {
		t.Error(err)
	}
}
