package round_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Two liars have the co-signatures first, and so can offer everyone the round less a post.
func TestALiarsNoticeNeitherDestroysATextNorStalls(t *testing.T) {
	for name, honest := range map[string]bool{"a peer has the text": true, "no peer has": false} {
		withServer(t, name, func(s *testServer) {
			whole := s.bulletin.Publish("the text")
			less := s.bulletin.Without(whole, "a lie", 1)
			s.decide(toPublish)
			s.feed(2, &wire.Round{Bytes: less.Bytes()})
			time.Sleep(time.Minute)
			if s.archive.NextRound() != number {
				s.T.Fatal("it gave up its own work on the round for a copy without the text")
			}

			s.Do(func() {
				s.replies = func(from int, request wire.Message) []wire.Message {
					if _, ok := request.(*wire.WantRounds); ok && from == 2 {
						return []wire.Message{&wire.Round{Bytes: less.Bytes()}}
					} else if ok && from == 7 && honest && s.archive.NextRound() == number {
						s.Mu.Unlock()
						defer s.Mu.Lock()
						time.Sleep(500 * time.Millisecond)
						return []wire.Message{&wire.Round{Bytes: whole.Bytes()}}
					}
					return nil
				}
			})
			s.confirm(whole.Record) // only a final round counts as published
			s.log(ledger.Published{Round: number}, five...)
			time.Sleep(time.Minute)
			if got := s.stored(); got.Complete() != honest {
				s.T.Errorf("it has stored %v", got.Posts)
			}
			s.WantLies()
		})
	}
}

// stored returns the round under test as the archive has it.
func (s *testServer) stored() *record.Round {
	return must.Get(record.ParseRound(must.Get(s.archive.Bytes(number))))
}

// One of three peers is honest, so no complete copy may be left.
func TestTrapOnlyThreePeersNoticesEndTheWaitForAText(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		less := &wire.Round{Bytes: s.bulletin.Without(s.bulletin.Publish("the text"), "a court order", 1).Bytes()}
		s.decide(toPublish)
		for _, from := range []int{2, 3} {
			s.feed(from, less)
		}
		if time.Sleep(time.Minute); s.archive.NextRound() != number {
			s.T.Fatal("two peers made it give up the text")
		}
		s.feed(4, less)
		if time.Sleep(time.Minute); s.archive.NextRound() == number {
			s.T.Error("it waits for a text that may be nowhere")
		}
	})
}

// Two liars, one operator who withholds and two servers without the text make five reports.
func TestTrapAServerKeepsItsTextsUntilItHasTheRound(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		whole := s.bulletin.Publish("the text")
		less := s.bulletin.Without(whole, "a court order", 1)
		s.decide(toPublish)
		s.Do(func() { s.Files["record"] = whole.Record.Marshal() })
		s.confirm(record.Record{}) // only a final round counts as published
		s.log(ledger.Published{Round: number}, five...)
		s.Do(func() {
			s.replies = func(int, wire.Message) []wire.Message { return []wire.Message{&wire.Round{Bytes: less.Bytes()}} }
		})
		if time.Sleep(time.Minute); !s.stored().Complete() {
			s.T.Error("it has lost the text")
		}
		s.Do(func() {
			if s.Files["record"] != nil {
				s.T.Error("it keeps the unsigned record of a round that it has")
			}
		})
	})
}

func TestTrapAnUnreadableRecordIsNotGivenUpForACopyThatLacksAText(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		whole := s.bulletin.Publish("the text")
		less := s.bulletin.Without(whole, "a court order", 1)
		s.decide(toPublish)
		s.Do(func() { s.ReadErr = errors.New("input/output error") })
		s.confirm(record.Record{}) // only a final round counts as published
		s.log(ledger.Published{Round: number}, five...)
		s.Do(func() {
			s.replies = func(int, wire.Message) []wire.Message { return []wire.Message{&wire.Round{Bytes: less.Bytes()}} }
		})
		time.Sleep(time.Minute)
		if synctest.Wait(); s.archive.NextRound() != number {
			s.T.Fatal("it published the round without the text")
		}
		s.Do(func() { s.Files["record"], s.ReadErr = whole.Record.Marshal(), nil })
		time.Sleep(time.Minute)
		if synctest.Wait(); !s.stored().Complete() {
			s.T.Error("it has lost the text")
		}
	})
}
