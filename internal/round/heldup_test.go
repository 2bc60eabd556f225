package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
)

// A queue is what the fronts report of a round, while the log runs well and the server has long been healthy.
type queue struct {
	members, each int           // so many come out early, each so many times
	turn          time.Duration // for which each uses the port
	age           time.Duration // they are that much earlier still
	last          time.Duration // before the deadline, members 1 and 2 come out again. Only they are enrolled
}

// A port that takes slowTurn serves 5,000 callers in a period. One at its full rate takes quickTurn.
const slowTurn, quickTurn = 6 * time.Millisecond, time.Second / 2000

func (q queue) vote(s *testServer) ledger.Statement {
	s.log(nil)
	for range q.each {
		for i := range q.members {
			s.NoteHeldUp(round.HeldUp{Member: uint32(1 + i), Turn: q.turn})
		}
	}
	s.AgeHeldUp(q.age)
	s.Backdate(3 * fed.Period)
	came := false
	vote, _ := s.vote(func(left time.Duration) bool {
		if s.NoteLateHandshake(); left <= q.last && !came {
			came = true
			s.NoteHeldUp(round.HeldUp{Member: 1, Turn: q.turn}, round.HeldUp{Member: 2, Turn: q.turn})
		}
		return false
	})
	return vote
}

func TestTrapAServerWhoseMembersStillQueueDoesNotVouch(t *testing.T) {
	for name, c := range map[string]struct {
		queue
		want ledger.Statement
	}{
		"they still queue":           {queue{members: 5000, each: 1, turn: slowTurn, last: time.Second}, stallVote},
		"it ended before":            {queue{members: 5000, each: 1, turn: slowTurn, last: -time.Hour, age: fed.Period}, closeVote},
		"most came long ago":         {queue{members: 5000, each: 1, turn: slowTurn, last: time.Second, age: 3 * fed.Period}, closeVote},
		"a port at its full rate":    {queue{members: 16_000, each: 1, turn: quickTurn, last: time.Second}, stallVote},
		"strangers starve the port":  {queue{members: 700, each: 1, turn: time.Minute, last: time.Second}, closeVote},
		"a few come again and again": {queue{members: 1000, each: 10, turn: slowTurn, last: time.Second}, closeVote},
	} {
		withServer(t, name, func(s *testServer) {
			if got := c.vote(s); got != c.want || s.HasHadTrouble() != (got == stallVote) {
				s.T.Errorf("it voted %#v; any queue counts from now on: %v", got, s.HasHadTrouble())
			}
		})
	}
}

// Or else strangers could keep up for ever what members have begun once.
func TestTrapAQueueOfStrangersDoesNotProlongTrouble(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		if got, _ := s.vote(func(time.Duration) bool { s.NoteLateHandshake(); return false }); got != stallVote || s.HasHadTrouble() {
			s.T.Errorf("just after its start it voted %#v; the trouble has begun anew: %v", got, s.HasHadTrouble())
		}
	})
}

func TestTrapALargerCrowdTakesMoreHeldUpMembers(t *testing.T) {
	for _, c := range []struct {
		crowd, heldUp, leftOut int
		want                   bool
	}{
		{100, 12, 12, false}, {100, 13, 4, true},
		{512_000, 64_000, 64_000, false}, {512_000, 512_000, 16_000, false}, {512_000, 64_001, 16_001, true},
	} {
		if round.ShowsQueue(c.crowd, c.heldUp, c.leftOut) != c.want {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestHeldUpMembersWhoAreInTheRoundDoNotAbortIt(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.admit(newSubmission(1, 'a'), newSubmission(2, 'b'))
		if got := (queue{members: 5000, each: 1, turn: slowTurn, last: time.Second}).vote(s); got != closeVote {
			s.T.Errorf("it voted %#v", got)
		}
	})
}

func TestTrapALiarsRosterDoesNotHideWhoWasLeftOut(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.post(s.pack(3, newSubmission(1, 0), newSubmission(2, 0))) // which nobody can pass
		if got := (queue{members: 5000, each: 1, turn: slowTurn, last: time.Second}).vote(s); got != stallVote {
			s.T.Errorf("it voted %#v", got)
		}
	})
}

// The fronts are so slow that only a few members get through in a period.
func TestAQueueThatLetsFewThroughThinsNoRound(t *testing.T) {
	for _, members := range []int{1000, 700} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			if members < 750 {
				knownbug.Mark(t, "unseen-queue")
			}
			withServer(t, "", func(s *testServer) {
				if got := (queue{members: members, each: 1, turn: fed.Period / time.Duration(members), last: time.Second}).vote(s); got != stallVote {
					s.T.Errorf("it voted %#v", got)
				}
			})
		})
	}
}

// The members get themselves held up, by calling all at once or behind strangers, and two of them send no upload.
// Nobody waits behind them. Those who only lose packets on purpose are not even reported.
func TestMembersWhoPretendToBeHeldUpAbortNoRound(t *testing.T) {
	for _, members := range []int{5000, 14_000, 16_000} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			if members > 15_000 { // they really fill the port for a long break
				knownbug.Mark(t, "feigned-queue")
			}
			withServer(t, "", func(s *testServer) {
				if got := (queue{members: members, each: 3, turn: quickTurn, last: time.Second}).vote(s); got != closeVote {
					s.T.Errorf("it voted %#v", got)
				}
			})
		})
	}
}

// As with any other break, a server must be hindered for a quarter of the time to lose all of it.
func TestABriefFloodOfMembersCostsALongRoundUnderAMinute(t *testing.T) {
	usePeriod(t, 24*time.Hour)
	withServer(t, "", func(s *testServer) {
		for i := range 16_000 {
			s.NoteHeldUp(round.HeldUp{Member: uint32(i), Turn: quickTurn})
		}
		for i, want := range []string{"judging", "judging", "serving"} {
			if said := s.lastAble(func(int) {}); said != want {
				s.T.Errorf("after %d s it says %s", 20*(i+1), said)
			}
		}
	})
}
