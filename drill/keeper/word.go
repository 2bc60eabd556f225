package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// giveWord acts as the seat's operator, who lets a waiting server go on with the newest round that a
// reader has seen. It never does so for a server that is well and only late: seven that restart together
// must need no operator.
func (k *keeper) giveWord(ctx context.Context, timeline *run.Timeline) {
	start, _, err := timeline.AwaitStart(ctx)
	well := func(n int) bool {
		return !slices.ContainsFunc(k.Workload.Faults, func(f workload.Fault) bool {
			on, off := k.Workload.Span(f)
			return slices.Contains(f.Servers, n) && on <= time.Since(start) && time.Since(start) < off
		})
	}
	for err == nil && wait.Sleep(ctx, time.Second) {
		holder, asked := k.holder(), history.Now()
		s, _ := operator.PrivatePort(holder.private).Status(ctx)
		if s == nil || s.Waiting == nil || slices.ContainsFunc(s.Waiting.Missing, well) {
			continue
		}
		// A server that has lost its votes is needed only while two others are out.
		if s.Waiting.Cause == health.WaitsForVotes && len(s.Waiting.Missing) < federation.Faulty {
			continue
		}
		if _, err := operator.Resume(ctx, holder.home, health.NewestRound(timeline.NextRound())); err == nil { // refused while either is behind
			k.recorder.Measure(history.Measurement{Resumed: &history.Resumed{Server: k.number, Cause: string(s.Waiting.Cause), Asked: asked}})
		}
	}
}
