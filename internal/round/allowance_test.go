package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// withHeadroom gives the entry room for two dealings that are not admitted.
func withHeadroom(t *testing.T, name string, test func(*testServer)) {
	withServerAfter(t, name, func(s *testServer) { s.publishOpening(); s.Ledger.SetHeadroom(3) }, test)
}

func TestAnEntryTakesNoMoreThanTheLedgerAllows(t *testing.T) {
	withHeadroom(t, "", func(s *testServer) {
		s.enrol(3)
		s.enrol(4)
		upload := func(client uint32) wire.Reply {
			return lastReply(s.upload(client, s.uploadOf(newSubmission(client, 'a'))))
		}
		got := []wire.Reply{upload(1), upload(2), upload(3)}
		s.admit(newSubmission(4, 'a'))
		if got = append(got, upload(3)); !slices.Equal(got, []wire.Reply{wire.Send, wire.Send, wire.Stalled, wire.Send}) {
			s.T.Errorf("the replies are %v", got)
		}
	})
}

// The allowance grows again a moment later, but a client may have been turned away, or a roster refused.
func TestTrapAnEntryThatWasHeldBackDoesNotVouch(t *testing.T) {
	for name, c := range map[string]struct {
		left      time.Duration
		junk      int
		forgotten bool // it was taken before a restart
		want      ledger.Statement
	}{
		"nearly":             {fed.Period / 2, 1, false, closeVote},
		"while clients send": {fed.Period / 2, 2, false, stallVote},
		"at the end":         {fed.Period / 8, 2, false, stallVote},
		"unseen":             {fed.Period / 8, 2, true, stallVote},
	} {
		withHeadroom(t, name, func(s *testServer) {
			junk := []testSubmission{newSubmission(1, 'a'), newSubmission(2, 'a')}[:c.junk]
			got, _ := s.vote(func(left time.Duration) bool {
				if left >= c.left || junk == nil {
					return false
				}
				for _, p := range junk {
					if c.forgotten {
						s.log(s.pack(1, p).roster(), 1)
					} else {
						s.round.Queue(s.seal(p))
					}
				}
				junk = nil
				s.admit(newSubmission(1, 'b'), newSubmission(2, 'b'))
				return false
			})
			if early := slices.Contains(s.declined, number); got != c.want || early != (name == "while clients send") {
				s.T.Errorf("it voted %#v, and has not vouched for rounds %v", got, s.declined)
			}
		})
	}
}
