package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestASlowWriteIsNotASleep(t *testing.T) {
	for write, slept := range map[time.Duration]bool{period / 2: false, 3 * period: true} {
		s, woke := start(), false
		s.woke = func() { woke = true }
		s.clock.stepAgain()
		s.time = Time{Monotonic: s.time.Monotonic.Add(write), Wall: s.time.Wall.Add(write)}
		s.StepEnded(s.time.Monotonic)
		if s.step(Event{}); woke != slept {
			t.Errorf("after a write of %v, it woke: %v", write, woke)
		}
	}
}

// startLong returns a session with rounds of an hour, and their first two terms.
func startLong() *testSession {
	fed, now := federationtest.New(federationtest.Options{Period: time.Hour, Tables: federation.Factored}), time.Unix(1_800_000_000, 0)
	s := &testSession{fed: fed.Federation, log: recordtest.New(fed), time: Time{Monotonic: now, Wall: now}}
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

func TestAClockThatIsSetBackDuringASleepDoesNotPutOffTheNextVisit(t *testing.T) {
	const sleep = 50 * time.Minute
	for name, systemSays := range map[string]time.Duration{"as on Linux": sleep, "as in a browser": 0} {
		t.Run(name, func(t *testing.T) {
			if systemSays == 0 {
				knownbug.Mark(t, "set-back-asleep")
			}
			for _, back := range []time.Duration{0, 20 * time.Minute, sleep, 24 * time.Hour} {
				s := startLong()
				s.visitor.returnAt = s.time.Wall.Add(time.Hour)
				s.step(Event{})
				s.time.Wall, s.time.Slept = s.time.Wall.Add(sleep-back), systemSays
				if s.advance(time.Hour - sleep - time.Minute); !s.wasAway {
					t.Errorf("set back by %v, it came early", back)
				}
				if s.advance(2 * time.Minute); s.wasAway {
					t.Errorf("set back by %v, it is still away", back)
				}
			}
		})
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
