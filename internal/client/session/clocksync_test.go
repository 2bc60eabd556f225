package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// recordFromAhead gives the session a record that closed so far ahead of the machine's clock. Each server
// that is then dialled says that its own clock is ahead by servers. It reports whether the record caused a poll.
func (s *testSession) recordFromAhead(closed, servers time.Duration) (polled bool) {
	s.advance(period / 2)
	r := s.log.Record()
	r.Closed, r.Next.Deadline = s.time.Wall.Add(closed), s.time.Wall.Add(closed+2*period)
	s.fromFirst(update.NewSource(s.fed, s.log.Add(r), true).Message(nil, wire.Posts))
	polled = s.clockSync.doubtedAt.Equal(s.clock.now)
	s.greetAll(servers)
	return polled
}

// greetAll sends a first Status on each link that lacks one, by a clock that is so far ahead.
func (s *testSession) greetAll(ahead time.Duration) {
	for _, p := range slices.Clone(s.servers.peers) {
		if p.link != nil && !p.link.hasStatus() {
			now := uint64(s.time.Wall.Add(ahead).UnixMilli())
			s.step(Event{Link: p.link, Message: &wire.Status{Standing: federation.Enrolled, Now: now}})
		}
	}
}

func TestAClientFollowsEachStepOfTheServersClocks(t *testing.T) {
	s := start()
	for _, ahead := range []time.Duration{5 * time.Second, 10 * time.Second, 15 * time.Second} {
		if s.recordFromAhead(ahead, ahead); s.clock.offset != ahead {
			t.Fatalf("the servers are %v ahead, and the client corrects by %v", ahead, s.clock.offset)
		}
	}
}

// Only the log's time is ahead, so the crowd must not dial all seven after each record.
func TestAPollThatCorrectsNothingIsNotRepeated(t *testing.T) {
	s := start()
	s.recordFromAhead(5*time.Second, 5*time.Second)
	if !s.recordFromAhead(10*time.Second, 5*time.Second) || s.recordFromAhead(10*time.Second, 5*time.Second) {
		t.Error("it did not poll exactly once")
	}
}

// The poll that a lying entry causes must not leave its clients deaf to a step.
func TestAFalseDisputeDoesNotHideAStepOfTheServersClocks(t *testing.T) {
	s := start()
	s.clockSync.addSample(s.servers.entry, &wire.Status{Now: uint64(s.time.Wall.Add(time.Minute).UnixMilli())})
	s.greetAll(0)
	if s.recordFromAhead(5*time.Second, 5*time.Second); s.clock.offset != 5*time.Second {
		t.Errorf("the client corrects by %v", s.clock.offset)
	}
}
