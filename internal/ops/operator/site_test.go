package operator

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestInitSignsOnlyAnAddressThatCanBeReached(t *testing.T) {
	try := func(site Site, works bool) {
		t.Helper()
		home := filepath.Join(t.TempDir(), "home")
		site.Name, site.Port = "Desk", 7401
		if err := Init(home, site); (err == nil) != works || homedir.Missing(home) == works {
			t.Errorf("%+v: %v", site, err)
		}
	}
	for _, host := range []string{"wall.example", "wall.example.", "localhost", "1wall", "10.0.0.1", "127.0.0.1", "::1", "2001:db8::1"} {
		try(Site{Host: host}, true)
	}
	for _, host := range []string{"0.0.0.0", "::", "255.255.255.255", "224.0.0.1", "wall..example", ".example", ".",
		"192.168.1.300", "10.0.1", "7401", strings.Repeat("w", 64) + ".example", strings.Repeat("wall.", 60) + "example"} {
		try(Site{Host: host}, false)
	}
	for _, url := range []string{"http://0.0.0.0:8080", "https://wall..example", "https://wall.example:74040", "https://example.org/wall"} {
		try(Site{Host: "wall.example", URL: url}, false)
	}
	try(Site{Host: "wall.example", URL: "https://wall.example:7402", HTTPS: true}, false)
}

func TestInitReplacesNoFile(t *testing.T) {
	for _, name := range []string{homedir.SettingsFile, CardFile, serialFile} {
		home := t.TempDir()
		path := filepath.Join(home, name)
		must.Get(0, os.WriteFile(path, []byte("mine"), 0o600))
		_, ofNewsroom := InitNewsroom(home, "Gazette")
		ofServer := Init(home, Site{Name: "Desk", Host: "wall.example", Port: 7401})
		if ofNewsroom == nil || ofServer == nil || string(must.Get(os.ReadFile(path))) != "mine" {
			t.Errorf("beside %s: %v, and %v", name, ofNewsroom, ofServer)
		}
	}
}

func TestAMoveTakesTheServersOwnHTTPSAlongAndNamesAURLThatStays(t *testing.T) {
	for own, want := range map[*https.Settings]string{
		{Host: "old.example"}: "https://old.example:8443 -> https://new.example:8443",
		nil:                   "The bulletin stays at https://old.example:8443",
	} {
		var o federationtest.Options
		o.Addresses[0].URL = "https://old.example:8443"
		fed, home := federationtest.New(o), t.TempDir()
		listen := homedir.Listen{Clients: ":7401", Peers: ":7402", Web: ":8443", Private: "127.0.0.1:7405"}
		must.Get(0, homedir.WriteHome(home, fed.Key(1), homedir.Settings{Listen: listen, HTTPS: own}))
		must.Get(0, Save(filepath.Join(home, homedir.FederationFile), fed.Federation))
		must.Get(0, Move(io.Discard, home, Site{Host: "old.example"}, time.Now()))
		var out strings.Builder
		if err := Move(&out, home, Site{Host: "new.example"}, time.Now()); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("%v, and no %q in: %s", err, want, &out)
		}
	}
}
