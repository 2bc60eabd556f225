package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/anyaddress"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A port that was open is tried again after probePeriods periods, and one that was not after one.
const probePeriods, probeTimeout = 10, 10 * time.Second

// A portProbe tries the peers' ports for clients. A server cannot see its own firewall from inside.
type portProbe struct {
	directory *federation.Directory
	dial      wire.DialFunc                 // nil is TCP
	failures  [federation.Size]atomic.Int32 // in a row, while the peer was up
}

// watch tries one peer's port whenever the peer is up, until ctx ends. It sends nothing.
func (p *portProbe) watch(ctx context.Context, peer int, isUp func() bool) {
	dial, period, failures := p.dial, p.directory.Federation().Pace(), &p.failures[peer-1]
	if dial == nil {
		dial = anyaddress.Dial
	}
	for wait.Sleep(ctx, period) {
		if !isUp() {
			failures.Store(0)
			continue
		}
		try, cancel := context.WithTimeout(ctx, probeTimeout)
		conn, err := dial(try, "tcp", p.directory.Federation().Server(peer).ClientAddress)
		if cancel(); err != nil {
			failures.Add(1)
		} else {
			conn.Close()
			failures.Store(0)
			wait.Sleep(ctx, probePeriods*period)
		}
	}
}

// isShut reports whether a peer runs, and yet its port for clients takes no connection.
func (p *portProbe) isShut(peer int) bool { return p.failures[peer-1].Load() >= maxMissed }
