package whole

import (
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// witness has peers say that their ledgers have the same fact as the server's.
func (s *testServer) witness(fact ledger.Fact, peers ...int) {
	hash, _ := underLock(s.older, func() ledger.View { return s.older.r.View }).HashFact(fact, ledger.Basis{Shape: s.older.Layout().Shape})
	for _, peer := range peers {
		s.Feeds[peer] <- &wire.Witness{Fact: uint32(fact), Hash: hash}
	}
	time.Sleep(time.Second)
}

func TestOnlyTheAuditThatFiveHaveNamedIsTakenAndServed(t *testing.T) {
	agreed := []byte("of five")
	var offered atomic.Bool
	reply := func(from int, request wire.Message) []wire.Message {
		if _, wanted := request.(*wire.WantAudit); !wanted || !offered.Load() {
			return nil
		}
		time.Sleep(time.Duration(from) * time.Millisecond)
		if from == 1 {
			return []wire.Message{&wire.Data{Bytes: []byte("false")}}
		}
		return []wire.Message{&wire.Data{Bytes: agreed}}
	}
	withServer(t, func(s *testServer) {
		served := func() (replies []wire.Message) {
			s.HandleRequest(s.T.Context(), 1, &wire.WantAudit{Round: roundtest.Round}, roundtest.SendFunc(func(m wire.Message) { replies = append(replies, m) }))
			return replies
		}
		s.closeOlder()
		s.witness(ledger.FactClose, five...)
		if replies := served(); replies != nil {
			s.T.Errorf("with no audit, it sent %v", replies)
		}
		got := make(chan []byte, 1)
		s.older.r.Go(func() {
			s.older.submitAudit([]byte("its own"))
			result, _ := s.older.awaitAudit(s.older.r.Undecided)
			got <- result
		})
		time.Sleep(time.Second)
		s.log(ledger.Audited{Round: roundtest.Round, Hash: sha256.Sum256(agreed)}, five...)
		if replies := served(); replies != nil {
			s.T.Errorf("with another audit, it sent %v", replies)
		}
		offered.Store(true)
		time.Sleep(time.Second)
		s.WantLies("1 sum")
		if s.witness(ledger.FactAudit, 2, 3, 4); len(got) > 0 {
			s.T.Fatal("it goes on to the tags of a round that only four ledgers have as audited")
		}
		if s.witness(ledger.FactAudit, 5); len(got) == 0 || !slices.Equal(<-got, agreed) || len(served()) != 1 {
			s.T.Errorf("it lacks the audit of five, or serves %v", served())
		}
	}, func(s *testServer) { s.Reply = reply })
}
