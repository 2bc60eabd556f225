package round_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

func TestABatchIsServedAgainOnlySlowly(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		b := s.admit(newSubmission(1, 'a'))
		request, served := &wire.WantBatches{Round: number, Hashes: slices.Repeat([][32]byte{b.Hash}, 250)}, 0
		for began := time.Now(); time.Since(began) < time.Second && served < 10_000; {
			served += len(s.request(request))
		}
		if served > 3000 {
			s.T.Errorf("it served one batch %d times in a second", served)
		}
		var other inbox
		began := time.Now()
		s.HandleRequest(s.T.Context(), 3, request, &other)
		if len(other.messages) != 250 || time.Since(began) > 0 {
			s.T.Error("another peer was kept waiting")
		}
	})
}

// A counter counts what it is sent. If it has a context, it reads nothing until that ends.
type counter struct {
	atomic.Int64
	blockUntil context.Context
}

func (c *counter) Send(wire.Message) error {
	c.Add(1)
	if c.blockUntil != nil {
		<-c.blockUntil.Done()
	}
	return nil
}

func TestAFeedIsSentAgainOnlySlowly(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.round.Locked(func() { s.round.ReleaseShare(0, make([]byte, 1<<20)) })
		var sent, other counter
		for range 200 {
			go s.HandleRequest(s.T.Context(), 2, &wire.Subscribe{Round: number}, &sent)
			time.Sleep(10 * time.Millisecond)
		}
		go s.HandleRequest(s.T.Context(), 3, &wire.Subscribe{Round: number}, &other)
		time.Sleep(time.Millisecond)
		if sent.Load() > 45 || other.Load() != 1 {
			s.T.Errorf("in 2 s a megabyte went to one peer %d times, and to another %d", sent.Load(), other.Load())
		}
	})
}

func TestFewRoundsWaitForASubscriberThatDoesNotRead(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		sent := counter{blockUntil: s.T.Context()}
		for range 50 {
			go s.HandleRequest(s.T.Context(), 2, &wire.Subscribe{Round: 1}, &sent)
		}
		s.quiesce()
		if sent.Load() != 4 {
			s.T.Errorf("%d copies are waiting", sent.Load())
		}
	})
}

func TestAFeedThatKeepsBreakingIsAskedForLessOften(t *testing.T) {
	for name, test := range map[string]struct {
		says        []wire.Message // nil hangs up
		least, most int
	}{
		"junk":             {[]wire.Message{&wire.Round{Bytes: []byte("junk")}}, 3, 15},
		"a share, cleanly": {[]wire.Message{&wire.Share{}, nil}, 3, 20},
		"cut short":        {[]wire.Message{roundtest.Truncated}, 3, 15},
		"nothing":          {[]wire.Message{nil}, 90, 120}, // as from a peer that is down
	} {
		withServer(t, name, func(s *testServer) {
			feeds := 0
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
				if len(s.Feeds[2]) == 0 {
					feeds++
					for _, m := range test.says {
						s.Feeds[2] <- m
					}
				}
			}
			if feeds < test.least || feeds > test.most {
				s.T.Errorf("it subscribed %d times in 20 s", feeds)
			}
		})
	}
}

func TestUselessRoundsAreReadSlowly(t *testing.T) {
	for name, reply := range map[string]wire.Message{
		"junk": &wire.Round{Bytes: make([]byte, 20<<20)}, "another kind": &wire.Data{}, "cut short": roundtest.Truncated,
	} {
		withServerAfter(t, name, func(*testServer) {}, func(s *testServer) {
			asked := 0
			s.Do(func() {
				s.replies = func(from int, request wire.Message) []wire.Message {
					if _, ok := request.(*wire.WantRounds); !ok || from != 2 {
						return nil
					}
					asked++
					return []wire.Message{reply}
				}
			})
			s.log(ledger.Published{Round: 1}, five...)
			wasted := record.MaxRound // what is not a round may have been as long as one
			if junk, ok := reply.(*wire.Round); ok {
				wasted = len(junk.Bytes)
			}
			pause := time.Duration(wasted) * time.Second / (2 << 20)
			time.Sleep(pause * 3 / 2)
			s.Do(func() {})
			if asked != 2 {
				s.T.Errorf("it asked %d times in %v", asked, pause*3/2)
			}
		})
	}
}

func TestTrueRoundsAreReadWithoutAPause(t *testing.T) {
	withServerAfter(t, "", func(*testServer) {}, func(s *testServer) {
		var rounds []wire.Message
		for _, opening := range s.Ledger.Rounds()[:number] {
			rounds = append(rounds, &wire.Round{Bytes: s.bulletin.Add(s.withTerms(opening.Record())).Bytes()})
		}
		s.Do(func() {
			s.replies = func(from int, request wire.Message) []wire.Message {
				if m, ok := request.(*wire.WantRounds); ok && from == 2 && m.From == 0 {
					return rounds
				}
				return nil
			}
		})
		s.log(ledger.Published{Round: 1}, five...)
		time.Sleep(time.Second)
		if s.archive.NextRound() != number {
			s.T.Errorf("one call brought %d rounds", s.archive.NextRound())
		}
	})
}

func TestAServerThatLacksNothingAsksForNothing(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.Do(func() {
			s.replies = func(_ int, request wire.Message) []wire.Message { s.T.Errorf("it sent %T", request); return nil }
		})
		s.sleep(2 * time.Second)
	})
}

// At 21 Mbit/s, a round of 500,000 full posts takes over four minutes.
func TestARoundMayTakeAnyTimeToArrive(t *testing.T) {
	withServerAfter(t, "", func(s *testServer) { s.latency = 5 * time.Minute }, func(s *testServer) {
		first := &wire.Round{Bytes: s.bulletin.Add(s.withTerms(s.Ledger.Rounds()[0].Record())).Bytes()}
		s.Do(func() { s.replies = func(int, wire.Message) []wire.Message { return []wire.Message{first} } })
		s.log(ledger.Published{Round: 1}, five...)
		if time.Sleep(2 * s.latency); s.archive.NextRound() != 1 {
			s.T.Error("it has not taken the round")
		}
	})
}

func TestNoBatchIsServedOnceTheRoundHasEnded(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		b := s.admit(newSubmission(1, 'a'))
		var served counter
		for range 50 {
			go s.HandleRequest(s.T.Context(), 2,
				&wire.WantBatches{Round: number, Hashes: slices.Repeat([][32]byte{b.Hash}, 250)}, &served)
		}
		result := s.aborted()
		s.archive.Append(s.bulletin.Sign(result))
		synctest.Wait()
		before := served.Load()
		s.Recheck()
		s.quiesce()
		if s.round.Alive.Err() == nil || served.Load() > before {
			s.T.Errorf("it served %d more batches", served.Load()-before)
		}
	})
}

func (*counter) Close() error { return nil }
