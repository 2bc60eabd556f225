package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// checkSpell is how long [Archive.CheckAll] works, before it rests for as long.
const checkSpell = 20 * time.Millisecond

// A Check says how far [Archive.CheckAll] has got.
type Check struct {
	Done    uint64 `json:"done"`
	Of      uint64 `json:"of"`
	Problem string `json:"problem,omitempty"` // why it cannot read the next round
}

// Checking returns how far the check has got, or nil once every round has been read or written since Open.
func (a *Archive) Checking() *Check {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.check.Done == a.check.Of {
		return nil
	}
	return new(a.check)
}

// CheckAll reads each round that Open found, so that all the damaged ones are wanted. It returns when that is
// done, or ctx ends. A round was verified before it was stored, so its checksum suffices.
func (a *Archive) CheckAll(ctx context.Context) {
	rested := time.Now()
	for c := a.Checking(); c != nil && ctx.Err() == nil; c = a.Checking() {
		var pause time.Duration
		if worked := time.Since(rested); worked >= checkSpell {
			pause = min(worked, time.Second)
		}
		if err := a.checkRound(c.Done); err != nil {
			c.Problem, pause = err.Error(), time.Second
		} else {
			c.Done, c.Problem = c.Done+1, ""
		}
		a.mu.Lock()
		a.check = *c
		a.mu.Unlock()
		if pause > 0 {
			wait.Sleep(ctx, pause)
			rested = time.Now()
		}
	}
}

// checkRound fails unless round n is sound, or is noted as damaged.
func (a *Archive) checkRound(n uint64) error {
	if met, mended := a.Repairs(); met-mended > maxUnreadable { // or a disk that has gone away would have every round fetched
		return errors.New("many damaged rounds must be mended first")
	}
	if err := a.View(n, func(*io.SectionReader) error { return nil }); !errors.Is(err, errCorrupt) {
		return err
	}
	return nil
}
