package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/must"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/wait"
)

const testPeriod = 30 * time.Second

// lonely returns rounds 5 and 6 of server 7, on a virtual clock. Each has admitted
// a client whose submission never comes. The log runs, but every call to a peer fails.
func lonely(t *testing.T) (older, newer *round) {
	f := federationtest.New(federationtest.Options{Period: testPeriod})
	s := &server{fed: f.Federation, self: 7, chain: newChain(f.Federation, nil), rounds: map[uint64]*round{}, repairs: make(chan struct{}, 1)}
	s.links = must.Get(peer.New(peer.Config{Self: 7, Key: f.Keys[6].Identity}))
	s.chain.lastBlock = time.Now().Add(time.Hour)
	for n := uint64(5); n <= 6; n++ {
		r := &round{s: s, number: n, view: ledger.Round{Buckets: [][]receipt.Member{{{Client: 1}}}}}
		r.ctx, r.stop = context.WithCancel(t.Context())
		r.undecided, r.decide = context.WithCancel(r.ctx)
		s.rounds[n] = r
	}
	return s.rounds[5], s.rounds[6]
}

// lag has some peers send late forwards for a while.
func (r *round) lag(d time.Duration, peers ...int) {
	for _, from := range peers {
		go func() {
			for start := time.Now(); time.Since(start) < d && r.ctx.Err() == nil; wait.For(r.ctx, tick) {
				r.awaitTurn(from, lateAfter)
			}
		}()
	}
}

func (r *round) closeNow() {
	view := r.view
	view.Closed = time.Now()
	r.update(view)
}

// timeToRepair returns how long the round waits before it asks a peer, to the nearest second.
func (r *round) timeToRepair() time.Duration {
	start := time.Now()
	go r.fragmentSum(&bucket{members: r.view.Buckets[0]})
	for r.s.peers[0].failures.Load() == 0 && time.Since(start) < 10*testPeriod {
		time.Sleep(tick)
	}
	return time.Since(start).Truncate(time.Second)
}

func TestRepairWaitsForLateForwardsButNotForLiars(t *testing.T) {
	const always = time.Hour
	for name, test := range map[string]struct {
		three, fourth time.Duration // for how long peers lag
		closed        bool
		want          time.Duration
	}{
		"nobody lags":                  {0, 0, false, 0},
		"three peers":                  {always, 0, false, testPeriod / 10},
		"three peers, after the close": {always, 0, true, 0},
		"a full link":                  {20 * time.Second, 20 * time.Second, false, 20 * time.Second},
		"one queue empties first":      {20 * time.Second, 18 * time.Second, false, 20 * time.Second},
		"three go on after the fourth": {always, 10 * time.Second, false, 10*time.Second + testPeriod/10},
		"full beyond the close":        {always, always, true, testPeriod / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, _ := lonely(t)
				r.lag(test.three, 1, 2, 3) // two liars, and one whose own link is slow
				r.lag(test.fourth, 4)
				if test.closed {
					r.closeNow()
				}
				if got := r.timeToRepair(); got != test.want {
					t.Errorf("repair began after %v, want %v", got, test.want)
				}
			})
		})
	}
}

func TestAFullLinkIsLeftToTheOlderRound(t *testing.T) {
	for name, test := range map[string]struct {
		lagging []int
		end     func(older *round) // 5 s after its close
		want    time.Duration
	}{
		"until it is published": {[]int{1, 2, 3, 5}, func(r *round) { r.stop() }, 5 * time.Second},
		"or for half a period":  {[]int{1, 2, 3, 5}, func(*round) {}, testPeriod / 2},
		"not on three's word":   {[]int{1, 2, 3}, func(*round) {}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				older, newer := lonely(t)
				older.lag(time.Second, test.lagging...)
				time.Sleep(time.Second)
				if newer.yields() {
					t.Error("a round yields before the older one has closed")
				}
				older.closeNow()
				time.AfterFunc(5*time.Second, func() { test.end(older) })
				forward := make(chan time.Duration, 1)
				go func(start time.Time) {
					newer.awaitTurn(4, 0)
					forward <- time.Since(start).Truncate(time.Second)
				}(time.Now())
				if repair, forward := newer.timeToRepair(), <-forward; repair != test.want || forward != test.want {
					t.Errorf("a repair waited %v and a forward %v, want %v", repair, forward, test.want)
				}
			})
		})
	}
}
