package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// wholeSizer sizes whole tables. Demand that the largest table cannot carry lowers the chance.
type wholeSizer struct {
	demand int // in the latest round that had a count
}

// next is called once for each final round N, in order, with its terms (own) and those of round N+1
// (newest). It sizes round N+2.
func (s *wholeSizer) next(fed *federation.Federation, v *record.Verdict, own, newest record.Terms) (capacity int, chance uint32) {
	before := s.demand
	if v.Outcome == record.Published || v.Outcome == record.Overfull {
		s.demand = estimateDemand(v, own.Chance)
	}
	wanted := max(before, s.demand)
	// Every table decodes 1.4 times its capacity. A lone burst within that is
	// over before new terms could apply, and is not worth everyone's bytes.
	if c := newest.Capacity; 5*wanted <= 7*c && !overflows(min(before, s.demand), c) && v.Unrecovered == 0 {
		wanted = min(wanted, c)
	}

	capacity, chance = fed.Capacity, record.Certain
	if v.Outcome != record.Opening {
		capacity = nextCapacity(fed, newest.Capacity, wanted+min(v.Unrecovered, MaxClients))
	}
	if overflows(wanted, capacity) {
		chance = uint32(max(1, int64(capacity)*record.Certain/int64(wanted)))
	}
	return capacity, chance
}

// estimateDemand estimates how many clients had a post, from how many sent one.
//
// The estimate is at most the participants. Without that bound, spammers who ignore
// the chance would be scaled up round after round, until the chance was nil and
// only they could post.
func estimateDemand(v *record.Verdict, chance uint32) int {
	return int(min(int64(v.Count)*record.Certain/int64(max(chance, 1)), int64(v.Participants), MaxClients))
}

// overflows reports whether posts exceed 1.2 times capacity. The margin keeps
// a steady load at capacity from growing the table.
func overflows(posts, capacity int) bool { return 5*posts > 6*capacity }

// nextCapacity grows at once and shrinks by a quarter a round. Above the
// federation's own capacity the table follows the need down: every client pays for
// the table in every round, and one burst must not leave the table large for good.
func nextCapacity(fed *federation.Federation, now, needed int) int {
	switch {
	case overflows(needed, now):
		return min(needed, fed.Ceiling)
	case 2*needed < now:
		return max(3*now/4, fed.QuietCapacity)
	case needed < now && now > fed.Capacity:
		return max(3*now/4, needed, fed.Capacity)
	}
	return now
}

func (s *wholeSizer) serialize(c *coder.Coder) {
	coder.Number(c, &s.demand, 4)
	c.Require(0 <= s.demand && s.demand <= MaxClients)
}
