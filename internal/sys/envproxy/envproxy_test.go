package envproxy

import (
	"net/http/httptest"
	"strings"
	"testing"
)

func only(t *testing.T, name, value string) {
	for _, other := range append(names, "NO_PROXY", "no_proxy") {
		t.Setenv(other, "")
	}
	t.Setenv(name, value)
}

func TestAnyOneSettingCoversBothSchemes(t *testing.T) {
	for _, name := range names {
		for _, value := range []string{"socks5://proxy:9050", "socks5h://me:50%25off@proxy:9050/", "proxy:9050", "HTTP://proxy:9050"} {
			only(t, name, value)
			for _, site := range []string{"http://wall.example", "https://wall.example"} {
				if u, err := For(httptest.NewRequest("GET", site, nil)); err != nil || u == nil || u.Host != "proxy:9050" {
					t.Errorf("with %s=%s, %s goes through %v: %v", name, value, site, u, err)
				}
			}
		}
	}
}

func TestASlipIsNeverPassedOver(t *testing.T) {
	for _, name := range names {
		for _, value := range []string{
			"socks5://me:secret%off@proxy:9050", "socks5://proxy:9050\r", " socks5://proxy:9050", " ", `"socks5://proxy:9050"`, "socks4://proxy:9050",
			"socks5:/proxy:9050", "socks5://", "socks5://:9050", "socks5://proxy:port", "socks5://me:1#secret@proxy:9050", "socks5://me:1/secret@proxy:9050",
		} {
			only(t, name, value)
			_, err := For(httptest.NewRequest("GET", "https://wall.example", nil))
			if err == nil || !strings.Contains(strings.ToUpper(err.Error()), strings.ToUpper(name)) || strings.Contains(err.Error(), "secret") {
				t.Errorf("with %s=%q: %v", name, value, err)
			}
		}
	}
}

func TestWithNoSettingThereIsNoProxy(t *testing.T) {
	only(t, "NO_PROXY", "")
	u, err := For(httptest.NewRequest("GET", "https://wall.example", nil))
	if name, _ := Check(); u != nil || err != nil || name != "" {
		t.Error(u, err, name)
	}
}
