package peer

import (
	"context"
	"io"
	"net"
	"testing"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// The budgets here never refill, so what is left shows what was charged.
func TestAPeerPaysForItsHandshakesAndPieces(t *testing.T) {
	const full, exchanges = 1000, 50
	server := links(t, 2, "")
	server.config.ServeLog = func(_ int, conn net.Conn) { io.Copy(conn, conn) }
	freeze := func(p *peerState) {
		for _, b := range []*linkBudget{&p.log, &p.others} {
			*b = linkBudget{rate.NewLimiter(1e-9, full), rate.NewLimiter(1e-9, full)}
		}
	}
	freeze(&server.peers[5-1])
	address, _ := run(t, server, "127.0.0.1:0", func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		return conn.Send(&wire.Done{})
	})
	caller := links(t, 5, address)
	freeze(&caller.peers[2-1])

	link := must.Get(caller.DialLog(t.Context(), 2))
	defer link.Close()
	for range exchanges {
		must.Get(link.Write([]byte{0}))
		must.Get(link.Read([]byte{0}))
		must.Get(0, callInTime(t, caller, 2, &wire.WantGaps{}, nil))
	}
	caller.closeIdle(2)
	for name, b := range map[string]linkBudget{
		"an accepted link of the log": server.peers[5-1].log, "requests": server.peers[5-1].others,
		"a dialled link of the log": caller.peers[2-1].log, "replies": caller.peers[2-1].others,
	} {
		if left := b.pieces.Tokens(); left > full-exchanges+0.5 {
			t.Errorf("%s: %.0f pieces were charged", name, full-left)
		}
	}
	if p := &server.peers[5-1]; p.log.handshakes.Tokens() > full-0.5 || p.others.handshakes.Tokens() > full-0.5 {
		t.Error("a handshake was not charged")
	}
}

func TestAPeerIsNotServedBeyondItsHandshakes(t *testing.T) {
	server := links(t, 2, "")
	server.peers[5-1].others.handshakes = rate.NewLimiter(1, 0) // its Wait fails at once
	address, _ := run(t, server, "127.0.0.1:0", func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		return conn.Send(&wire.Done{})
	})
	for peer, served := range map[int]bool{5: false, 6: true} {
		if err := callInTime(t, links(t, peer, address), 2, &wire.WantGaps{}, nil); (err == nil) != served {
			t.Errorf("server %d: %v", peer, err)
		}
	}
}
