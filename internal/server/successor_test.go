package server

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A slower machine only makes the bound easier to keep.
func TestWhoeverSendsAFalseFileIsLeftAloneForAWhile(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	acceptor := must.Get(wire.NewAcceptor(fed.Key(1).Identity, func(ed25519.PublicKey) bool { return true }))
	ctx, end := context.WithCancelCause(t.Context())
	defer end(nil)
	var asked [2]atomic.Int64
	known := *fed.Federation
	for i, reply := range []wire.Message{&wire.Data{Bytes: []byte("junk")}, &wire.Done{}} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		known.Servers[i].ClientAddress = listener.Addr().String()
		go func() {
			for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
				if conn, _, err := acceptor.Accept(ctx, raw); err == nil {
					conn.Receive(wire.MaxControlMessage)
					conn.Send(reply)
					conn.Close()
					asked[i].Add(1)
				}
			}
		}()
	}
	for i := 2; i < federation.Size; i++ {
		known.Servers[i].ClientAddress = "127.0.0.1:1"
	}
	began := time.Now()
	pollForSuccessor(ctx, nil, end, func() *federation.Federation { return &known }, time.Millisecond, func() bool {
		if asked[0].Load() > 0 && asked[1].Load() >= 20 {
			end(nil)
		}
		return true
	})
	if most := 1 + int64(time.Since(began)/falseFileBackoff); asked[0].Load() > most {
		t.Errorf("the liar was asked %d times, and an honest server %d", asked[0].Load(), asked[1].Load())
	}
}
