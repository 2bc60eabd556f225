package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const testPeriod = 30 * time.Second

// lonely returns rounds 5 and 6 of server 7, on a virtual clock. Each has admitted
// a client whose submission never comes. The log runs, but every call to a peer fails.
func lonely(t *testing.T) (older, newer *round) {
	f := federationtest.New(federationtest.Options{Period: testPeriod})
	s := &server{fed: f.Federation, self: 7, chain: newChain(f.Federation, nil), rounds: map[uint64]*round{}, repairs: make(chan struct{}, 1)}
	s.links = must.Get(peer.New(peer.Config{Self: 7, Key: f.Keys[6].Identity, Locate: func(int) string { return "" }}))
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

// delayed has some peers send one forward each, which says that it took so long.
func (r *round) delayed(delay time.Duration, peers ...int) {
	m := &wire.Forward{Header: (&submission.Header{Round: r.number}).Bytes(), Delay: uint32(delay.Milliseconds())}
	for _, from := range peers {
		r.s.peers[from-1].init()
		r.s.receive(from, m)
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

func TestHowLongAForwardWaitsForItsTurn(t *testing.T) {
	const ackTimeout = 20 * time.Second // after which its sender dials again
	for name, test := range map[string]struct {
		period, delay time.Duration
		ago           time.Duration // from the older round's last forwards to its close
		want          time.Duration
	}{
		"half a short period":        {10 * time.Second, lateAfter, 0, 5 * time.Second},
		"less than its sender does":  {10 * time.Minute, lateAfter, 0, ackTimeout * 3 / 4},
		"the forwards were not late": {testPeriod, lateAfter - time.Millisecond, 0, 0},
		"the link was full lately":   {testPeriod, lateAfter, testPeriod/10 - tick, testPeriod / 2},
		"the link was full earlier":  {testPeriod, lateAfter, testPeriod / 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				older, newer := lonely(t)
				older.s.fed.Period = test.period
				older.delayed(test.delay, 1, 2, 3, 4)
				time.Sleep(test.ago)
				older.closeNow()
				start := time.Now()
				if newer.delayed(0, 1); time.Since(start) != test.want {
					t.Errorf("it waited %v, want %v", time.Since(start), test.want)
				}
			})
		})
	}
}

// They are on their way, so they must not be repaired when the yield ends.
func TestForwardsThatWaitedCountAsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older, newer := lonely(t)
		older.delayed(lateAfter, 1, 2, 3, 4)
		older.closeNow()
		for from := 1; from <= 4; from++ {
			go newer.delayed(0, from)
		}
		time.Sleep(2 * tick)
		if !newer.seen().delayedBy(lateAfter, time.Now()) {
			t.Error("they are not late")
		}
		time.Sleep(testPeriod / 10)
		if !newer.seen().delayedBy(testPeriod/10, time.Now()) {
			t.Error("their wait was not added to their delay")
		}
		older.stop()
		time.Sleep(tick)
	})
}

func TestLaterBlocksDoNotProlongAYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older, newer := lonely(t)
		older.lag(testPeriod, 1, 2, 3, 4)
		older.closeNow()
		time.Sleep(testPeriod / 2)
		if older.update(older.view); newer.yields() {
			t.Error("the round yields again")
		}
	})
}

// The entries hold their forwards back then, so none says that it is late.
func TestRepairWaitsForASilentLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := lonely(t)
		chain := r.s.chain
		chain.lastBlock = time.Now().Add(-testPeriod)
		time.AfterFunc(4*time.Second, func() { chain.Apply(order.Block{Time: time.Now()}) })
		if got := r.timeToRepair(); got != 4*time.Second {
			t.Errorf("repair began after %v, and the log spoke after 4s", got)
		}
	})
}

// When liars withhold, the late forwards end before the close, and repairs take their place.
func TestRepairsKeepALinkFullButDoNotMakeItSo(t *testing.T) {
	now := time.Now()
	earlier := now.Add(-testPeriod / 2)
	for name, test := range map[string]struct {
		full, repaired time.Time
		want           bool
	}{
		"full, then repairs":  {earlier, now, true},
		"both long ago":       {earlier, earlier, false},
		"repairs, never full": {time.Time{}, now, false},
	} {
		in := intake{full: test.full, repaired: test.repaired, closed: now}
		if got := in.overdue(now, testPeriod); got != test.want {
			t.Errorf("%s: overdue is %v", name, got)
		}
	}
}
