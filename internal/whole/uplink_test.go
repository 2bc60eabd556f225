package whole

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestUplinkSlowsOnlyWhenItStarvesTheLog(t *testing.T) {
	for _, mbit := range []int{0, 1600} {
		u := newUplink(mbit)
		run := func(ticks int, wanted rate.Limit, stalled bool) rate.Limit {
			for range ticks {
				u.bytesSent += int(float64(min(wanted, u.limiter.Limit())) * tick.Seconds())
				u.adjust(time.Now(), stalled)
			}
			return u.limiter.Limit()
		}
		if pace := run(100, 0, true); pace != u.maxRate {
			t.Errorf("an outage while idle left a pace of %g", pace)
		}
		if pace := run(100, 150e6, false); pace != u.maxRate {
			t.Errorf("a running log left a pace of %g", pace)
		}
		if pace := run(10, 150e6, true); pace > 75e6 {
			t.Errorf("a second of silence left a pace of %g", pace)
		}
		if pace := run(1000, 150e6, true); pace != minRate {
			t.Errorf("a long silence left a pace of %g, at which repairs must go on", pace)
		}
		if pace := run(100, 150e6, false); pace < 200e6 || pace > u.maxRate {
			t.Errorf("ten seconds after it, the pace is %g", pace)
		}
	}
}

func TestGapFromAbsentProposersIsNoStall(t *testing.T) {
	for gap, want := range map[time.Duration]bool{3 * time.Minute: false, 6 * time.Minute: true} {
		withServer(t, func(s *testServer) {
			s.BlockApplied(nil)
			time.Sleep(gap)
			if underLock(s.older, s.older.r.LogStalled) != want {
				t.Errorf("after %v without a block, stalled is %v", gap, !want)
			}
		}, func(s *testServer) { s.Fed, s.logStalled = fedWith(30*time.Minute), true })
	}
}

// Two rounds share the uplink, and must not steer it twice as fast.
func TestTheUplinkIsAdjustedOnceATick(t *testing.T) {
	withServer(t, func(s *testServer) {
		pace := s.older.uplink.limiter
		pace.SetLimit(minRate)
		time.Sleep(10*tick + tick/2)
		if pace.Limit() != minRate+10*rateStep {
			t.Errorf("after ten ticks the pace is %g", pace.Limit())
		}
	})
}

// A greedy peer asks for 2,000 fragments at once, and then a modest one for 100.
func TestNoPeerGetsMoreThanItsPartOfACutPace(t *testing.T) {
	withServer(t, func(s *testServer) {
		w := s.older
		w.r.Locked(func() {
			w.uplink.maxRate = minRate
			w.uplink.limiter.SetLimit(minRate)
			w.buckets[0] = &bucket{sum: make(field.Vector, 10_000)}
			for client := range uint32(1000) { // so that both are within their budgets
				w.invited[client]++
			}
		})
		ask := func(peer, fragments int, sent *atomic.Int64) (requests *sync.WaitGroup) {
			requests = new(sync.WaitGroup)
			for range fragments {
				requests.Go(func() {
					s.HandleRequest(s.T.Context(), peer, &wire.WantBucket{Round: w.r.Number}, roundtest.SendFunc(func(wire.Message) { sent.Add(1) }))
				})
			}
			synctest.Wait()
			return requests
		}
		var greedy, modest atomic.Int64
		defer ask(2, 2000, &greedy).Wait()
		previous := greedy.Load()
		ask(3, 100, &modest).Wait()
		if meanwhile := greedy.Load() - previous; modest.Load() != 100 || meanwhile < 50 || meanwhile > 200 {
			t.Errorf("one peer got %d fragments while the other got %d", meanwhile, modest.Load())
		}
	})
}

func TestFragmentsBeyondAPeersBudgetComeSlowly(t *testing.T) {
	const requests = 3000
	for clients, slow := range map[uint32]bool{1: true, requests / 2: false} {
		withServer(t, func(s *testServer) {
			p, start := newSubmission(testScheme, 1), time.Now()
			s.upload(p, p.Body)
			s.older.r.Locked(func() {
				for client := range clients {
					s.older.invited[client+1]++
				}
			})
			for range requests {
				s.served(p.id(), false)
			}
			if took := time.Since(start); (took > 0) != slow {
				t.Errorf("with %d clients they took %v", clients, took)
			}
		})
	}
}
