package client

import (
	"context"
	"errors"
	"net"
	"net/url"

	"golang.org/x/net/proxy"

	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	noProxy = "none"

	// sendBuffer keeps the kernel from swallowing a whole upload, which on a thin
	// uplink would look finished seconds before it is.
	sendBuffer = 64 << 10
)

// dialer returns the only way in which a client reaches the network.
func dialer(base wire.DialFunc, proxyURL string) (wire.DialFunc, error) {
	if base == nil {
		base = new(net.Dialer).DialContext
	}
	if proxyURL == "" || proxyURL == noProxy {
		return direct(base).DialContext, nil
	}
	u, err := url.Parse(proxyURL)
	if err != nil || u.Scheme != "socks5" && u.Scheme != "socks5h" || u.Hostname() == "" || u.Port() == "" || len(proxyURL) > 1024 {
		return nil, errors.New("the proxy must look like socks5://127.0.0.1:9050")
	}
	// This dialer hands names to the proxy unresolved, under either scheme.
	socks, err := proxy.FromURL(u, direct(base))
	if err != nil {
		return nil, err
	}
	return socks.(proxy.ContextDialer).DialContext, nil
}

type direct wire.DialFunc

func (d direct) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d(ctx, network, address)
	if tcp, ok := conn.(interface{ SetWriteBuffer(int) error }); ok && err == nil {
		tcp.SetWriteBuffer(sendBuffer) // failing that, the kernel's default will do
	}
	return conn, err
}

func (d direct) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}
