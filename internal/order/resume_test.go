package order

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

var resumeSeeds = flag.Uint64("resume.seeds", 20, "how many seeds TestFiveDecideWhicheverRestart plays")

// Two liars and the network bring five engines into any state, as in TestAReplayKeepsEveryLock.
// Then the liars fall silent and messages flow. For a while any of the five restart, at any moment.
// The others keep what they have in memory. The five must then decide two more blocks.
func TestFiveDecideWhicheverRestart(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("the race detector itself can crash when two threads fire timers of one false clock (golang/go#78156)")
	}
	count := map[string]int{}
	for seed := *replayFirst; seed < *replayFirst+*resumeSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { playReplays(t, seed<<32, count, false, (*replayWorld).decideAmidRestarts) })
		})
	}
	t.Log(count)
}

func (w *replayWorld) decideAmidRestarts() {
	for i, p := range w.honest {
		for _, q := range w.honest[:i] {
			join(p, q)
		}
	}
	for range w.IntN(12) {
		for _, i := range w.Perm(len(w.honest))[:1+w.IntN(len(w.honest))] {
			w.count[fmt.Sprint("restarts at ", w.honest[i].e.state.GetRoundState().Step)]++
			w.rejoin(i, func(*puppet) {})
		}
		time.Sleep(time.Duration(w.IntN(1<<w.IntN(11))) * time.Millisecond)
	}
	byHeight := func(p, q *puppet) int { return cmp.Compare(p.chain.head().height, q.chain.head().height) }
	goal := slices.MaxFunc(w.honest, byHeight).chain.head().height + 2
	for began := time.Now(); slices.MinFunc(w.honest, byHeight).chain.head().height < goal; {
		if time.Since(began) > 2*time.Minute {
			for _, p := range w.honest {
				s := p.e.state.GetRoundState()
				w.t.Log(p.cfg.Self, s.StringShort(), s.LockedRound, s.Votes)
			}
			w.t.Fatalf("five honest servers do not decide block %d", goal)
		}
		newest := slices.MaxFunc(w.honest, byHeight)
		tip := newest.chain.head().height
		time.Sleep(2 * stallTimeout)
		// As in watchEngine, a server that has stalled behind the tip fetches what it lacks.
		for i, p := range w.honest {
			if p.chain.head().height < tip {
				w.count["stalls behind the tip"]++
				w.rejoin(i, func(p *puppet) { w.fetchFrom(p, newest, tip) })
			}
		}
	}
}

// rejoin restarts an engine from its disk, and links it to the other four.
func (w *replayWorld) rejoin(i int, before func(*puppet)) {
	w.stop(w.honest[i])
	p := &puppet{Log: must.Get(New(w.honest[i].cfg, w.app))}
	must.Get(0, p.chain.load())
	must.Get(0, p.chain.disk.flush())
	before(p)
	ctx, cancel := context.WithCancel(w.t.Context())
	p.e, p.cancel, w.honest[i] = must.Get(p.startEngine(ctx)), cancel, p
	for _, q := range w.honest {
		if q != p {
			join(p, q)
		}
	}
}

func (w *replayWorld) fetchFrom(p, from *puppet, height int64) {
	p.cfg.Request = func(_ context.Context, _ int, raw []byte) ([]byte, error) {
		return from.HandleRequest(p.cfg.Self, raw)
	}
	for p.chain.head().height < height {
		m, err := p.fetchBlocks(w.t.Context(), 0, p.chain.head().height, time.Second)
		if snapshots := from.chain.disk.snapshots(); err != nil {
			m = must.Get(p.fetchSnapshot(w.t.Context(), []int{0}, snapshots[len(snapshots)-1]))
			m.follows = p.chain.head().height
		}
		must.Get(0, p.applyFetched(m))
	}
}

func join(p, q *puppet) {
	a, b := net.Pipe()
	go func() { p.e.network.serve(q.cfg.Self, a); a.Close() }()
	go func() { q.e.network.serve(p.cfg.Self, b); b.Close() }()
}
