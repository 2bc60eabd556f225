package round_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

// The log drops a statement that the ledger refuses. A liar's roster names a number that nobody has, and
// a member takes that number a moment later. A quota that refills would do as well.
func TestTrapARosterThatTheLogDroppedDoesNotHoldARoundOpen(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.latency = time.Second // server 2 replies after 1.2 s, and the last after 1.7 s
		s.offerUnlogged(2, ledger.Sign(fed.Federation, fed.Key(2), s.pack(2, newSubmission(3, 'a')).roster()))
		time.AfterFunc(time.Until(s.round.Terms.Deadline)+1500*time.Millisecond, func() {
			if len(submitted[ledger.Roster](s)) != 1 {
				s.T.Error("it has not submitted the roster yet")
			}
			s.Do(func() { s.Submitted = nil })
			s.Apply(s.Enrolment(3), 2)
		})
		got, late := s.vote(func(time.Duration) bool {
			for _, roster := range submitted[ledger.Roster](s) {
				s.Apply(roster, 2)
			}
			return false
		})
		if got != closeVote || late > fed.Period/2 {
			s.T.Errorf("it voted %#v, %v after the deadline", got, late)
		}
	})
}

// A server that has used up its quota of answers passes nothing more, so two liars would choose the crowd.
func TestTrapDrippedBodiesDoNotUseUpAServersAnswers(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		parts := []testSubmission{newSubmission(1, 'a'), newSubmission(2, 'a')}
		for client := uint32(3); client <= 8; client++ {
			s.enrol(client)
			parts = append(parts, newSubmission(client, 'a'))
		}
		s.bodyTime.Store(int64(1200 * time.Millisecond))
		b := s.post(s.pack(2, parts...))
		s.sleep(12 * time.Second)
		if s.wantPasses(b, 0, 1, 2, 3, 4, 5, 6, 7); len(submitted[ledger.Answers](s)) != 2 {
			s.T.Errorf("it has answered one roster %d times", len(submitted[ledger.Answers](s)))
		}
	})
}
