package round_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

// One client's submission is held, and the peers are behind with this server's forwards.
func TestTheCloseWaitsForABacklog(t *testing.T) {
	period := fed.Period
	since := func(pushed, until time.Duration) func(time.Duration) time.Duration { // both are after the deadline
		return func(now time.Duration) time.Duration {
			if now < pushed || now > until {
				return 0
			}
			return now - pushed
		}
	}
	for name, c := range map[string]struct {
		age      func(afterDeadline time.Duration) time.Duration
		admitted bool
		want     ledger.Statement
		from, to time.Duration
	}{
		"it passes":            {since(-period/5, period/2), false, closeVote, period/2 + 2*time.Second, period * 6 / 10},
		"it lasts":             {since(-period/5, 2*period), false, stallVote, period, period * 11 / 10},
		"everyone is in":       {since(-period/5, 2*period), true, closeVote, 0, time.Second},
		"it has passed":        {since(-period/5, -period/8), false, closeVote, 0, time.Second},
		"members trickle":      {func(time.Duration) time.Duration { return time.Second / 2 }, false, closeVote, 0, time.Second},
		"members keep sending": {func(time.Duration) time.Duration { return 2 * time.Second }, false, closeVote, period / 6, period / 3},
	} {
		withServer(t, name, func(s *testServer) {
			p := newSubmission(1, 'a')
			s.HandleForward(2, s.forward(p))
			if c.admitted {
				s.admit(p)
			}
			got, late := s.vote(func(left time.Duration) bool {
				s.UnconfirmedFor.Store(int64(c.age(-left)))
				return false
			})
			if got != c.want || late < c.from || late > c.to {
				s.T.Errorf("it voted %#v, %v after the deadline", got, late)
			}
		})
	}
}

func TestAQueueOfHandshakesCountsOnlySoonAfterTrouble(t *testing.T) {
	for name, c := range map[string]struct {
		wellFor, queueEnds time.Duration // before the round's time, and before its deadline
		want               ledger.Statement
	}{
		"clients are returning": {0, 0, stallVote},
		"they have returned":    {0, fed.Period / 2, closeVote},
		"strangers flood":       {3 * fed.Period, 0, closeVote},
	} {
		withServer(t, name, func(s *testServer) {
			s.log(nil)
			s.Backdate(c.wellFor)
			got, _ := s.vote(func(left time.Duration) bool {
				if left > c.queueEnds {
					s.NoteLateHandshake()
				}
				return false
			})
			if got != c.want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}
