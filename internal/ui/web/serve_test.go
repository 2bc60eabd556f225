package web

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// servePorts serves a web port, and a client port with so many connection slots that echoes.
func servePorts(t *testing.T, slots int) (web, clients string) {
	w, c := must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	accepted := connlimit.NewChanListener()
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { Serve(t.Context(), w, WithTunnels(http.NotFoundHandler(), accepted)) })
	serving.Go(func() {
		connlimit.Serve(t.Context(), c, connlimit.Limits{Unauthenticated: slots, Total: slots, Timeout: time.Hour}, func(_ context.Context, conn net.Conn, release func()) {
			release()
			io.Copy(conn, conn)
		}, accepted)
	})
	return w.Addr().String(), c.Addr().String()
}

func dialTunnel(t *testing.T, web string) net.Conn {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn := must.Get(tunnel.Dial(ctx, new(net.Dialer).DialContext, "http://"+web))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func hasSlot(conn net.Conn) bool {
	conn.Write([]byte{1})
	_, err := conn.Read([]byte{0})
	return err == nil
}

func TestTunnelsShareTheClientPortsSlots(t *testing.T) {
	web, clients := servePorts(t, 2)
	plain := must.Get(net.Dial("tcp", clients))
	defer plain.Close()
	if !hasSlot(plain) || !hasSlot(dialTunnel(t, web)) {
		t.Fatal("a free seat was not given")
	}
	if hasSlot(dialTunnel(t, web)) {
		t.Error("a tunnel was given a third seat")
	}
}

func TestReadersKeepNoTunnelOut(t *testing.T) {
	web, _ := servePorts(t, 2)
	early := dialTunnel(t, web)
	hasSlot(early)
	var readers []net.Conn
	for range maxConnections + 1 {
		reader := must.Get(net.Dial("tcp", web))
		defer reader.Close()
		readers = append(readers, reader)
	}
	if !hasSlot(dialTunnel(t, web)) {
		t.Error("readers kept a tunnel out")
	}
	if !hasSlot(early) {
		t.Error("readers pushed a tunnel out")
	}
	// By now the oldest reader has been dropped. Its own timeout would last ten seconds.
	readers[0].SetReadDeadline(time.Now().Add(5 * time.Second))
	if _, err := readers[0].Read([]byte{0}); os.IsTimeout(err) {
		t.Error("there is no limit on readers")
	}
}
