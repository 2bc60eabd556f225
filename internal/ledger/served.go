package ledger

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// No server need last through a long round, so none can vouch for all of it. The ledger adds up the time in
// which clients were served instead. See "Served time" in docs/long-rounds.md.

const (
	// AbleInterval is how often a server says [Able].
	AbleInterval = federation.MaxPace / 12
	// ableFor is how long that counts. It outlasts the pauses that two liars can cause in the log.
	ableFor = federation.MaxPace / 2
	// ableGap is the least time between two of them.
	ableGap = time.Second

	// These two are in served time. A server that is down when an item comes is absent by the time that it lapses.
	absentAfter = federation.MaxPace
	// LapseAfter is for how long an item can be pending.
	LapseAfter = 2 * federation.MaxPace
)

// Able says that the server has been judging items in time.
type Able struct {
	At      time.Time // the log's time, which is never set back, so that no statement counts twice
	Serving bool      // it has been taking uploads too
}

// A presence is what the ledger remembers of a server's last [Able].
type presence struct {
	at, servingAt int64         // in Unix milliseconds
	served        time.Duration // the ledger's, then
}

// servedState is the ledger's part in long rounds.
type servedState struct {
	served    time.Duration // in this era
	presences [federation.Size]presence
}

func (s *servedState) serialize(c *coder.Coder) {
	coder.Number(c, &s.served, 8)
	for i := range s.presences {
		coder.Number(c, &s.presences[i].at, 8)
		coder.Number(c, &s.presences[i].servingAt, 8)
		coder.Number(c, &s.presences[i].served, 8)
	}
}

func (Able) kind() uint8 { return 17 }

func (e Able) serialize(c *coder.Coder) Statement {
	c.Time(&e.At)
	c.Bool(&e.Serving)
	return e
}

func (e Able) check(l *Ledger, from int) error {
	age, last := l.voteTime().Sub(e.At), time.UnixMilli(l.presences[from-1].at)
	return effectIf(l.fed.Long() && age >= 0 && age < ableFor && e.At.Sub(last) >= ableGap)
}

func (e Able) apply(l *Ledger, from int) {
	p := &l.presences[from-1]
	if p.at, p.served = e.At.UnixMilli(), l.served; e.Serving {
		p.servingAt = p.at
	}
}

// Able returns the statement of a server that is able now.
func (l *Ledger) Able(serving bool) Able { return Able{l.voteTime().UTC(), serving} }

// passTime moves the ledger's time forward.
func (l *Ledger) passTime(to time.Time) {
	from := l.now
	if l.now = to; !l.fed.Long() {
		return
	}
	if !from.Truncate(federation.MaxPace).Equal(to.Truncate(federation.MaxPace)) {
		l.renewQuotas()
	}
	var times []int64
	for _, p := range l.presences {
		times = append(times, p.servingAt)
	}
	slices.Sort(times)
	fiveServeUntil := time.UnixMilli(times[federation.Faulty] - l.VoteLead()).Add(ableFor)
	served := max(min(to.Sub(from), fiveServeUntil.Sub(from)), 0)
	if len(l.rounds) > 0 {
		l.served += served
	}
	for _, r := range l.rounds[l.numClosed:] {
		if end := r.terms.Deadline; end.After(from) {
			r.served += max(min(served, end.Sub(from))-max(l.beginning(r).Sub(from), 0), 0)
		}
	}
}

// beginning returns when a round begins to fill.
func (l *Ledger) beginning(r *round) time.Time { return r.terms.Deadline.Add(-l.fed.Period) }

// isUnderserved reports whether so much of a long round was lost that its crowd may be thin.
func (l *Ledger) isUnderserved(r *round) bool {
	return l.fed.Long() && l.fed.Period-r.served > max(federation.MaxPace/2, l.fed.Period/16)
}

// lapseItems ends the wait of each item that has been pending for long enough. It is admitted if it is owed, as at
// a close. Otherwise it becomes void: those who passed it may be rebuilt, and they repair only admitted roots.
func (l *Ledger) lapseItems(r *round) {
	var absent serverSet // at most two, since five were able when time was last served
	for i, p := range l.presences {
		if l.served-p.served >= absentAfter {
			absent |= setOf(i + 1)
		}
	}
	for ; r.lapsed < len(r.tallies) && l.served-r.tallies[r.lapsed].servedBefore >= LapseAfter; r.lapsed++ {
		t := r.tallies[r.lapsed]
		for place := range t.passes {
			if l.isOwed(r, t, place, absent) {
				l.admit(r, t, place)
			} else if t.passes[place] != admittedItem {
				t.passes[place] = voidItem
			}
		}
	}
}

// firstPending returns [View.FirstPending]. It reads only the rosters that have yet to lapse.
func (l *Ledger) firstPending(r *round) int {
	for i, t := range r.tallies[r.lapsed:] {
		for place := range t.passes {
			if l.isPending(r, t, place) {
				return r.lapsed + i
			}
		}
	}
	return len(r.tallies)
}
