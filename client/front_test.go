package client_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// accept shakes hands as the server, or as a front that is certified up to round last.
func (s *fakeServer) accept(last uint64) (wire.Conn, ed25519.PublicKey, error) {
	identity := s.fed.Key(s.n).Identity
	if last == 0 {
		return must.Get(wire.NewAcceptor(identity, func(ed25519.PublicKey) bool { return true })).Accept(s.ctx, s)
	}
	public, key, _ := ed25519.GenerateKey(nil)
	certificate := func() *wire.FrontCertificate { return wire.CertifyFront(identity, s.fed.ID(), public, last) }
	conn, client, err := must.Get(wire.NewFrontAcceptor(key, certificate)).Accept(s.ctx, s)
	return attestingConn{conn, identity, client}, client, err
}

type attestingConn struct {
	*wire.TLSConn
	identity ed25519.PrivateKey
	client   ed25519.PublicKey
}

func (c attestingConn) Send(m wire.Message) error {
	if _, ok := m.(*wire.Status); ok {
		m = wire.Attest(c.identity, c.Binding(), c.client, nil, m)
	}
	return c.TLSConn.Send(m)
}

func TestAClientLeavesFrontsThatHaveExpiredAndShowsThemItsHead(t *testing.T) {
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{frontUntil: 4}, everyone...)
		w.run()
		w.until(8, 0.5)
		if _, _, admitted := w.traffic(4); !admitted {
			t.Error("it took no part through a certified front")
		}
		if uploads, _, _ := w.traffic(7); len(uploads) > 0 {
			t.Errorf("it sent round 7 to %v", uploads)
		}
		w.do(func() {
			if !slices.ContainsFunc(w.traced, func(s string) bool { return strings.Contains(s, "showed head 4") }) {
				t.Error("no server was shown the client's head")
			}
		})
		w.set(serverBehaviour{frontUntil: 100}, everyone...)
		w.until(14, 0.5)
		if _, _, admitted := w.traffic(13); !admitted {
			t.Error("it did not come back")
		}

		w.stop()
		w.set(serverBehaviour{frontUntil: 4}, everyone...)
		w.do(func() { w.traced = nil })
		w.run()
		w.until(16, 0.5)
		w.do(func() {
			if slices.ContainsFunc(w.traced, func(s string) bool { return strings.Contains(s, "follow") }) {
				t.Error("a restart made it forget which rounds are out")
			}
		})
	})
}
