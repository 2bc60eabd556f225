package round_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// open takes the round to where the server has opened its texts, and returns its record.
func (s *testServer) open() record.Record {
	s.audit <- toPublish
	s.decide(toPublish)
	return s.Ledger.Rounds()[number].Record()
}

func (s *testServer) confirm(r record.Record) {
	s.log(ledger.Opened{Round: number, Hash: sha256.Sum256(r.Marshal())}, five...)
}

// signs reports whether the server co-signs a record, given four other signatures on it.
func (s *testServer) signs(r record.Record) bool {
	r = s.withTerms(r)
	body, _, _ := s.archive.Draft(&r)
	for _, by := range five[:4] {
		s.feed(by, &wire.Cosignature{Lines: must.Get(record.Cosign(fed.Federation, fed.Key(by), body, time.Now()))})
	}
	return s.archive.NextRound() > number
}

func TestTrapPostsAreSignedOnlyOnceTheLogConfirmsThem(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		result := s.open()
		if !slices.Contains(s.Submitted,
			ledger.Statement(ledger.Opened{Round: number, Hash: sha256.Sum256(result.Marshal())})) {
			s.T.Fatalf("it has submitted %+v", s.Submitted)
		}
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Second)
		defer cancel()
		var feed inbox
		s.HandleRequest(ctx, 2, &wire.Subscribe{Round: number}, &feed)
		if slices.ContainsFunc(feed.messages, func(m wire.Message) bool { _, is := m.(*wire.Cosignature); return is }) {
			s.T.Fatal("it signed posts that five operators can still void")
		}
		if s.confirm(result); !s.signs(result) {
			s.T.Error("it did not sign the confirmed record")
		}
	})
}

func TestAServerThatHasOpenedTheTextsStillSignsAVoidRound(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		result := s.open()
		s.log(ledger.VoidVote{Round: number}, five...)
		result.Outcome = record.Voided
		if !s.signs(result) {
			s.T.Error("it did not sign the void record")
		}
	})
}

func TestTrapTheTextsOfAVoidRoundAreNotOpened(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.decide(toPublish) // it has no sum, so it cannot begin
		s.log(ledger.VoidVote{Round: number}, five...)
		s.Do(func() {
			s.replies = func(int, wire.Message) []wire.Message { return []wire.Message{&wire.Data{Bytes: trueSum}} }
		})
		s.quiesce()
		if s.texts {
			s.T.Error("the texts were opened")
		}
	})
}

func TestTrapARecordIsServedOnlyOnceItIsConfirmed(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.decide(toPublish)
		if replies := s.request(&wire.WantRecord{Round: number}); replies != nil {
			s.T.Errorf("with no record, it sent %v", replies)
		}
	})
	withServer(t, "", func(s *testServer) {
		result := s.open()
		if replies := s.request(&wire.WantRecord{Round: number}); replies != nil {
			s.T.Errorf("it sent %v", replies)
		}
		s.confirm(result)
		if replies := s.request(&wire.WantRecord{Round: number}); len(replies) != 1 || s.request(&wire.WantRecord{Round: 9}) != nil {
			s.T.Errorf("once it was confirmed, it sent %v", replies)
		}
	})
}

func TestOnlyTheConfirmedRecordIsFetchedAndSigned(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		own := s.open()
		confirmed, offered := own, own
		confirmed.Posts = []record.Post{{Text: "opened by five others"}}
		s.Do(func() {
			s.replies = func(from int, _ wire.Message) []wire.Message {
				if from != 7 {
					return nil
				}
				return []wire.Message{&wire.Data{Bytes: offered.Marshal()}}
			}
		})
		s.confirm(confirmed)
		time.Sleep(round.HedgeDelay)
		if s.signs(confirmed) {
			s.T.Fatal("it signed a record that it does not have")
		}
		s.WantLies("7 round")
		s.Do(func() { offered = confirmed })
		s.quiesce()
		if s.archive.NextRound() != number+1 {
			s.T.Error("it did not sign the confirmed record")
		}
	})
}

