package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestASlowWriteIsNotASleep(t *testing.T) {
	for write, slept := range map[time.Duration]bool{period / 2: false, 3 * period: true} {
		s, woke := start(), false
		s.woke = func() { woke = true }
		s.clock.stepAgain()
		s.time = Time{s.time.Monotonic.Add(write), s.time.Wall.Add(write)}
		s.StepEnded(s.time.Monotonic)
		if s.step(Event{}); woke != slept {
			t.Errorf("after a write of %v, it woke: %v", write, woke)
		}
	}
}

// startLong returns a session with rounds of an hour, and their first two terms.
func startLong() *testSession {
	fed, now := federationtest.New(federationtest.Options{Period: time.Hour, Tables: federation.Factored}), time.Unix(1_800_000_000, 0)
	s := &testSession{fed: fed.Federation, log: recordtest.New(fed), time: Time{now, now}}
	s.Session = New(Config{Federation: fed.Federation, Confirmed: true, Reads: true, Network: s, Queue: s}, s.time)
	s.step(Event{})
	s.sendFirstStatus()
	s.fromFirst(s.publish(time.Hour))
	s.fromFirst(s.publish(time.Hour))
	return s
}

func TestAClockThatIsSetBackDoesNotPutOffTheNextVisit(t *testing.T) {
	s := startLong()
	s.visitor.returnAt = s.time.Wall.Add(time.Hour)
	s.step(Event{})
	s.time.Wall = s.time.Wall.Add(-24 * time.Hour)
	if s.advance(time.Hour - time.Minute); !s.wasAway {
		t.Error("it came back early")
	}
	if s.advance(2 * time.Minute); s.wasAway {
		t.Error("it is still away")
	}
}

func TestAVisitorDoesNotCallARecordOverdueAsItArrives(t *testing.T) {
	s := startLong()
	s.visitor.returnAt = s.time.Wall.Add(90 * time.Minute)
	s.step(Event{})
	s.advance(90 * time.Minute)
	if s.sendFirstStatus(); s.lastStatus.Entry == 0 || s.lastStatus.Stalled {
		t.Errorf("on arriving: %+v", s.lastStatus)
	}
	if s.advance(s.clock.longTimeout); !s.lastStatus.Stalled {
		t.Errorf("with still no record: %+v", s.lastStatus)
	}
}
