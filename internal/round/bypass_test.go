package round_test

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// postBeyondReach has entry 2 log a batch, which only server 3 will send.
func (s *testServer) postBeyondReach(p testSubmission) testBatch {
	b := s.pack(2, p)
	s.Do(func() { s.slow[2] = 50 * time.Second })
	s.offer(b.reply(), 3)
	s.offerRoots(p)
	s.log(b.roster(), 2)
	return b
}

// logContributions logs the server's own rosters, or the close would wait for them. The log is never silent.
func (s *testServer) logContributions(time.Duration) (silent bool) {
	for _, roster := range submitted[ledger.Roster](s) {
		s.Apply(roster, 1)
	}
	return false
}

// nameJunk has an entry name dealings of so many new members, which no peer has.
func (s *testServer) nameJunk(entry, members int) {
	var items []batch.Item
	for client := uint32(3); len(items) < members; client++ {
		s.Apply(s.Enrolment(client), 2)
		item := batch.Item{Client: client}
		binary.BigEndian.PutUint32(item.Dealing[:], client)
		items = append(items, item)
	}
	for some := range slices.Chunk(items, batch.MaxItems) {
		s.log(ledger.Roster{Roster: batch.Roster{Round: number, Body: some[0].Dealing, Items: some}}, entry)
	}
}

func TestADealingIsBypassedLongBeforeTheDeadlineOfALongRound(t *testing.T) {
	usePeriod(t, 24*time.Hour)
	withServer(t, "", func(s *testServer) {
		b := s.postBeyondReach(newSubmission(1, 'a'))
		for range 15 {
			s.BlockApplied(s.Apply(nil))
			s.sleep(time.Second)
		}
		s.wantPasses(b, 0)
	})
}

func TestADealingIsBypassedBehindThousandsOfOthers(t *testing.T) {
	slowtest.Mark(t)
	usePeriod(t, 30*time.Second)
	withServer(t, "", func(s *testServer) {
		s.nameJunk(2, wire.MaxRepaired+100)
		b := s.postBeyondReach(newSubmission(1, 'a'))
		s.Do(func() { s.slow[2] = 0 })
		s.vote(s.logContributions)
		s.wantPasses(b, 0)
	})
}

// Peers take four seconds to reply, and a repair is under way when the bypass begins.
func TestTrapABypassLeavesThePeersBudgetsToRepairs(t *testing.T) {
	slowtest.Mark(t)
	usePeriod(t, 30*time.Second)
	withServer(t, "", func(s *testServer) {
		s.nameJunk(3, 2*wire.MaxRepaired)
		s.latency = 3 * time.Second
		deadline, admitted, bypasses := s.round.Terms.Deadline, false, 0
		s.Do(func() {
			s.replies = func(from int, request wire.Message) []wire.Message {
				if m, ok := request.(*wire.WantRoots); ok && from == 4 && len(m.Dealings) > 1 && time.Since(deadline) < 7*time.Second {
					bypasses++
				}
				return nil
			}
		})
		s.vote(func(left time.Duration) bool {
			if left < 7*time.Second && !admitted {
				admitted = true
				b := s.pack(2, newSubmission(1, 'a'))
				s.offer(&wire.Batch{Hash: b.Hash, Body: b.Body}, 2, 4)
				s.Apply(b.roster(), 2)
				s.Apply(b.passAll(), five...)
			}
			return s.logContributions(left)
		})
		s.Do(func() {
			if bypasses != 1 {
				s.T.Errorf("it made %d requests at once", bypasses)
			}
		})
	})
}

// A claim of zero has a body that does not come.
func TestWhichBodiesAreBypassed(t *testing.T) {
	for name, c := range map[string]struct {
		clients, want int
		claim         byte
		change        func(*testServer)
	}{
		"each once":         {20, 20, 0, nil},
		"a lying entry's":   {150, 128, 0, nil},
		"one that has come": {1, 0, 'a', func(s *testServer) { s.censored = true }},
		"a batch not saved": {1, 0, 0, func(s *testServer) { s.DiskFull.Store(true) }},
		"a false claim":     {2, 1, 0, nil},
	} {
		withServer(t, name, func(s *testServer) {
			var subs []*submission.Submission
			for client := range uint32(c.clients) {
				s.Apply(s.Enrolment(client+1), 2)
				subs = append(subs, s.seal(newSubmission(client+1, c.claim)))
			}
			if c.change != nil {
				c.change(s)
			}
			if name == "a false claim" {
				subs[0].Packets[0][0]++
			}
			s.log(s.post(pack(2, subs...)).passAll(), 2, 3, 4, 5)
			s.vote(silence(0, 0))
			s.Do(func() {
				all, last := 0, time.Time{}
				for _, at := range slices.SortedFunc(maps.Keys(s.bypassed), time.Time.Compare) {
					if s.bypassed[at] > 16 || at.Sub(last) < time.Second/2 {
						s.T.Errorf("it asked for %d, %v after the last request", s.bypassed[at], at.Sub(last))
					}
					all, last = all+s.bypassed[at], at
				}
				if all != c.want {
					s.T.Errorf("it asked for %d", all)
				}
			})
		})
	}
}
