package shell

import (
	"os/exec"
	"testing"
)

func TestAShellReadsAQuotedPathBack(t *testing.T) {
	if _, err := exec.LookPath("sh"); err != nil {
		t.Skip("no sh")
	}
	for _, path := range []string{"Application Support/x", "it's", `a\b`, "~x", "$HOME", "a\nb", "{a,b}", "[a]*", "é", ""} {
		if out, err := exec.Command("sh", "-c", "printf '<%s>' "+quote(path, false)+" end").Output(); err != nil || string(out) != "<"+path+"><end>" {
			t.Errorf("%q comes back as %q: %v", path, out, err)
		}
	}
}

func TestOnlyWhatNeedsQuotesHasThem(t *testing.T) {
	for got, want := range map[string]string{
		quote("/var/lib/é-1", false): "/var/lib/é-1", quote(`C:\Users\A`, true): `C:\Users\A`, quote(`C:\A B`, true): `"C:\A B"`,
	} {
		if got != want {
			t.Errorf("%s, not %s", got, want)
		}
	}
}
