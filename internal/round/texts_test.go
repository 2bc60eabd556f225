package round_test

import (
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
func (s *stand) open() record.Record {
	s.audit <- toPublish
	s.decide(toPublish)
	return s.Ledger.Rounds()[number].Record()
}

func (s *stand) confirm(r record.Record) {
	s.log(ledger.Opened{Round: number, Hash: sha256.Sum256(r.Marshal())}, five...)
}

// signs reports whether the server co-signs a record, given four other signatures on it.
func (s *stand) signs(r record.Record) bool {
	body, _, _ := s.archive.Draft(&r)
	for _, by := range five[:4] {
		s.hear(by, &wire.Cosignature{Lines: must.Get(record.Cosign(fed.Federation, fed.Key(by), body, time.Now()))})
	}
	return s.archive.Next() > number
}

func TestTrapPostsAreSignedOnlyOnceTheLogConfirmsThem(t *testing.T) {
	onStand(t, "", func(s *stand) {
		result := s.open()
		if !slices.Contains(s.Submitted, ledger.Statement(ledger.Opened{Round: number, Hash: sha256.Sum256(result.Marshal())})) {
			s.T.Fatalf("it has posted %+v", s.Submitted)
		}
		if s.signs(result) {
			s.T.Fatal("it signed posts that five operators can still void")
		}
		if s.confirm(result); s.archive.Next() != number+1 {
			s.T.Error("it did not sign the confirmed record")
		}
	})
}

func TestAServerThatHasOpenedTheTextsStillSignsAVoidRound(t *testing.T) {
	onStand(t, "", func(s *stand) {
		result := s.open()
		s.log(ledger.VoidVote{Round: number}, five...)
		if result.Outcome = record.Voided; !s.signs(result) {
			s.T.Error("it did not sign the void record")
		}
	})
}

func TestTrapTheTextsOfAVoidRoundAreNotOpened(t *testing.T) {
	onStand(t, "", func(s *stand) {
		s.decide(toPublish) // it has no sum, so it cannot begin
		s.log(ledger.VoidVote{Round: number}, five...)
		s.Do(func() {
			s.answer = func(int, wire.Message) []wire.Message { return []wire.Message{&wire.Data{Bytes: trueSum}} }
		})
		if s.settle(); s.texts {
			s.T.Error("the texts were opened")
		}
	})
}

func TestTrapARecordIsServedOnlyOnceItIsConfirmed(t *testing.T) {
	onStand(t, "", func(s *stand) {
		s.decide(toPublish)
		if replies := s.ask(&wire.WantRecord{Round: number}); replies != nil {
			s.T.Errorf("with no record, it sent %v", replies)
		}
	})
	onStand(t, "", func(s *stand) {
		result := s.open()
		if replies := s.ask(&wire.WantRecord{Round: number}); replies != nil {
			s.T.Errorf("it sent %v", replies)
		}
		s.confirm(result)
		if replies := s.ask(&wire.WantRecord{Round: number}); len(replies) != 1 || s.ask(&wire.WantRecord{Round: 9}) != nil {
			s.T.Errorf("once it was confirmed, it sent %v", replies)
		}
	})
}

func TestOnlyTheConfirmedRecordIsFetchedAndSigned(t *testing.T) {
	onStand(t, "", func(s *stand) {
		own := s.open()
		confirmed, offered := own, own
		confirmed.Posts = []record.Post{{Text: "opened by five others"}}
		s.Do(func() {
			s.answer = func(from int, _ wire.Message) []wire.Message {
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
		if s.settle(); s.archive.Next() != number+1 {
			s.T.Error("it did not sign the confirmed record")
		}
	})
}

func TestAFetchedRecordIsNotReplacedByALateOneOfItsOwn(t *testing.T) {
	onStand(t, "", func(s *stand) {
		s.decide(toPublish) // it has no sum, so it cannot begin
		confirmed := s.Ledger.Rounds()[number].Record()
		confirmed.Posts = []record.Post{{Text: "opened by five others"}}
		s.confirm(confirmed)
		s.Do(func() {
			s.answer = func(_ int, request wire.Message) []wire.Message {
				if _, ok := request.(*wire.WantRecord); !ok {
					return nil
				}
				return []wire.Message{&wire.Data{Bytes: confirmed.Marshal()}}
			}
		})
		time.Sleep(round.HedgeDelay)
		s.Do(func() {
			s.answer = func(int, wire.Message) []wire.Message { return []wire.Message{&wire.Data{Bytes: trueSum}} }
		})
		if s.settle(); !s.texts || len(s.ask(&wire.WantRecord{Round: number})) != 1 {
			s.T.Errorf("it no longer has the confirmed record; it opened the texts: %v", s.texts)
		}
	})
}

func TestTrapARebuiltServerIsRepairingUntilItHasWhatItMayHavePromised(t *testing.T) {
	lost := draw(1, 'a')
	onStandAfter(t, "an open round", func(s *stand) {
		s.publishOpening()
		s.repairs = true
		if s.Repairing() {
			s.T.Error("it is repairing a round that has admitted nobody")
		}
		if s.admit(lost); !s.Repairing() {
			s.T.Error("it is not repairing a round that it has yet to begin")
		}
	}, func(s *stand) {
		if !s.Repairing() || !s.LacksSeeds(number) || s.LacksSeeds(9) {
			s.T.Fatal("it lacks a seed, and does not say so")
		}
		s.Do(func() {
			s.answer = func(from int, _ wire.Message) []wire.Message { return []wire.Message{lost.lent(from)} }
		})
		if s.settle(); s.Repairing() || s.LacksSeeds(number) {
			s.T.Fatal("it has the seeds, and is still repairing")
		}
		if s.admit(draw(2, 'b')); s.Repairing() {
			s.T.Error("it is repairing what it cannot have promised")
		}
	})
	onStandAfter(t, "a closed round", func(s *stand) {
		s.publishOpening()
		s.admit(lost)
		s.close()
	}, func(s *stand) {
		result := s.open()
		if s.confirm(result); !s.Repairing() {
			s.T.Error("it is not repairing before the round is out")
		}
		if !s.signs(result) || s.Repairing() {
			s.T.Error("it is still repairing")
		}
	})
}
