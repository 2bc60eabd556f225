package server

import (
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A chain is the ledger as the log's application: the log writes to it, and the
// rest of the server reads.
type chain struct {
	fed     *federation.Federation
	series  *round.Series // is told of each change
	changed wait.Bell     // rings after every block

	mu     sync.RWMutex
	ledger *ledger.Ledger
}

func newChain(fed *federation.Federation) *chain { return &chain{fed: fed, ledger: ledger.New(fed)} }

// view calls f with the ledger, which f must neither change nor keep.
func (c *chain) view(f func(*ledger.Ledger)) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	f(c.ledger)
}

// rounds returns the rounds that the ledger has not dropped, oldest first.
func (c *chain) rounds() (rounds []ledger.Round) {
	c.view(func(l *ledger.Ledger) { rounds = l.Rounds() })
	return rounds
}

// Check implements [order.App].
func (c *chain) Check(raw []byte) (urgent bool, err error) {
	entry, err := ledger.Parse(c.fed, raw)
	if err == nil {
		c.view(func(l *ledger.Ledger) { urgent, err = l.Check(entry) })
	}
	return urgent, err
}

// Apply implements [order.App].
func (c *chain) Apply(block order.Block) {
	var entries []ledger.Signed
	for _, raw := range block.Entries {
		if entry, err := ledger.Parse(c.fed, raw); err == nil { // a proposer can include anything
			entries = append(entries, entry)
		}
	}
	c.mu.Lock()
	c.ledger.Apply(block.Time, entries)
	c.mu.Unlock()
	c.series.Block(entries)
	c.changed.Ring()
}

// Snapshot implements [order.App].
func (c *chain) Snapshot() (snapshot []byte) {
	c.view(func(l *ledger.Ledger) { snapshot = l.Snapshot() })
	return snapshot
}

// Restore implements [order.App].
func (c *chain) Restore(snapshot []byte) error {
	restored, err := ledger.Restore(c.fed, snapshot)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.ledger = restored
	c.mu.Unlock()
	c.series.Restored()
	c.changed.Ring()
	return nil
}

// commonLog is the [round.Log].
type commonLog struct{ *server }

func (l commonLog) View(f func(*ledger.Ledger)) { l.chain.view(f) }
func (l commonLog) Submit(entry []byte)         { l.submit(entry) }
func (l commonLog) Queued() int                 { return l.log.Status().Queued }

func (l commonLog) Level() bool {
	level := l.log.Status().Level
	if level {
		l.damage.checked.Do(l.checkAgainstLedger)
	}
	return level
}

// post signs an entry and sends it to the log, which repeats it until it has
// been committed or has lost its point.
func (s *server) post(entry ledger.Entry) { s.submit(ledger.Sign(s.fed, s.Key, entry)) }
