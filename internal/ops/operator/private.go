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
	"github.com/lanternwall/lanternwall/internal/sys/durable"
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

// A portRefusal is a server's reason for not doing as asked.
type portRefusal struct {
	error
	home string // see [health.HomeHeader]
}

func (p PrivatePort) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+string(p)+path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%q is not an address: give a host and port, like 127.0.0.1:7405", p)
	}
	resp, err := directClient.Do(req)
	if err == nil {
		defer resp.Body.Close()
		body, err = io.ReadAll(io.LimitReader(resp.Body, health.MaxStatus+1))
	}
	said := func() string { return sanitize.Text(strings.TrimSpace(string(body[:min(len(body), 1<<10)]))) }
	switch netErr, _ := errors.AsType[*net.OpError](err); {
	case netErr != nil && netErr.Op == "dial":
		return nil, fmt.Errorf("no server answers on %s (%w): start it, or look in its log for why it stopped", p, netErr.Err)
	case err != nil:
		return nil, fmt.Errorf("the server on %s gave no whole answer (%w): try again, or look in its log", p, err)
	case len(body) > health.MaxStatus:
		return nil, fmt.Errorf("the answer from %s is too long: check that it is this server's private port", p)
	case resp.StatusCode == http.StatusConflict:
		return nil, portRefusal{errors.New(said()), resp.Header.Get(health.HomeHeader)}
	case resp.StatusCode == http.StatusInternalServerError:
		return nil, fmt.Errorf("the server on %s could not make its answer (%s): report this as a bug", p, said())
	case resp.StatusCode/100 != 2:
		return nil, fmt.Errorf("%s answered %d: check that it is this server's private port", p, resp.StatusCode)
	}
	return body, nil
}

// Status fetches the server's status.
func (p PrivatePort) Status(ctx context.Context) (*health.Status, error) {
	return p.statusAt(ctx, "/status")
}

var errOtherHome = errors.New("runs from another folder")

// StatusOf fetches the status of the server that runs from home. It fails if one from another folder has the port.
func StatusOf(ctx context.Context, home string) (*health.Status, error) {
	p, err := PrivatePortOf(home)
	if err != nil {
		return nil, err
	}
	id, err := durable.ID(home)
	if err != nil {
		return nil, err
	}
	status, err := p.Status(ctx)
	refusal, _ := errors.AsType[portRefusal](err)
	runsFrom := refusal.home
	if err == nil {
		runsFrom = status.Home
	}
	if runsFrom != "" && runsFrom != id {
		return nil, fmt.Errorf("the server on %s %w than %s: stop it and start this one, or see its status with --address", p, errOtherHome, home)
	}
	return status, err
}

func (p PrivatePort) statusAt(ctx context.Context, path string) (*health.Status, error) {
	body, err := p.call(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	var status health.Status
	if json.Unmarshal(body, &status) != nil || status.Version != 1 {
		return nil, fmt.Errorf("cannot read the status from %s: use the same version of lanternwall as the server", p)
	}
	return &status, nil
}
