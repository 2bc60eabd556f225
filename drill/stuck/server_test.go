package stuck

import (
	"context"
	"crypto/ed25519"
	"log"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A fault is on while a file of its name is in a server's home folder.
type fault string

const (
	delayTexts   fault = "delay-texts"   // the network holds back the server's shares of the texts
	delayRepairs fault = "delay-repairs" // the network holds back the server's replies to repairs of roots
	cutOff       fault = "cut-off"       // no client reaches the server, and no packet does
	lie          fault = "lie"           // the server commits a false hash of the texts, and helps no further
)

func (f fault) on(home string) bool {
	_, err := os.Stat(filepath.Join(home, string(f)))
	return err == nil
}

// TestMain also makes the test's program a real server, with those faults at its boundary.
func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "server" {
		log.Fatal(server.Run(context.Background(), withFaults(must.Get(server.Load(os.Args[3])))))
	}
	os.Exit(m.Run())
}

func withFaults(config server.Config) server.Config {
	home := config.Home
	config.WrapPeer = func(_ int, conn wire.Conn) wire.Conn { return faultyConn{conn, home} }
	config.WrapClient = func(_ ed25519.PublicKey, conn wire.Conn) wire.Conn {
		if cutOff.on(home) {
			conn.Close()
		}
		return conn
	}
	config.WrapSubmit = func(submit func([]byte)) func([]byte) {
		return func(raw []byte) {
			e, ok := must.Get(ledger.Parse(config.Federation, raw)).Statement.(ledger.Commit)
			if ok && lie.on(home) {
				e.Hash[0]++
				raw = ledger.Sign(config.Federation, config.Key, e)
			}
			submit(raw)
		}
	}
	return config
}

type faultyConn struct {
	wire.Conn
	home string
}

func (c faultyConn) wait(f fault) {
	for f.on(c.home) {
		time.Sleep(50 * time.Millisecond)
	}
}

func (c faultyConn) Send(m wire.Message) error {
	switch m := m.(type) {
	case *wire.Share, *wire.Product:
		if share, ok := m.(*wire.Share); !ok || share.Step > factored.StepTests { // it follows the verdict
			c.wait(delayTexts)
			if lie.on(c.home) {
				return nil
			}
		}
	case *wire.Roots:
		c.wait(delayRepairs)
	}
	return c.Conn.Send(m)
}

func (c faultyConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	if b, ok := m.(*wire.Batch); ok && cutOff.on(c.home) {
		clear(b.Packets)
	}
	return m, err
}
