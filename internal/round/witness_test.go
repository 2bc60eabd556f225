package round_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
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
				b := s.pack(2, newSubmission(client, 'a'))
				s.Apply(b.roster(), 2)
				s.Apply(b.passAll(), five...)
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
	withServer(t, "being widened before a restart", func(s *testServer) {
		s.Do(func() { s.Files["widening"] = []byte{1} })
		if s.restart(); !s.HasTexts(number) {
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
	for _, name := range []string{"a feed", "a batch"} {
		withServer(t, name, func(s *testServer) {
			b := s.admit(newSubmission(1, 'a'))
			request := map[string]wire.Message{
				"a feed": &wire.Subscribe{Round: number}, "a batch": &wire.WantBatches{Round: number, Hashes: [][32]byte{b.Hash}},
			}[name]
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
