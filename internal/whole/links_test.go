package whole

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// absent is a client whose submission never comes.
var absent = receipt.SubmissionID{Client: 1}

// lag has some peers send late forwards for a while.
func (s *testServer) lag(r *wholeTable, d time.Duration, peers ...int) {
	for _, from := range peers {
		go func() {
			for start := time.Now(); time.Since(start) < d && r.Alive.Err() == nil; wait.Sleep(r.Alive, tick) {
				r.Locked(func() { r.WaitToCheck(from, lateAfter) })
			}
		}()
	}
}

// delayed has some peers send one forward each, which says that it took so long.
func (s *testServer) delayed(r *wholeTable, delay time.Duration, peers ...int) {
	m := &wire.Forward{Header: (&submission.Header{Round: r.Number}).Bytes(), Delay: uint32(delay.Milliseconds())}
	for _, from := range peers {
		s.HandleForward(from, m)
	}
}

// timeToRepair returns how long the round waits before it asks a peer, in whole seconds.
func (s *testServer) timeToRepair(r *wholeTable) time.Duration {
	start := time.Now()
	for locked(s, func() int { return s.repairs[r.Number] }) == 0 && time.Since(start) < 10*testPeriod {
		time.Sleep(tick)
	}
	return time.Since(start).Truncate(time.Second)
}

func yields(r *wholeTable) bool { return underLock(r, r.yields) }

func acceptUpload(r *wholeTable, again bool) wire.Reply {
	return underLock(r, func() wire.Reply { return r.AcceptUpload(again) })
}

func delayedBy(r *wholeTable, d time.Duration) bool {
	return underLock(r, func() bool { return r.updatedInbound().delayedBy(d, time.Now()) })
}

// Any one of these is enough, so neither a stalled log nor a slow clock keeps clients out.
func TestANewerRoundStartsTakingUploads(t *testing.T) {
	for name, event := range map[string]func(*testServer){
		"at the older one's deadline": func(*testServer) { time.Sleep(time.Millisecond) },
		"at its close":                (*testServer).closeOlder,
		"when it is published":        (*testServer).publishOlder,
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(s *testServer) {
				time.Sleep(time.Until(s.older.Terms.Deadline) - time.Millisecond)
				if acceptUpload(s.older, false) != wire.Send || acceptUpload(s.newer, false) != wire.Early {
					s.T.Fatal("it is not the older round that takes uploads")
				}
				event(s)
				if acceptUpload(s.newer, false) != wire.Send {
					t.Error("it is still not the newer round that takes uploads")
				}
			})
		})
	}
}

func TestNoUploadIsTakenWhileARoundYields(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.delayed(s.older, lateAfter, 1, 2, 3, 4)
		s.closeOlder()
		if acceptUpload(s.newer, false) != wire.Stalled {
			t.Error("an upload is taken")
		}
		s.publishOlder()
		if acceptUpload(s.newer, false) != wire.Send {
			t.Error("an upload is declined after the yield")
		}
	})
}

func TestSecondUploadIsDeclinedOnlyForADelayThatExplainsIt(t *testing.T) {
	for name, test := range map[string]struct {
		peers      []int
		delay, ago time.Duration
		declined   bool
	}{
		"congestion":      {[]int{1, 2, 3, 4}, testPeriod / 10, 0, true},
		"a shorter delay": {[]int{1, 2, 3, 4}, testPeriod/10 - time.Millisecond, 0, false},
		"three peers":     {[]int{1, 2, 3}, testPeriod, 0, false},
		"past congestion": {[]int{1, 2, 3, 4}, testPeriod, maxBacklog, false},
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(s *testServer) {
				s.delayed(s.older, test.delay, test.peers...)
				time.Sleep(test.ago)
				if first, second := acceptUpload(s.older, false) != wire.Send, acceptUpload(s.older, true) == wire.Stalled; first || second != test.declined {
					t.Errorf("a first upload is declined: %v; a second: %v", first, second)
				}
			})
		})
	}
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
			withServer(t, func(s *testServer) {
				s.lag(s.older, test.three, 1, 2, 3) // two liars, and one whose own link is slow
				s.lag(s.older, test.fourth, 4)
				s.admit(s.older, absent)
				if test.closed {
					s.closeOlder()
				}
				if got := s.timeToRepair(s.older); got != test.want {
					t.Errorf("repair began after %v, want %v", got, test.want)
				}
			})
		})
	}
}

