package round_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// witness has peers say that their ledgers have the same fact as the server's.
func (s *testServer) witness(fact ledger.Fact, peers ...int) {
	hash, _ := s.Ledger.Rounds()[number].HashFact(fact, ledger.Basis{})
	for _, peer := range peers {
		s.Feeds[peer] <- &wire.Witness{Fact: uint32(fact), Hash: hash}
	}
	s.quiesce()
}

// witnessFork has a peer say that its ledger has another fact.
func (s *testServer) witnessFork(fact ledger.Fact, peer int) {
	s.feed(peer, &wire.Witness{Fact: uint32(fact), Hash: [32]byte{1}})
}

func TestTrapNoAuditBeginsUntilFiveLedgersHaveTheSameClose(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.audit <- toPublish
		s.close()
		s.witness(ledger.FactClose, 2, 3, 4)
		s.witnessFork(ledger.FactClose, 5)
		if len(s.audit) == 0 {
			s.T.Fatal("it audits a round that only four ledgers have")
		}
		if s.witness(ledger.FactClose, 6); len(s.audit) != 0 {
			s.T.Error("it does not audit a round that five ledgers have")
		}
	})
}

func TestTrapWorkBegunOnAForkIsNotPassedOffAsTheLedgers(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.audit <- toPublish
		before := s.Ledger.Snapshot()
		s.admit(newSubmission(1, 'a'))
		s.Do(func() { s.Ledger = must.Get(ledger.Restore(fed.Federation, before)) })
		s.admit(newSubmission(2, 'b'))
		s.close()
		if s.witness(ledger.FactClose, five...); len(s.audit) == 0 {
			s.T.Error("it audits a bucket of the fork")
		}
	})
}

func TestTheBucketsOfTheClosingBlockAreWitnessedToo(t *testing.T) {
	for range 10 { // the order of the round's tasks varies
		withServer(t, "", func(s *testServer) {
			s.audit <- toPublish
			for client := uint32(1); client <= 2; client++ {
				s.Apply(ledger.Holdings{Round: number, Submissions: []receipt.SubmissionID{{Client: client}}}, five...)
			}
			s.close()
			if s.witness(ledger.FactClose, five...); len(s.audit) != 0 {
				s.T.Error("it does not audit a round that five ledgers have")
			}
		})
	}
}

func TestTrapNoTextIsOpenedUntilFiveLedgersHaveTheSameVerdict(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.audit <- toPublish
		s.close()
		s.witness(ledger.FactClose, 2, 3, 4, 5, 6)
		s.witnessFork(ledger.FactClose, 7)
		s.log(ledger.VerdictVote{Round: number, Verdict: toPublish}, five...)
		s.witness(ledger.FactVerdict, 2, 3, 4, 7)
		s.witnessFork(ledger.FactVerdict, 5)
		if s.texts {
			s.T.Fatal("it opens texts under a verdict that only four ledgers have")
		}
		if s.witness(ledger.FactVerdict, 6); !s.texts {
			s.T.Error("it does not open texts under a verdict that five ledgers have")
		}
	})
}

func TestOnlyTheAuditThatFiveHaveNamedIsTakenAndServed(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		agreed, served := []byte("of five"), func() []wire.Message { return s.request(&wire.WantAudit{Round: number}) }
		s.latency = time.Millisecond
		s.close()
		s.witness(ledger.FactClose, five...)
		if replies := served(); replies != nil {
			s.T.Errorf("with no audit, it sent %v", replies)
		}
		got := make(chan []byte, 1)
		go s.round.Locked(func() {
			s.round.SubmitAudit([]byte("its own"))
			result, _ := s.round.AwaitAudit(s.round.Undecided)
			got <- result
		})
		s.quiesce()
		s.log(ledger.Audited{Round: number, Hash: sha256.Sum256(agreed)}, five...)
		if replies := served(); replies != nil {
			s.T.Errorf("with another audit, it sent %v", replies)
		}
		s.Do(func() {
			s.replies = func(from int, _ wire.Message) []wire.Message {
				return []wire.Message{&wire.Data{Bytes: map[int][]byte{2: []byte("false"), 3: agreed}[min(from, 3)]}}
			}
		})
		s.quiesce()
		s.WantLies("2 sum")
		if s.witness(ledger.FactAudit, 2, 3, 4); len(got) > 0 {
			s.T.Fatal("it goes on to the tags of a round that only four ledgers have as audited")
		}
		if s.witness(ledger.FactAudit, 5); len(got) == 0 || !slices.Equal(<-got, agreed) || len(served()) != 1 {
			s.T.Errorf("it lacks the audit of five, or serves %v", served())
		}
	})
}

