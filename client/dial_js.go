package client

import (
	"context"
	"errors"
	"net"
	"syscall/js"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/promise"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// This is dial.go for a browser, where [Config.WebSocket] must be set, though a browser
// reaches the web ports by plain requests.

// dialer returns the only way in which a client reaches the network.
func dialer(base wire.DialFunc, proxyURL string) (wire.DialFunc, error) {
	if base != nil || proxyURL != "" && proxyURL != noProxy {
		return nil, errors.New("a browser makes its own connections: set the proxy there")
	}
	return dialTunnel, nil
}

// dialTunnel opens a connection that ends when the browser goes offline. An idle connection would
// otherwise look sound until the next upload. Workers get no event for that in some browsers.
func dialTunnel(ctx context.Context, _, url string) (net.Conn, error) {
	conn, err := tunnel.Dial(ctx, url)
	if err != nil || !isOnline() { // a server on this machine needs no network
		return conn, err
	}
	open, end := context.WithCancel(context.Background())
	go func() {
		for isOnline() && wait.Sleep(open, time.Second) {
		}
		conn.Close()
	}()
	return watchedConn{conn, end}, nil
}

func isOnline() bool { return js.Global().Get("navigator").Get("onLine").Truthy() }

type watchedConn struct {
	net.Conn
	endWatch func()
}

func (c watchedConn) Close() error {
	c.endWatch()
	return c.Conn.Close()
}

// fetch returns the file at url, or nothing.
func fetch(ctx context.Context, _ wire.DialFunc, url string) []byte {
	abort := js.Global().Get("AbortController").New()
	defer abort.Call("abort")
	defer context.AfterFunc(ctx, func() { abort.Call("abort") })()
	response, err := promise.Await(js.Global().Call("fetch", url, map[string]any{
		"signal": abort.Get("signal"), "credentials": "omit", "redirect": "error", "cache": "no-store",
		"referrerPolicy": "no-referrer",
	}))
	if err != nil || response.Get("body").IsNull() {
		return nil
	}
	var file []byte
	for body := response.Get("body").Call("getReader"); len(file) < federation.MaxFile; {
		read, err := promise.Await(body.Call("read"))
		if err != nil || read.Get("done").Bool() {
			break
		}
		part := make([]byte, read.Get("value").Length())
		js.CopyBytesToGo(part, read.Get("value"))
		file = append(file, part...)
	}
	return file
}
