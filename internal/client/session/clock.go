package session

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Time is one reading of the machine's two clocks.
type Time struct {
	Monotonic time.Time // monotonic: it cannot be set, and may stop while the machine sleeps
	Wall      time.Time // the date and time, with no monotonic reading
}

// A clock turns the federation's times into this machine's (docs/protocol.md,
// "The client's clock"). Waits run on the steady clock and need no correcting.
type clock struct {
	wall     time.Time     // the machine's date and time at Session.now
	woke     time.Time     // when the client last found that it had slept, or been frozen
	doubted  time.Time     // when the machine's clock last jumped, or a server disputed it
	offset   time.Duration // the federation's time less the machine's
	surveyAt time.Time     // not before then are all the servers asked the time
	unheard  bool          // too few answered when they last were
}

// A sample bounds a server's time less the machine's. The server read its clock
// between our dialling and its greeting's arrival, so whoever delays packets can
// only widen the bounds, not move them.
type sample struct {
	low, high time.Duration
	taken     time.Time
}

// tick takes in the time. If the machine has slept or its clock has been set, the
// links are probably dead and the offset may be wrong, so it starts afresh.
func (s *Session) tick(t Time) {
	now, wall := t.Monotonic, t.Wall
	jumped := (wall.Sub(s.wall) - now.Sub(s.now)).Abs() > s.longTimeout
	if jumped || now.Sub(s.wake) > s.longTimeout {
		s.woke = now
	}
	s.now, s.wall = now, wall
	if !jumped {
		return
	}
	s.doubted, s.surveyAt, s.askAt = now, now, now.Add(s.longTimeout)
	for _, p := range s.peers {
		if p.link != nil {
			s.hangUp(p.link)
		}
		*p = peer{server: p.server}
	}
}

// local returns when, on the steady clock, the federation's time will be t.
func (s *Session) local(t time.Time) time.Time { return s.now.Add(t.Sub(s.wall.Add(s.offset))) }

// compareClocks takes a sample from a greeting. The clock moves only when three
// servers say that it is wrong in the same direction, and only as far as the
// mildest of them says. So an entry cannot shift one client's moments; it can
// only make it ask the others, now and then.
func (s *Session) compareClocks(l *Link, m *wire.Status) {
	low := time.UnixMilli(int64(m.Now)).Sub(s.wall)
	l.peer.sample = sample{low, max(low, low+s.now.Sub(l.openedAt)), s.now}

	ahead, behind := s.disagreements()
	switch {
	case len(ahead) >= MinAgreeing:
		s.offset = slices.Min(ahead)
	case len(behind) >= MinAgreeing:
		s.offset = slices.Max(behind)
	case len(ahead)+len(behind) > 0 && s.due(s.surveyAt):
		s.survey()
	}
	if answered, agreeing := s.witnesses(); answered >= federation.Quorum || agreeing >= MinAgreeing {
		s.unheard = false
	}
}

func (s *Session) hasFreshSample(p *peer) bool {
	return !p.sample.taken.IsZero() && s.now.Sub(p.sample.taken) < 4*s.longTimeout
}

// disagreements returns the nearer bound of each fresh sample that misses the
// present offset, by the side on which it misses.
func (s *Session) disagreements() (ahead, behind []time.Duration) {
	tolerance := max(s.period/30, 250*time.Millisecond)
	for _, p := range s.peers {
		switch {
		case !s.hasFreshSample(p):
		case p.sample.low > s.offset+tolerance:
			ahead = append(ahead, p.sample.low)
		case p.sample.high < s.offset-tolerance:
			behind = append(behind, p.sample.high)
		}
	}
	return ahead, behind
}

// trustsClock is false while the offset is in doubt: until three servers agree
// with it, and for a prompt at most. A wrong one would move the round's cut-off.
func (s *Session) trustsClock() bool {
	_, agreeing := s.witnesses()
	return agreeing >= MinAgreeing || s.due(s.doubted.Add(s.shortTimeout))
}

// witnesses counts the fresh samples, and those that agree with the present offset.
func (s *Session) witnesses() (answered, agreeing int) {
	answered = s.count(s.hasFreshSample)
	ahead, behind := s.disagreements()
	return answered, answered - len(ahead) - len(behind)
}

// surveyAgain repeats, once a period, a survey that too few answered. A client that has
// an entry greets nobody else, so it would keep a wrong clock, and miss every round.
func (s *Session) surveyAgain() {
	if s.unheard && s.entry != nil && s.due(s.doubted.Add(s.period)) {
		s.survey()
	}
}

// survey greets the servers whose time is not known.
func (s *Session) survey() {
	s.doubted, s.surveyAt, s.unheard = s.now, s.now.Add(4*s.period), true
	for _, p := range s.peers {
		if p.link == nil && !s.hasFreshSample(p) {
			s.connect(p)
		}
	}
}
