package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// wholeSizer sizes whole tables. None is larger than the federation's capacity: a rescue carries any
// demand, and members who could grow the table could push out slow clients.
type wholeSizer struct {
	demand int // in the latest round that was published
}

// next is called once for each final round N, in order, with the capacity of round N+1. It sizes round N+2.
// A table grows at once, and shrinks by a quarter a round. The margin keeps a steady load from growing it.
func (s *wholeSizer) next(fed *federation.Federation, v *record.Verdict, now int) int {
	before := s.demand
	if v.Outcome == record.Published {
		s.demand = min(v.Count, MaxClients)
	}
	switch needed := max(before, s.demand); {
	case v.Outcome == record.Opening:
		return fed.Capacity
	case 5*needed > 6*now:
		return min(needed, fed.Capacity)
	case 2*needed < now:
		return max(3*now/4, fed.QuietCapacity)
	}
	return now
}

func (s *wholeSizer) serialize(c *coder.Coder) {
	coder.Number(c, &s.demand, 4)
	c.Require(0 <= s.demand && s.demand <= MaxClients)
}
