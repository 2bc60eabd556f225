// Package replica is a server's copy of the ledger, and its way to change the ledger.
// The rest of the server reads from a [Replica], and submits statements to a [Log].
package replica

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A Replica is the ledger as the log's application. Only the log writes to it.
type Replica struct {
	fed     *federation.Federation
	rounds  *round.Manager // if set, is told of each change
	changed wait.Signal    // is broadcast after every block

	// trustedFrom is the round from which the signatures that a server passes on are checked before they are in a block.
	trustedFrom [federation.Size]atomic.Uint64

	mu     sync.RWMutex
	ledger *ledger.Ledger
}

// New returns a replica with an empty ledger.
func New(fed *federation.Federation) *Replica {
	return &Replica{fed: fed, ledger: ledger.New(fed)}
}

// Notify makes the replica tell rounds of each change. It must be called before the log runs.
func (r *Replica) Notify(rounds *round.Manager) { r.rounds = rounds }

// StartFrom replaces the empty ledger with the era's first. It must be called before
// the log runs, and before anything else reads the replica.
func (r *Replica) StartFrom(first *ledger.Ledger) { r.ledger = first }

// View calls f with the ledger, which f must neither change nor keep.
func (r *Replica) View(f func(*ledger.Ledger)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	f(r.ledger)
}

// Await calls done now and after every block, until done returns true or ctx ends. No lock
// is held during the call.
func (r *Replica) Await(ctx context.Context, done func() bool) error {
	return r.changed.Await(ctx, done)
}

// Moves returns the newest addresses that each server has announced in the log.
func (r *Replica) Moves() (moves [federation.Size]federation.Addresses) {
	r.View(func(l *ledger.Ledger) { moves = l.Moves() })
	return moves
}

// Check implements [order.App].
func (r *Replica) Check(raw []byte) (urgent bool, err error) {
	statement, err := ledger.Parse(r.fed, raw)
	if err != nil {
		return false, err
	}
	var round uint64
	r.View(func(l *ledger.Ledger) {
		urgent, err = l.Check(statement)
		round = l.NextToClose()
	})
	// The ledger bars a forger only once a block has the forgery, and a liar need not let it come to that.
	if trustedFrom := &r.trustedFrom[statement.From-1]; round >= trustedFrom.Load() && !r.verifyAhead(statement) {
		trustedFrom.Store(round + 1)
	}
	return urgent, err
}

// verifyAhead checks members' signatures without the lock, and reports whether it found no forgery.
func (r *Replica) verifyAhead(statements ...ledger.Signed) bool {
	var work func() bool
	r.View(func(l *ledger.Ledger) { work = l.VerifyAhead(statements...) })
	return work()
}

// Apply implements [order.App].
func (r *Replica) Apply(block order.Block) {
	var statements []ledger.Signed
	for _, raw := range block.Statements {
		if statement, err := ledger.Parse(r.fed, raw); err == nil { // a proposer can include anything
			statements = append(statements, statement)
		}
	}
	r.verifyAhead(statements...)
	r.mu.Lock()
	r.ledger.Apply(block.Time, statements)
	r.mu.Unlock()
	if r.rounds != nil {
		r.rounds.BlockApplied(statements)
	}
	r.changed.Broadcast()
}

// DeferSnapshot implements [order.App].
func (r *Replica) DeferSnapshot() (write func(io.Writer) error) {
	r.View(func(l *ledger.Ledger) { write = l.DeferSnapshot() })
	return write
}

// Size implements [order.App].
func (r *Replica) Size() (size int) {
	r.View(func(l *ledger.Ledger) { size = l.Size() })
	return size
}

// Scale implements [order.App].
func (r *Replica) Scale() (scale int) {
	r.View(func(l *ledger.Ledger) { scale = l.Scale() })
	return min(scale, order.MaxScale)
}

// Contradicts is order.Config.Contradicts. It leaves a snapshot that does not parse to [Replica.Restore].
func (r *Replica) Contradicts(snapshot []byte) (contradicts bool) {
	if later, err := ledger.Restore(r.fed, snapshot); err == nil {
		r.View(func(l *ledger.Ledger) { contradicts = !later.Continues(l) })
	}
	return contradicts
}

// Restore implements [order.App].
func (r *Replica) Restore(snapshot []byte) error {
	restored, err := ledger.Restore(r.fed, snapshot)
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.ledger = restored
	r.mu.Unlock()
	if r.rounds != nil {
		r.rounds.Restored()
	}
	r.changed.Broadcast()
	return nil
}