func TestAFetchedRecordIsNotReplacedByALateOneOfItsOwn(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.decide(toPublish) // it has no sum, so it cannot begin
		confirmed := s.Ledger.Rounds()[number].Record()
		confirmed.Posts = []record.Post{{Text: "opened by five others"}}
		s.confirm(confirmed)
		s.Do(func() {
			s.replies = func(_ int, request wire.Message) []wire.Message {
				if _, ok := request.(*wire.WantRecord); !ok {
					return nil
				}
				return []wire.Message{&wire.Data{Bytes: confirmed.Marshal()}}
			}
		})
		time.Sleep(round.HedgeDelay)
		s.Do(func() {
			s.replies = func(int, wire.Message) []wire.Message { return []wire.Message{&wire.Data{Bytes: trueSum}} }
		})
		s.quiesce()
		if !s.texts || len(s.request(&wire.WantRecord{Round: number})) != 1 {
			s.T.Errorf("it no longer has the confirmed record; it opened the texts: %v", s.texts)
		}
	})
}

func TestTrapARebuiltServerIsRepairingUntilItHasWhatItMayHavePromised(t *testing.T) {
	lost := newSubmission(1, 'a')
	var unseen testBatch
	withServerAfter(t, "an open round", func(s *testServer) {
		s.publishOpening()
		if s.Repairing() {
			s.T.Error("it is repairing a round that has admitted nobody")
		}
		unseen = s.admitUnseen(lost)
		if !s.Repairing() {
			s.T.Error("it is not repairing a round that it has yet to begin")
		}
	}, func(s *testServer) {
		if !s.Repairing() || !s.LacksSeeds(number) || s.LacksSeeds(9) {
			s.T.Fatal("it lacks a seed, and does not say so")
		}
		s.offer(unseen.reply(), 3)
		s.offerRoots(lost)
		time.Sleep(4 * round.HedgeDelay)
		if s.Repairing() || s.LacksSeeds(number) {
			s.T.Fatal("it has the seeds, and is still repairing")
		}
		s.admitUnseen(newSubmission(2, 'b'))
		if s.Repairing() {
			s.T.Error("it is repairing what it cannot have promised")
		}
	})
	withServerAfter(t, "a closed round", func(s *testServer) {
		s.publishOpening()
		s.admit(lost)
		s.close()
	}, func(s *testServer) {
		result := s.open()
		s.confirm(result)
		if !s.Repairing() {
			s.T.Error("it is not repairing before the round is out")
		}
		if !s.signs(result) || s.Repairing() {
			s.T.Error("it is still repairing")
		}
	})
}

// The next round is aborted while this one is still being opened, and so before its own record has terms.
func TestTrapARoundThatEndsFirstIsSignedWithItsTerms(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		result := s.open()
		s.log(ledger.Close{Round: number + 1}, five...)
		s.log(ledger.VerdictVote{Round: number + 1, Verdict: record.Verdict{Outcome: record.TooFew}}, five...)
		s.confirm(result)
		s.signs(result)
		body, _, _ := s.archive.Draft(new(s.withTerms(s.Ledger.Rounds()[number+1].Record())))
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Second)
		defer cancel()
		var feed inbox
		s.HandleRequest(ctx, 2, &wire.Subscribe{Round: number + 1}, &feed)
		if !slices.ContainsFunc(feed.messages, func(m wire.Message) bool {
			signature, is := m.(*wire.Cosignature)
			return is && record.VerifyCosignature(fed.Federation, 1, body, signature.Lines) == nil
		}) {
			s.T.Error("it has not signed the record with the true terms")
		}
	})
}

// The monitor fails the test at any vote to give up.
func TestARoundIsNotGivenUpWhileTheOneBeforeIsBeingOpened(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.open()
		s.log(ledger.Close{Round: number + 1}, five...)
		for end := time.Now().Add(3 * fed.Period); time.Now().Before(end); time.Sleep(time.Second) {
			s.BlockApplied(nil)
		}
		if slices.Contains(s.Submitted, ledger.Statement(ledger.GiveUp{Round: number + 1})) {
			s.T.Error("it has voted to give up")
		}
	})
}