func TestAFullLinkIsLeftToTheOlderRound(t *testing.T) {
	for name, test := range map[string]struct {
		lagging []int
		end     func(*testServer) // 5 s after its close
		want    time.Duration
	}{
		"until it is published": {[]int{1, 2, 3, 5}, (*testServer).publishOlder, 5 * time.Second},
		"or for half a period":  {[]int{1, 2, 3, 5}, func(*testServer) {}, testPeriod / 2},
		"not on three's word":   {[]int{1, 2, 3}, func(*testServer) {}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(s *testServer) {
				s.lag(s.older, time.Second, test.lagging...)
				time.Sleep(time.Second)
				if yields(s.newer) {
					t.Error("a round yields before the older one has closed")
				}
				s.closeOlder()
				time.AfterFunc(5*time.Second, func() { test.end(s) })
				forward := make(chan time.Duration, 1)
				go func(start time.Time) {
					s.newer.Locked(func() { s.newer.WaitToCheck(4, 0) })
					forward <- time.Since(start).Truncate(time.Second)
				}(time.Now())
				s.admit(s.newer, absent)
				if repair, forward := s.timeToRepair(s.newer), <-forward; repair != test.want || forward != test.want {
					t.Errorf("a repair waited %v and a forward %v, want %v", repair, forward, test.want)
				}
			})
		})
	}
}

func TestHowLongAForwardWaitsForTheOlderRound(t *testing.T) {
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
			withServer(t, func(s *testServer) {
				s.delayed(s.older, test.delay, 1, 2, 3, 4)
				time.Sleep(test.ago)
				s.closeOlder()
				start := time.Now()
				s.delayed(s.newer, 0, 1)
				if time.Since(start) != test.want {
					t.Errorf("it waited %v, want %v", time.Since(start), test.want)
				}
			}, func(s *testServer) { s.Fed = fedWith(test.period) })
		})
	}
}

// They are on their way, so they must not be repaired when the yield ends.
func TestForwardsThatWaitedCountAsLate(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.delayed(s.older, lateAfter, 1, 2, 3, 4)
		s.closeOlder()
		for from := 1; from <= 4; from++ {
			go s.delayed(s.newer, 0, from)
		}
		time.Sleep(2 * tick)
		if !delayedBy(s.newer, lateAfter) {
			t.Error("they are not late")
		}
		time.Sleep(testPeriod / 10)
		if !delayedBy(s.newer, testPeriod/10) {
			t.Error("their wait was not added to their delay")
		}
		s.publishOlder()
		time.Sleep(tick)
	})
}

func TestLaterBlocksDoNotProlongAYield(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.lag(s.older, testPeriod, 1, 2, 3, 4)
		s.closeOlder()
		time.Sleep(testPeriod / 2)
		s.BlockApplied(nil)
		synctest.Wait()
		if yields(s.newer) {
			t.Error("the round yields again")
		}
	})
}

// The entries hold their forwards back then, so none says that it is late.
func TestRepairWaitsForAStalledLog(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.admit(s.older, absent)
		time.AfterFunc(4*time.Second, func() { s.BlockApplied(nil) })
		if got := s.timeToRepair(s.older); got != 4*time.Second {
			t.Errorf("repair began after %v, and the log spoke after 4s", got)
		}
	}, func(s *testServer) { s.logStalled = true })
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
		in := inboundLink{lastFull: test.full, lastRepair: test.repaired, closedAt: now}
		if got := in.wasFullAtClose(now, testPeriod); got != test.want {
			t.Errorf("%s: overdue is %v", name, got)
		}
	}
}
