package round_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

// vote runs the log, but for the times at which it is silent, and returns the server's
// vote to close and how long after the deadline that came.
func (s *testServer) vote(silent func(left time.Duration) bool) (vote ledger.Statement, late time.Duration) {
	deadline := s.round.Terms.Deadline
	for vote == nil && time.Since(deadline) < fed.Period {
		s.quiesce()
		if !silent(time.Until(deadline)) {
			s.log(nil)
		}
		s.Do(func() {
			for _, e := range s.Submitted {
				if e == (ledger.Close{Round: number}) || e == (ledger.Stall{Round: number}) {
					vote = e
				}
			}
		})
	}
	return vote, time.Since(deadline)
}

// silence returns a silence of the log, between two times before the deadline.
func silence(from, to time.Duration) func(time.Duration) bool {
	return func(left time.Duration) bool { return to < left && left <= from }
}

func TestAServerVouchesOnlyIfTheLogRanWhileClientsSent(t *testing.T) {
	tenth := fed.Period / 10
	for name, c := range map[string]struct {
		from, to time.Duration
		want     ledger.Statement
	}{
		"no silence":               {0, 0, ledger.Close{Round: number}},
		"what two liars can cause": {6 * tenth, 6*tenth - 4*time.Second, ledger.Close{Round: number}},
		"before clients send":      {12 * tenth, 8 * tenth, ledger.Close{Round: number}},
		"while they send":          {7 * tenth, 4 * tenth, ledger.Stall{Round: number}},
		"past the deadline":        {4 * tenth, -tenth, ledger.Stall{Round: number}},
	} {
		withServer(t, name, func(s *testServer) {
			if got, _ := s.vote(silence(c.from, c.to)); got != c.want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

// The log may run while a record waits for its signatures. Clients then lack the next terms.
func TestAServerVouchesOnlyIfTheTermsWereOutInTime(t *testing.T) {
	for left, want := range map[time.Duration]ledger.Statement{
		fed.Period * 6 / 10: ledger.Close{Round: number},
		fed.Period * 4 / 10: ledger.Stall{Round: number},
	} {
		withServerAfter(t, left.String(), func(*testServer) {}, func(s *testServer) {
			for time.Until(s.round.Terms.Deadline) > left {
				s.log(nil)
			}
			s.publishOpening()
			if got, _ := s.vote(silence(0, 0)); got != want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

// Two liars, who vote Stall at once, need only one more among the first five. So a server
// that has merely restarted must come well after those that wait for a backlog.
func TestTrapAStallComesAfterEveryClose(t *testing.T) {
	var closed, stalled time.Duration
	withServer(t, "backlog", func(s *testServer) {
		s.Do(func() { s.backlog = true })
		_, closed = s.vote(silence(0, 0))
	})
	withServer(t, "break", func(s *testServer) { _, stalled = s.vote(silence(fed.Period, fed.Period/2)) })
	if liarsTurns := 4 * time.Second; closed < fed.Period/6 || stalled < closed+liarsTurns {
		t.Errorf("Close came %v after the deadline, and Stall %v", closed, stalled)
	}
}
