package server

import (
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A chain is the ledger as the log's application: the log writes to it, and the
// rest of the server reads.
type chain struct {
	fed     *federation.Federation
	onEntry func(ledger.Signed) // sees every entry of a block, also those that had no effect
	changed wait.Bell           // rings after every block

	mu        sync.RWMutex
	ledger    *ledger.Ledger
	lastBlock time.Time // by the monotonic clock, as is steady
	steady    time.Time // since when blocks have come without a long gap
}

func newChain(fed *federation.Federation, onEntry func(ledger.Signed)) *chain {
	return &chain{fed: fed, onEntry: onEntry, ledger: ledger.New(fed)}
}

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

// steadyFor returns how long blocks had been coming steadily when the last came.
func (c *chain) steadyFor() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.lastBlock.Sub(c.steady)
}

// silentFor returns the time since the last block.
func (c *chain) silentFor() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return time.Since(c.lastBlock)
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
	now := time.Now()
	c.mu.Lock()
	c.ledger.Apply(block.Time, entries)
	if now.Sub(c.lastBlock) > max(5*time.Second, c.fed.Period/3) {
		c.steady = now
	}
	c.lastBlock = now
	c.mu.Unlock()
	for _, entry := range entries {
		c.onEntry(entry)
	}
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
	c.changed.Ring()
	return nil
}

// noteEntry remembers who said what, which the ledger does not keep.
func (s *server) noteEntry(entry ledger.Signed) {
	switch e := entry.Entry.(type) {
	case ledger.Vote:
		s.noteVote(entry.From, e)
	case ledger.Holdings:
		s.noteHoldings(entry.From, e)
	}
}

// post signs an entry and sends it to the log, which repeats it until it has
// been committed or has lost its point.
func (s *server) post(entry ledger.Entry) { s.submit(ledger.Sign(s.fed, s.Key, entry)) }
