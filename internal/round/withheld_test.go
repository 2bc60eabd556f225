package round_test

import (
	"testing"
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
			s.log(ledger.Published{Round: number}, five...)
			time.Sleep(time.Minute)
			if got := must.Get(record.ParseRound(must.Get(s.archive.Bytes(number)))); got.Complete() != honest {
				s.T.Errorf("it has stored %v", got.Posts)
			}
			s.WantLies()
		})
	}
}
