package replica

import (
	"context"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A Log is the common log, as one server submits to it.
type Log struct {
	*order.Log

	fed    *federation.Federation
	key    *federation.ServerKey
	submit func(statement []byte)

	confirmer *order.Confirmer
}

// NewLog returns a Log that signs with key. Statements reach log through submit, which is
// log.Submit unless a test or a drill has wrapped that method.
func NewLog(log *order.Log, submit func([]byte), fed *federation.Federation, key *federation.ServerKey) *Log {
	return &Log{Log: log, fed: fed, key: key, submit: submit, confirmer: order.NewConfirmer(log)}
}

// Run is [order.Log.Run]. It also makes the requests that Confirm waits for.
func (l *Log) Run(ctx context.Context) error {
	var confirming sync.WaitGroup
	defer confirming.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	confirming.Go(func() { l.confirmer.Run(ctx) })
	return l.Log.Run(ctx)
}

// Confirm waits until the ledger is known to be as new as the call. See [order.Confirmer.Confirm].
func (l *Log) Confirm(ctx context.Context) error { return l.confirmer.Confirm(ctx) }

// Submit sends a signed statement to the log, which repeats it until it has been
// committed or the ledger no longer needs it.
func (l *Log) Submit(statement []byte) { l.submit(statement) }

// SignAndSubmit submits a statement in this server's name.
func (l *Log) SignAndSubmit(statement ledger.Statement) {
	l.submit(ledger.Sign(l.fed, l.key, statement))
}

// maxQueuedForPaced is how many bytes of this server's statements may wait for a block, before one that can
// wait is held back. So this server's rosters and answers never stand behind more than a block has room for.
const maxQueuedForPaced = 2 * ledger.MaxStatement

// SubmitPaced is [Log.SignAndSubmit] for a statement that must leave the log to the rounds. It waits until
// the log has room to spare, or ctx ends.
func (l *Log) SubmitPaced(ctx context.Context, statement ledger.Statement) {
	for l.Status().Queued > maxQueuedForPaced && wait.Sleep(ctx, round.Tick/4) {
	}
	l.SignAndSubmit(statement)
}

// CaughtUp reports whether this server's log has caught up with its peers' logs.
func (l *Log) CaughtUp() bool { return l.Status().CaughtUp }
