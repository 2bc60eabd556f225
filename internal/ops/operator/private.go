package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// A PrivatePort is the host:port of a server's private port.
type PrivatePort string

// PrivatePortOf returns the private port of the server that runs from home.
func PrivatePortOf(home string) (PrivatePort, error) {
	settings, err := homedir.ReadFile(filepath.Join(home, homedir.SettingsFile), homedir.ParseSettings,
		"give the server's folder with --home")
	if err != nil {
		return "", err
	}
	host, port, _ := net.SplitHostPort(settings.Listen.Private)
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		host = "localhost"
	}
	return PrivatePort(net.JoinHostPort(host, port)), nil
}

// directClient ignores HTTP_PROXY: the private port is not for a proxy to see.
var directClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 10 * time.Second}

func (p PrivatePort) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+string(p)+path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%q is not an address: give a host and port, like 127.0.0.1:7405", p)
	}
	resp, err := directClient.Do(req)
	if err == nil {
		defer resp.Body.Close()
		body, err = io.ReadAll(io.LimitReader(resp.Body, 4<<20))
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("no server answers on %s: start it, or look in its log for why it stopped", p)
	case resp.StatusCode == http.StatusConflict:
		return nil, errors.New(sanitize.Text(strings.TrimSpace(string(body))))
	case resp.StatusCode/100 != 2:
		return nil, fmt.Errorf("%s answered %d: check that it is this server's private port", p, resp.StatusCode)
	}
	return body, nil
}

// Status fetches the server's status.
func (p PrivatePort) Status(ctx context.Context) (*health.Status, error) {
	body, err := p.call(ctx, http.MethodGet, "/status", nil)
	if err != nil {
		return nil, err
	}
	var status health.Status
	if json.Unmarshal(body, &status) != nil || status.Version != 1 {
		return nil, fmt.Errorf("cannot read the status from %s: use the same version of lanternwall as the server", p)
	}
	return &status, nil
}
