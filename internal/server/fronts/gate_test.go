package fronts

import (
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var east, west = homedir.FrontKey{1}, homedir.FrontKey{2}

// withGate runs a test on a gate that lists east and west, and echoes what they send.
func withGate(t *testing.T, test func(t *testing.T, g *Gate, names *[]string)) {
	path := filepath.Join(t.TempDir(), homedir.FrontsFile)
	synctest.Test(t, func(t *testing.T) {
		var names []string
		g := &Gate{
			Path: path, Logger: slog.New(slog.DiscardHandler), Listed: func(listed []string) { names = listed },
			Handle: func(_ context.Context, _ string, _ wire.Protocol, conn net.Conn) { io.Copy(conn, conn) },
		}
		go g.Run(t.Context())
		list(g, homedir.Fronts{"east": east, "west": west})
		test(t, g, &names)
	})
}

func list(g *Gate, fronts homedir.Fronts) {
	must.Get(0, fronts.Save(g.Path))
	time.Sleep(pollInterval)
	synctest.Wait()
}

func connect(t *testing.T, g *Gate, key homedir.FrontKey) net.Conn {
	near, far := net.Pipe()
	go g.Serve(t.Context(), ed25519.PublicKey(key[:]), wire.FrontProtocol, far)
	near.Read(make([]byte, 1)) // the greeting
	return near
}

func isServed(conn net.Conn) bool {
	conn.Write([]byte{7})
	_, err := conn.Read(make([]byte, 1))
	return err == nil
}

func TestAFrontIsCutOffWhenItsKeyLeavesTheList(t *testing.T) {
	withGate(t, func(t *testing.T, g *Gate, names *[]string) {
		e, w := connect(t, g, east), connect(t, g, west)
		if !isServed(e) || isServed(connect(t, g, homedir.FrontKey{3})) || !slices.Equal(*names, []string{"east", "west"}) {
			t.Error("at first", *names)
		}
		if list(g, homedir.Fronts{"west": west}); isServed(e) || g.Lists(east[:]) || !isServed(w) || len(*names) != 1 {
			t.Error("after a removal", *names)
		}
		if list(g, homedir.Fronts{"west": east}); isServed(w) || !isServed(connect(t, g, east)) {
			t.Error("after a name has had a new key")
		}
		if must.Get(0, homedir.Fronts{"north": west}.Save(g.Path)); !g.Lists(west[:]) {
			t.Error("a front that starts just after it was added is refused")
		}
	})
}

func TestADamagedListCutsNobodyOff(t *testing.T) {
	withGate(t, func(t *testing.T, g *Gate, _ *[]string) {
		e := connect(t, g, east)
		os.WriteFile(g.Path, nil, 0o600)
		if time.Sleep(time.Second); !isServed(e) || g.Problem() == "" {
			t.Error(g.Problem())
		}
		os.Remove(g.Path)
		if time.Sleep(time.Second); isServed(e) || g.Problem() != "" {
			t.Error("without a list:", g.Problem())
		}
	})
}

func TestOneFrontsKeyCannotFillThePeerPort(t *testing.T) {
	withGate(t, func(t *testing.T, g *Gate, _ *[]string) {
		var conn net.Conn
		for range maxConnections {
			conn = connect(t, g, east)
		}
		if !isServed(conn) || isServed(connect(t, g, east)) || !isServed(connect(t, g, west)) {
			t.Error("with all its connections open")
		}
		conn.Close()
		if synctest.Wait(); !isServed(connect(t, g, east)) {
			t.Error("after one has closed")
		}
	})
}
