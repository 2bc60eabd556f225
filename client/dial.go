//go:build !js

package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/net/proxy"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/anyaddress"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// sendBuffer keeps the kernel from buffering a whole upload. On a thin uplink, the upload would
// then look finished seconds too soon.
const sendBuffer = 64 << 10

// dialer returns the only way in which a client reaches the network. Given a
// server's URL in place of a host and port, it opens a tunnel.
func dialer(base wire.DialFunc, proxyURL string) (wire.DialFunc, error) {
	tcp, err := tcpDialer(base, proxyURL)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.Contains(address, "://") {
			return tunnel.Dial(ctx, tcp, address)
		}
		return tcp(ctx, network, address)
	}, nil
}

func tcpDialer(base wire.DialFunc, proxyURL string) (wire.DialFunc, error) {
	if base == nil {
		base = anyaddress.Dial
	}
	if proxyURL == "" || proxyURL == noProxy {
		return directDialer(base).DialContext, nil
	}
	u, err := url.Parse(proxyURL)
	if err != nil || u.Scheme != "socks5" && u.Scheme != "socks5h" || u.Hostname() == "" ||
		u.Port() == "" || len(proxyURL) > 1024 {
		return nil, errors.New("the proxy must look like socks5://127.0.0.1:9050")
	}
	// This dialer hands names to the proxy unresolved, under either scheme.
	socks, err := proxy.FromURL(u, directDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := base(ctx, network, address)
		if err != nil {
			return nil, errors.Join(ErrProxy, err)
		}
		return conn, nil
	}))
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := socks.(proxy.ContextDialer).DialContext(ctx, network, address)
		if op, ok := errors.AsType[*net.OpError](err); ok && failedGreeting.MatchString(op.Err.Error()) {
			return nil, errors.Join(errProxyRefused, err)
		}
		return conn, err
	}, nil
}

// failedGreeting matches what package proxy says of a proxy that would take no request at all. It has no values for those errors.
var failedGreeting = regexp.MustCompile(`authentication|username/password|protocol version`)

type directDialer wire.DialFunc

func (d directDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d(ctx, network, address)
	if tcp, ok := conn.(interface{ SetWriteBuffer(int) error }); ok && err == nil {
		tcp.SetWriteBuffer(sendBuffer) // failing that, the kernel's default will do
	}
	return conn, err
}

func (d directDialer) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

// fetch returns as much as can be had of the file at url.
func fetch(ctx context.Context, dial wire.DialFunc, url string) []byte {
	web := &http.Client{
		Transport: &http.Transport{
			DialContext: wire.LimitReads(dial, 2*federation.MaxFile), MaxResponseHeaderBytes: 64 << 10,
			DisableKeepAlives: true, DisableCompression: true, TLSClientConfig: tunnel.OuterTLS(url),
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	defer web.CloseIdleConnections() // including any whose handshake hangs
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := web.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	defer context.AfterFunc(ctx, func() { response.Body.Close() })() // after a 101, the transport no longer heeds ctx
	file, _ := io.ReadAll(response.Body)
	return file
}
