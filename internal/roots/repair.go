package roots

import (
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Missing returns those of some dealings for which [Store.Has] is false.
func (s *Store) Missing(dealings [][32]byte, round uint64) (missing [][32]byte) {
	for _, dealing := range dealings {
		if !s.Has(dealing, round) {
			missing = append(missing, dealing)
		}
	}
	return missing
}

// Shared returns what this server (from) may send to another (to) that repairs some dealings. Those
// begin at a place in its request. It gives nothing of a published round.
func (s *Store) Shared(federation [32]byte, m *wire.WantRoots, first, from, to int) []wire.DealtRoots {
	some := m.Dealings[first:min(first+wire.RootsPerReply, len(m.Dealings))]
	kept, reply := make([]submission.Kept, 0, len(some)), make([]wire.DealtRoots, 0, len(some))
	var e entry
	for i, hash := range some {
		if s.lookup(hash, m.Round, &e) {
			e.stepTo(m.Round)
			kept, reply = append(kept, e.Kept), append(reply, wire.DealtRoots{Place: uint16(first + i)})
		}
	}
	shared := submission.Share(federation, kept, m.Round, from, to)
	for i := range shared {
		reply[i].Shared = shared[i]
	}
	clear(kept)
	clear(shared)
	return reply
}

// A Collector gathers a server's roots from its peers' replies to one request. It takes roots only if
// they lead to the very dealing that was asked for. So three honest holders are enough, whatever the others send.
type Collector struct {
	request *wire.WantRoots
	wanted  []submission.RootCollector
	next    [submission.Servers]int // the first place that each peer may still name
}

// NewCollector returns a collector for that server's request.
func NewCollector(federation [32]byte, self int, request *wire.WantRoots) *Collector {
	c := &Collector{request: request, wanted: make([]submission.RootCollector, len(request.Dealings))}
	for place, hash := range request.Dealings {
		c.wanted[place] = submission.RootCollector{Federation: federation, Hash: hash, Round: request.Round, Self: self}
	}
	return c
}

// Add takes in a peer's reply, and keeps it. It returns the dealings that have just become complete,
// and the peers that it has just found to have lied.
func (c *Collector) Add(from int, reply []wire.DealtRoots) (complete []*Dealt, liars []int) {
	for i := range reply {
		place := int(reply[i].Place)
		if place < c.next[from-1] || place >= len(c.wanted) {
			liars = append(liars, from)
			continue
		}
		c.next[from-1] = place + 1
		kept, found := c.wanted[place].Add(from, &reply[i].Shared)
		if liars = append(liars, found...); kept != nil {
			complete = append(complete, &Dealt{c.request.Dealings[place], c.request.Round, *kept})
			clear(kept.Roots[:])
		}
	}
	return complete, liars
}
