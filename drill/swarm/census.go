package swarm

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/drill/history"
)

// A stay is a time during which a client ran. Its end is zero if the plan did not stop the client.
type stay struct{ from, to time.Time }

// deeds are what a client did in one round.
type deeds uint8

const (
	sent       deeds = 1 << iota // it began to send the last message of an upload that the drill did not cut
	inTime                       // and had done so by the deadline
	droppedOut                   // the drill cut its upload
	receipted                    // it found five receipts right
)

// recordRounds writes down, once the clients have stopped, what each had to do with each round of the run.
func (s *swarm) recordRounds() {
	_, first, _ := s.timeline.Start()
	last, ended := s.timeline.Last()
	var before time.Time // the last round's deadline
	for round := first; ended && round <= last; round++ {
		terms, _ := s.timeline.Terms(context.Background(), round) // known, since the round is out
		if terms.None() {
			continue // the round opens an era, and nobody takes part
		}
		window := stay{terms.Deadline.Add(-s.Workload.Period()), terms.Deadline}
		for _, m := range s.members {
			s.updateUploads(round, func(u *history.Uploads) { m.countIn(u, window) })
			m.recordVisits(round, before, terms.Deadline)
		}
		before = terms.Deadline
	}
	for _, round := range slices.Sorted(maps.Keys(s.uploads)) {
		s.recorder.Measure(history.Measurement{Uploads: s.uploads[round]})
	}
}

// countIn adds the member to a round's figures. It is excused at most once, and not at all if it has its receipts.
func (m *member) countIn(u *history.Uploads, window stay) {
	did := m.uplink.deedsIn(u.Round)
	if did&sent == 0 {
		u.Silent++
	}
	switch {
	case did&receipted != 0:
	case did&droppedOut != 0:
		u.Dropped++
	case !slices.ContainsFunc(m.stays, func(s stay) bool { return !s.from.After(window.from) && (s.to.IsZero() || s.to.After(window.to)) }):
		u.Away++
	default:
		u.Missed = append(u.Missed, m.index)
		if did&inTime == 0 {
			u.Unsent = append(u.Unsent, m.index)
		}
		if sendings := m.uplink.sendingsIn(u.Round); sendings != nil {
			u.InVain[m.index] = sendings
		}
	}
}

// recordVisits records those of the member's visits that ended while a round was filling.
func (m *member) recordVisits(round uint64, from, to time.Time) {
	for _, s := range m.stays {
		if m.swarm.Workload.IsVisitor(m.index) && s.to.After(from) && !s.to.After(to) {
			m.swarm.recorder.Event(history.Event{
				Event: history.Visit, T: history.Seconds(s.from), Until: history.Seconds(s.to), Client: m.client.Load().Status().Number,
				Round: round, Admitted: m.uplink.deedsIn(round)&receipted != 0,
			})
		}
	}
}
