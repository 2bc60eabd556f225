package client

import (
	"context"
	"errors"
	"net"
	"syscall/js"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/promise"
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
	return func(ctx context.Context, _, url string) (net.Conn, error) { return tunnel.Dial(ctx, url) }, nil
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
