package whole

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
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
			if underLock(s.older, s.older.LogStalled) != want {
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
		r := s.older
		r.Locked(func() {
			r.uplink.maxRate = minRate
			r.uplink.limiter.SetLimit(minRate)
			r.buckets[0] = &bucketSums{fragment: make(field.Vector, 10_000)}
		})
		ask := func(peer, fragments int, sent *atomic.Int64) (requests *sync.WaitGroup) {
			requests = new(sync.WaitGroup)
			for range fragments {
				requests.Go(func() {
					s.HandleRequest(s.T.Context(), peer, &wire.WantBucket{Round: r.Number}, roundtest.SendFunc(func(wire.Message) { sent.Add(1) }))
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

// linked returns a server's links, on which every peer is at address.
func linked(server int, address string, meter func(net.Conn) net.Conn) *peer.Links {
	config := peer.Config{Self: server, Key: testFed.Key(server).Identity, MaxRequest: 1 << 20, MaxConnAge: testPeriod,
		Meter: meter}
	config.Wrap = func(_ int, c wire.Conn) wire.Conn { return c }
	for i, card := range testFed.Servers {
		config.Keys[i] = card.Identity
	}
	config.Locate = func(int) string { return address }
	return must.Get(peer.New(config))
}

// The entry is slow to connect, and its peer slower to confirm. A slow machine can
// only add to the delays, and to the time that the test has taken.
func TestForwardSaysHowLongItTook(t *testing.T) {
	t.Parallel()
	const connecting, confirming = 100 * time.Millisecond, 400 * time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	listener, came := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan *wire.Forward, 1000)
	receiver := linked(1, "", func(c net.Conn) net.Conn { return c })
	running.Go(func() {
		receiver.Run(ctx, listener, func(_ context.Context, _ int, m wire.Message, _ wire.Conn) error {
			if forward, ok := m.(*wire.Forward); ok {
				came <- forward
				time.Sleep(confirming)
			}
			return nil
		})
	})
	links := linked(self, listener.Addr().String(), func(c net.Conn) net.Conn { time.Sleep(connecting); return c })
	s := newTestServer(t)
	s.peers = links
	defer s.start()()
	running.Go(func() { links.Run(ctx, must.Get(net.Listen("tcp", "127.0.0.1:0")), nil) })

	start, client := time.Now(), uint32(0)
	expectDelay := func(tag byte, least time.Duration) {
		for time.Since(start) < time.Minute { // a push is not a promise
			client++ // each is forwarded once
			body := &submission.Submission{Header: &submission.Header{Round: s.older.Number, Client: client},
				Body: make([]byte, s.older.Layout().Body)}
			body.Packets[0] = []byte{tag}
			s.Upload(body)
			for again := time.After(5 * time.Second); again != nil; {
				select {
				case <-again:
					again = nil
				case m := <-came:
					if m.Packet[0] != tag {
						continue
					}
					if delay := time.Duration(m.Delay) * time.Millisecond; delay < least || delay > 2*time.Since(start) {
						t.Fatalf("after %v a forward says that it took %v, want at least %v", time.Since(start), delay,
							least)
					}
					return
				}
			}
		}
		t.Fatal("no forward came")
	}
	expectDelay(1, connecting)
	for ; links.RoundTrip(1) == 0; time.Sleep(tick) {
		if time.Since(start) > time.Minute {
			t.Fatal("no round trip was measured")
		}
	}
	expectDelay(2, confirming)
}
