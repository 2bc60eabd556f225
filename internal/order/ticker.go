package order

import (
	"cmp"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// timeout has the fields of the engine's own type for a timeout. The engine
// lets us replace its timer but does not export that type, so the timer is
// generic and the compiler infers it.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// A ticker is the engine's one timer. Unlike the stock one, it does not wait for
// the proposal of a server that is away.
type ticker[T ~timeout] struct {
	absent func() bool
	fired  chan T

	mu     sync.Mutex
	latest timeout
	timer  *time.Timer
}

func newTicker[T ~timeout](_ func(consensus.TimeoutTicker, T), absent func() bool) *ticker[T] {
	return &ticker[T]{absent: absent, fired: make(chan T, 1)}
}

// ScheduleTimeout replaces the pending timeout with one for a later step.
func (t *ticker[T]) ScheduleTimeout(asked T) {
	next := timeout(asked)
	if (next.Step == cstypes.RoundStepNewRound || next.Step == cstypes.RoundStepPropose) && t.absent() {
		next.Duration = 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if cmp.Or(cmp.Compare(next.Height, t.latest.Height), cmp.Compare(next.Round, t.latest.Round), cmp.Compare(next.Step, t.latest.Step)) <= 0 {
		return
	}
	if t.timer != nil {
		t.timer.Stop()
	}
	t.latest = next
	t.timer = time.AfterFunc(next.Duration, func() { t.fire(next) })
}

func (t *ticker[T]) fire(due timeout) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if due != t.latest {
		return
	}
	select {
	case <-t.fired: // an earlier one, which this replaces
	default:
	}
	t.fired <- T(due)
}

func (t *ticker[T]) Chan() <-chan T        { return t.fired }
func (*ticker[T]) Start() error            { return nil }
func (*ticker[T]) Stop() error             { return nil }
func (*ticker[T]) SetLogger(cmtlog.Logger) {}