func TestTrapNoShareLeavesOnceTheRoundIsVoided(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		shares := func() (n int) {
			ctx, cancel := context.WithTimeout(s.T.Context(), time.Second)
			defer cancel()
			var feed inbox
			s.HandleRequest(ctx, 2, &wire.Subscribe{Round: number}, &feed)
			return len(slices.DeleteFunc(feed.messages, func(m wire.Message) bool { _, is := m.(*wire.Share); return !is }))
		}
		s.decide(toPublish)
		s.round.Locked(func() { s.round.ReleaseShare(0, []byte("share")) })
		before := shares()
		s.log(ledger.VoidVote{Round: number}, five...)
		if after := shares(); before != 1 || after != 0 {
			s.T.Errorf("it sent %d shares before the void, and %d after", before, after)
		}
	})
}

func TestAServerKnowsWhetherItHasTheTexts(t *testing.T) {
	withServer(t, "opened", func(s *testServer) {
		if before := s.HasTexts(number); before || s.open().Outcome != record.Published || !s.HasTexts(number) || s.HasTexts(9) {
			s.T.Errorf("it had them before: %v, and after: %v", before, s.HasTexts(number))
		}
	})
	withServer(t, "being widened", func(s *testServer) {
		if s.round.Locked(s.round.NoteTexts); !s.HasTexts(number) {
			s.T.Error("it would let its operator void a round that it can finish")
		}
		if time.Sleep(121 * fed.Period); s.HasTexts(number) {
			s.T.Error("a widening that is stuck for good could never be voided")
		}
	})
	withServer(t, "opened before a restart", func(s *testServer) {
		s.Do(func() { s.Files["record"] = []byte("a record") })
		if !s.HasTexts(number) {
			s.T.Error("it overlooks its file")
		}
	})
}

// A deafConn reads nothing until it is closed.
type deafConn struct {
	context.Context
	close context.CancelFunc
}

func (c deafConn) Send(wire.Message) error { <-c.Done(); return c.Err() }
func (c deafConn) Close() error            { c.close(); return nil }

func TestAReplyThatIsNotReadOutlivesItsRoundByOnlyAPeriod(t *testing.T) {
	for name, request := range map[string]wire.Message{
		"a feed": &wire.Subscribe{Round: number}, "seeds": &wire.WantHeld{Round: number, Clients: []uint32{1}},
	} {
		withServer(t, name, func(s *testServer) {
			p := newSubmission(1, 'a')
			s.HandleForward(2, s.forward(p))
			s.admit(p)
			ctx, cancel := context.WithCancel(s.T.Context())
			defer cancel()
			go s.HandleRequest(s.T.Context(), 2, request, deafConn{ctx, cancel})
			if time.Sleep(2 * fed.Period); ctx.Err() != nil {
				s.T.Fatal("it hung up while the round ran")
			}
			s.archive.Append(s.bulletin.Sign(s.aborted()))
			s.Recheck()
			if time.Sleep(fed.Period + time.Second); ctx.Err() == nil {
				s.T.Error("it has not hung up")
			}
		})
	}
}

func TestAFeedThatIsNotReadIsHungUpOnOnceItIsReplaced(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.admit(newSubmission(1, 'a'))
		ctx, cancel := context.WithCancel(s.T.Context())
		defer cancel()
		go s.HandleRequest(s.T.Context(), 2, &wire.Subscribe{Round: number}, deafConn{ctx, cancel})
		s.quiesce()
		go s.HandleRequest(s.T.Context(), 2, &wire.Subscribe{Round: number}, new(counter))
		if time.Sleep(fed.Period + time.Second); ctx.Err() == nil {
			s.T.Error("it has not hung up")
		}
	})
}
