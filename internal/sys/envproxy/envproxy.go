// Package envproxy reads the environment's proxy settings so that they fail closed. The standard library
// connects directly if a setting has a slip, or is for another scheme, and someone who meant to use Tor is seen.
package envproxy

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

var names = []string{"HTTP_PROXY", "http_proxy", "HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"}

// Check returns the name of a variable that names a proxy, or "" if none does. It fails if any
// is set and not understood.
func Check() (name string, err error) {
	for _, n := range names {
		value := os.Getenv(n)
		if value == "" {
			continue
		}
		if !strings.Contains(value, "://") {
			value = "http://" + value // as every program reads it
		}
		u, err := url.Parse(value)
		if err != nil || !slices.Contains([]string{"http", "https", "socks5", "socks5h"}, u.Scheme) || u.Hostname() == "" ||
			u.RequestURI() != "/" || u.Fragment != "" {
			// The value may hold a password.
			return n, fmt.Errorf("%s is not a proxy's address, so nothing was sent: write it like socks5://127.0.0.1:9050, "+
				"with no space or line end, and with %%25 for a %% in a password", n)
		}
		name = cmp.Or(name, n)
	}
	return name, nil
}

// For is an [http.Transport]'s Proxy. If any proxy is set, every request goes through one, except to
// loopback addresses and to those in NO_PROXY.
func For(r *http.Request) (*url.URL, error) {
	if _, err := Check(); err != nil {
		return nil, err
	}
	c, all := httpproxy.FromEnvironment(), cmp.Or(os.Getenv("ALL_PROXY"), os.Getenv("all_proxy"))
	c.HTTPProxy, c.HTTPSProxy = cmp.Or(c.HTTPProxy, all, c.HTTPSProxy), cmp.Or(c.HTTPSProxy, all, c.HTTPProxy)
	return c.ProxyFunc()(r.URL)
}
