package server

import (
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A replica is the ledger as the log's application: the log writes to it, and the
// rest of the server reads.
type replica struct {
	fed     *federation.Federation
	series  *round.Manager // is told of each change
	changed wait.Signal    // rings after every block

	mu     sync.RWMutex
	ledger *ledger.Ledger
}

func newReplica(fed *federation.Federation) *replica {
	return &replica{fed: fed, ledger: ledger.New(fed)}
}

// view calls f with the ledger, which f must neither change nor keep.
func (c *replica) view(f func(*ledger.Ledger)) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	f(c.ledger)
}

// rounds returns the rounds that the ledger has not dropped, oldest first.
func (c *replica) rounds() (rounds []ledger.View) {
	c.view(func(l *ledger.Ledger) { rounds = l.Rounds() })
	return rounds
}

// Check implements [order.App].
func (c *replica) Check(raw []byte) (urgent bool, err error) {
	statement, err := ledger.Parse(c.fed, raw)
	if err == nil {
		c.view(func(l *ledger.Ledger) { urgent, err = l.Check(statement) })
	}
	return urgent, err
}

// Apply implements [order.App].
func (c *replica) Apply(block order.Block) {
	var statements []ledger.Signed
	for _, raw := range block.Statements {
		if statement, err := ledger.Parse(c.fed, raw); err == nil { // a proposer can include anything
			statements = append(statements, statement)
		}
	}
	c.mu.Lock()
	c.ledger.Apply(block.Time, statements)
	c.mu.Unlock()
	c.series.BlockApplied(statements)
	c.changed.Broadcast()
}

// Snapshot implements [order.App].
func (c *replica) Snapshot() (snapshot []byte) {
	c.view(func(l *ledger.Ledger) { snapshot = l.Snapshot() })
	return snapshot
}

// Restore implements [order.App].
func (c *replica) Restore(snapshot []byte) error {
	restored, err := ledger.Restore(c.fed, snapshot)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.ledger = restored
	c.mu.Unlock()
	c.series.Restored()
	c.changed.Broadcast()
	return nil
}

// commonLog is the [round.Log].
type commonLog struct{ *server }

func (l commonLog) View(f func(*ledger.Ledger)) { l.replica.view(f) }
func (l commonLog) Submit(statement []byte)     { l.submit(statement) }
func (l commonLog) Queued() int                 { return l.log.Status().Queued }

func (l commonLog) CaughtUp() bool {
	level := l.log.Status().CaughtUp
	if level {
		l.damage.checked.Do(l.checkAgainstLedger)
	}
	return level
}

// post signs a statement and sends it to the log, which repeats it until it has
// been committed or has lost its point.
func (s *server) post(statement ledger.Statement) { s.submit(ledger.Sign(s.fed, s.Key, statement)) }
