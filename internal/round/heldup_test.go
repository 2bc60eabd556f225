package round_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
)

// A queue is what the fronts report of a round, while the log runs well and the server has long been healthy.
type queue struct {
	members, each int           // so many come out early, each so many times
	age           time.Duration // they are that much earlier still
	last          time.Duration // before the deadline, members 1 and 2 come out again. Only they are enrolled
}

func (q queue) vote(s *testServer) ledger.Statement {
	s.log(nil)
	for range q.each {
		for i := range q.members {
			s.NoteHeldUp(uint32(1 + i))
		}
	}
	s.AgeHeldUp(q.age)
	s.Backdate(3 * fed.Period)
	came := false
	vote, _ := s.vote(func(left time.Duration) bool {
		if s.NoteLateHandshake(); left <= q.last && !came {
			came = true
			s.NoteHeldUp(1, 2)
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
		"they still queue":           {queue{members: 5000, each: 1, last: time.Second}, stallVote},
		"it ended before":            {queue{members: 5000, each: 1, last: -time.Hour, age: fed.Period}, closeVote},
		"most came long ago":         {queue{members: 5000, each: 1, last: time.Second, age: 3 * fed.Period}, closeVote},
		"a few come again and again": {queue{members: 1000, each: 10, last: time.Second}, closeVote},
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
		{100, 4096, 4096, false}, {100, 4097, 4, true},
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
		if got := (queue{members: 5000, each: 1, last: time.Second}).vote(s); got != closeVote {
			s.T.Errorf("it voted %#v", got)
		}
	})
}

func TestTrapALiarsRosterDoesNotHideWhoWasLeftOut(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.post(s.pack(3, newSubmission(1, 0), newSubmission(2, 0))) // which nobody can pass
		if got := (queue{members: 5000, each: 1, last: time.Second}).vote(s); got != stallVote {
			s.T.Errorf("it voted %#v", got)
		}
	})
}

// The fronts are so slow that only 1,000 members get through. The server cannot tell them from 1,000 who pretend.
func TestAQueueThatLetsFewThroughThinsNoRound(t *testing.T) {
	knownbug.Mark(t, "unseen-queue")
	withServer(t, "", func(s *testServer) {
		if got := (queue{members: 1000, each: 1, last: time.Second}).vote(s); got != stallVote {
			s.T.Errorf("it voted %#v", got)
		}
	})
}

// The members drop a packet of their own handshakes, and two of them send no upload. Nobody waits behind them.
// The fronts report just what they would of a real queue.
func TestMembersWhoPretendToBeHeldUpAbortNoRound(t *testing.T) {
	knownbug.Mark(t, "feigned-queue")
	withServer(t, "", func(s *testServer) {
		if got := (queue{members: 5000, each: 1, last: time.Second}).vote(s); got != closeVote {
			s.T.Errorf("it voted %#v", got)
		}
	})
}
