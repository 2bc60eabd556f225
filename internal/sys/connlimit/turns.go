package connlimit

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

// turnBurst is how many handshakes may begin at once. It only makes up for coarse timers.
const turnBurst = 8

// A Rank says how much a caller needs its connection. Anyone can claim either rank, so
// each has half of the turns while both are waiting.
type Rank int

const (
	Needed Rank = iota
	Spare       // the caller has another connection, and will hang up if that one serves it
	ranks
)

// A line has a semaphore for each rank.
type line [ranks]chan struct{}

func newLine() *line { return &line{make(chan struct{}, 1), make(chan struct{}, 1)} }

// turns lets handshakes have the processor one at a time, and after all other work.
type turns struct {
	line      *line
	semaphore chan struct{}
	limiter   *rate.Limiter
	shortest  time.Duration // a turn at the full rate
	lastEnded time.Time     // guarded by the semaphore
}

func newTurns(perSecond int) *turns {
	return &turns{
		line: newLine(), semaphore: make(chan struct{}, 1),
		limiter: rate.NewLimiter(rate.Limit(perSecond), turnBurst), shortest: time.Second / time.Duration(perSecond),
	}
}

// end ends the turn of a caller that has waited since some time, and returns how much of the port's time it used.
// No two turns overlap, so these add up to how long the port was busy.
func (t *turns) end(waitingSince time.Time) time.Duration {
	now := time.Now()
	took := min(now.Sub(waitingSince), now.Sub(t.lastEnded))
	t.lastEnded = now
	return max(took, t.shortest)
}

// pendingKey finds the pendingConn in a handler's context.
type pendingKey struct{}

var errHungUp = errors.New("the caller has hung up")

// AwaitTurn waits until a handshake may use the processor. Subnets take turns. It fails if the
// caller has hung up meanwhile, so a long queue wastes no work. The context must come from the one
// that a [Handler] was given.
//
// Call it once the caller's hello is there. Callers who were let in earlier could otherwise
// hold their hellos back, and send them all at once.
func AwaitTurn(ctx context.Context, rank Rank) error {
	c, began := ctx.Value(pendingKey{}).(*pendingConn), time.Now()
	return holding(ctx, []chan struct{}{c.line[rank], c.turns.line[rank], c.turns.semaphore}, func() error {
		defer func() { c.turn = c.turns.end(began) }()
		if hasHungUp(c.conn) {
			return errHungUp
		}
		c.hadTurn.Store(true)
		// The kernel's own queue counts too, but not while nobody served the port, as at a change of era.
		c.waited = max(c.waited+time.Since(began), min(sinceLastByte(c.conn), time.Since(c.servedFrom)))
		// Everything that is ready to run goes first. That costs nothing while a core is idle.
		runtime.Gosched()
		return c.turns.limiter.Wait(ctx)
	})
}
