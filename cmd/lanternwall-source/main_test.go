package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Whatever is linked runs its initialisers on a source's machine, and must be
// audited. So this lists what may be there, and not what may not.
var allowed = regexp.MustCompile(`^(github.com/lanternwall/lanternwall/(` +
	`cmd/lanternwall-source|cmd/internal/cli|bulletin|client|federation|record|` +
	`internal/(attendance|client/.*|factored/(claim|gf|table)|kinds/encoder|submission|update|sys/(anyaddress|coder|durable|envproxy|logqueue|retryafter|shell|textfile|version|wait)|ui/(page/view|words|page|sanitize|style)|whole/(field|pad|share|table|upload)|wire(/tunnel)?))|` +
	`(golang.org/x/(crypto|mod|net|sys|term|text|time)|github.com/(coder/websocket|gofrs/flock|inconshreveable/mousetrap|klauspost/cpuid|` +
	`pelletier/go-toml|spf13/cobra|spf13/pflag|transparency-dev/formats/proof|zeebo/blake3))(/.*)?)$`)

func TestItLinksNoServerOrderDrillOrCometBFT(t *testing.T) {
	for _, system := range []string{"linux", "darwin", "windows"} {
		list := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".")
		list.Env, list.Stderr = append(os.Environ(), "GOOS="+system), os.Stderr
		out, err := list.Output()
		if err != nil || !strings.Contains(string(out), "lanternwall/client\n") {
			t.Fatalf("go list for %s: %v\n%s", system, err, out)
		}
		for path := range strings.FieldsSeq(string(out)) {
			if !allowed.MatchString(path) {
				t.Errorf("on %s it links %s", system, path)
			}
		}
	}
}
