package round_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// badForward returns a forward with a true header, and a packet that takes a decapsulation to
// refuse.
func (s *testServer) badForward(p testSubmission) *wire.Forward {
	m := s.forward(p)
	m.Packet[0]++
	return m
}

func TestAnEntryGetsTwoFailedChecksForEachClient(t *testing.T) {
	withServer(t, "one after another", func(s *testServer) {
		checks := 0
		s.unsealing = func() { checks++ }
		for range 10 {
			long := s.forward(newSubmission(2, 'a')) // and that takes no check at all
			long.Attachment = append(long.Attachment, 0)
			s.HandleForward(2, s.badForward(newSubmission(1, 'a')))
			s.HandleForward(2, long)
		}
		if checks != 2 {
			s.T.Errorf("it made %d checks", checks)
		}
	})
	withServer(t, "at once", func(s *testServer) {
		checks := 0
		s.unsealing = func() {
			checks++
			if checks <= 2 {
				s.HandleForward(2, s.badForward(newSubmission(1, 'a')))
			}
		}
		s.HandleForward(2, s.badForward(newSubmission(1, 'a')))
		if checks != 2 {
			s.T.Errorf("it made %d checks", checks)
		}
	})
}

func TestAnEntryThatForgesIsNoLongerChecked(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		const clients = 1010
		var enrolments []federation.Enrolment
		for client := uint32(3); client <= clients; client++ {
			enrolments = append(enrolments, fed.Invite(client).Enrol(roundtest.ClientKey(client)))
		}
		s.log(ledger.Enrol{Enrolments: enrolments}, 2)
		checks := map[int]int{}
		m, forged := s.forward(newSubmission(1, 'a')), newSubmission(1, 'b').Header
		for forged.Client = 2; forged.Client <= clients; forged.Client++ {
			s.unsealing = func() { checks[2]++ }
			s.HandleForward(2, &wire.Forward{Header: forged.Bytes(), Packet: m.Packet, Attachment: m.Attachment})
			// Clients that sign truly and send junk cannot do the same to an honest entry.
			s.unsealing = func() { checks[3]++ }
			s.HandleForward(3,
				&wire.Forward{Header: newSubmission(forged.Client, 'a').Header.Bytes(), Attachment: m.Attachment})
		}
		if checks[2] != 1000 || checks[3] != clients-1 {
			s.T.Errorf("it checked %d forwards of the forger, and %d of the honest entry", checks[2], checks[3])
		}
	})
}

func TestTrapAHostileEntryCannotLockAClientOut(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		honest := newSubmission(1, 'a')
		for range 100 {
			s.HandleForward(2, s.badForward(honest))
			s.HandleForward(3, s.badForward(honest))
		}
		s.HandleForward(4, s.forward(honest))
		if s.holding(honest) == nil {
			s.T.Error("its part is not held, though it came through an honest entry")
		}
	})
}

// An entry cannot see inside the packets that it forwards.
func TestTrapAHostileClientCannotLockAnEntryOut(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		for range 100 {
			s.HandleForward(2, s.badForward(newSubmission(2, 'a')))
		}
		honest, began := newSubmission(1, 'a'), time.Now()
		s.HandleForward(2, s.forward(honest))
		if s.holding(honest) == nil || time.Since(began) > 0 {
			s.T.Error("the entry's next client is not held at once")
		}
	})
}

func TestALongForwardCountsAsSeveral(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		m := s.forward(newSubmission(1, 'a'))
		if s.ForwardCost(m) != 1 || s.ForwardCost(&wire.Forward{}) != 1 {
			s.T.Error("an honest forward, or an empty one, does not count as one")
		}
		m.Attachment = make([]byte, 4*(len(m.Header)+len(m.Packet)+1))
		if s.ForwardCost(m) < 4 {
			s.T.Errorf("one five times as long counts as %d", s.ForwardCost(m))
		}
	})
}

func TestAPartIsServedAgainOnlySlowly(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.HandleForward(2, s.forward(p))
		s.admit(p)
		request, served := &wire.WantHeld{Round: number, Clients: slices.Repeat([]uint32{1}, 250)}, 0
		for began := time.Now(); time.Since(began) < time.Second && served < 10_000; {
			served += len(s.request(request))
		}
		if served > 3000 {
			s.T.Errorf("it served one part %d times in a second", served)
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

// A round that has ended has given its attachments' memory to the next.
func TestNoRepairIsServedOnceTheRoundHasEnded(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.HandleForward(2, s.forward(p))
		s.admit(p)
		var served counter
		for range 50 {
			go s.HandleRequest(s.T.Context(), 2,
				&wire.WantHeld{Round: number, Clients: slices.Repeat([]uint32{1}, 250)}, &served)
		}
		result := s.aborted()
		s.archive.Append(s.bulletin.Sign(result))
		synctest.Wait()
		before := served.Load()
		s.Recheck()
		s.quiesce()
		if s.round.Alive.Err() == nil || served.Load() > before {
			s.T.Errorf("it served %d more parts", served.Load()-before)
		}
	})
}

func (*counter) Close() error { return nil }
