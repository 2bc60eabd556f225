package operator

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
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
	for _, url := range []string{"http://0.0.0.0:8080", "https://wall..example", "https://wall.example:74040"} {
		try(Site{Host: "wall.example", URL: url}, false)
	}
	try(Site{Host: "wall.example", URL: "https://wall.example:7402", HTTPS: true}, false)
}
