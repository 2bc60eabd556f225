package clientport

import (
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Config is what a [Port] needs of the rest of the server.
type Config struct {
	Federation *federation.Federation
	Identity   ed25519.PrivateKey
	Replica    *replica.Replica
	Log        *replica.Log
	Rounds     *round.Manager
	Archive    Archive
	Notifier   *Notifier

	Now func() time.Time
	// MayServeTexts is false until the server knows which posts it withholds. It is stalled meanwhile.
	MayServeTexts func() bool
	// Hear is given the first head that each connection shows.
	Hear func(*wire.Head)
}

// Archive holds the published rounds. Package archive describes its methods.
type Archive interface {
	NextRound() uint64
	Bytes(n uint64) ([]byte, error)
	Revision() uint64
}

// Notifier wakes every link when there is something to tell the clients. The zero value
// is ready to use, and is not stalled.
type Notifier struct {
	signal  wait.Signal
	stalled atomic.Bool

	settling atomic.Bool // the stall is only that of a new era, so far
}

// Published announces that a round has joined the archive.
func (n *Notifier) Published() { n.signal.Broadcast() }

// SetStalled announces whether the server has stopped taking submissions.
func (n *Notifier) SetStalled(stalled bool) {
	if n.stalled.Store(stalled); !stalled {
		n.settling.Store(false)
	}
	n.signal.Broadcast()
}

// Settle keeps members from being told of the stall with which a new era begins. Their first Status
// waits until that stall is over, or patience is.
func (n *Notifier) Settle(patience time.Duration) (stop func()) {
	n.settling.Store(true)
	timer := time.AfterFunc(patience, func() { n.settling.Store(false); n.signal.Broadcast() })
	return func() { timer.Stop() }
}

// Stalled returns what was last given to SetStalled.
func (n *Notifier) Stalled() bool { return n.stalled.Load() }
