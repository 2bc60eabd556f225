package round

import (
	"context"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Only an entry has a dealing's packets, or an upload's body. Beside two censors, a server that cannot reach that entry would
// leave the item one pass short. So it gets what it lacks from the others. See "Bypassing an entry" in docs/protocol/round.md.

const (
	// rootsBypasses is how many requests for the roots of one entry's dealings may be under way. Beside a repair it is one.
	rootsBypasses = 8
	// bodiesPerBypass is how many claims are asked for in one request.
	bodiesPerBypass = 16
	// A round asks for leastBodies of each entry's claims, and for one more for each bodiesShare that it has admitted. That bounds
	// what a lying entry can add to the links. One client in 35 gives its three bodies to two censors and that entry.
	leastBodies, bodiesShare = 128, 32
)

// Holders are three peers that have passed a claim, beside its entry.
type Holders [federation.Faulty + 1]int

// A route is a way round an entry. Each has one request at a time, so a holder that lies delays no other route.
type route struct {
	entry   int
	holders Holders
}

// bypasses are one round's requests that go round an entry. Nothing is asked for twice, and none takes a slot for repairs.
// So liars can use up neither the quota of answers, nor what admitted items need.
type bypasses struct {
	r         *Round
	forRoots  [federation.Size]int // how many are under way, by entry
	forBodies map[route]bool
	bodies    [federation.Size]int // how many have been asked for, by entry
}

// areUnderWay reports whether any may yet lead to a pass.
func (s *bypasses) areUnderWay() bool {
	return len(s.forBodies) > 0 || s.forRoots != [federation.Size]int{}
}

// start begins those that are due, as far as there is room. They end with ctx.
func (s *bypasses) start(ctx context.Context) {
	r := s.r
	var overdue [federation.Size][]*batchState
	for _, b := range r.batches.active {
		if b.pending != nil && r.Since(b.loggedAt) >= max(r.Federation.Pace()/8, minPatience) {
			overdue[b.Entry-1] = append(overdue[b.Entry-1], b)
		}
	}
	for _, entry := range r.Others {
		s.startForRoots(ctx, entry, overdue[entry-1])
		if r.layout.Bodies != nil {
			s.startForBodies(ctx, entry, overdue[entry-1])
		}
	}
}

// startForRoots repairs the pending dealings of whole batches, and has those judged again.
func (s *bypasses) startForRoots(ctx context.Context, entry int, overdue []*batchState) {
	r := s.r
	if n := s.forRoots[entry-1]; n == rootsBypasses || n > 0 && r.repairs.slots.Free < repairSlots {
		return
	}
	var dealings [][32]byte
	var in []*batchState // for each of those
	for _, b := range overdue {
		if b.rootsBypassed || len(dealings)+b.Dealings > wire.MaxRepaired || !r.batches.awaitsEntry(b) {
			continue
		}
		b.rootsBypassed = true
		for place, item := range b.Roster.Items {
			if b.pending.Has(place) && !item.Bare() {
				dealings, in = append(dealings, item.Dealing), append(in, b)
			}
		}
	}
	if dealings == nil {
		return
	}
	s.forRoots[entry-1]++
	r.Spawn(func() {
		holders := slices.DeleteFunc(slices.Clone(r.Others), func(peer int) bool { return peer == entry })
		a := &repairAttempt{Host: r.Host, request: &wire.WantRoots{Round: r.Number, Dealings: dealings}}
		a.run(ctx, holders, len(holders))
		for i, dealing := range dealings {
			if r.Roots.Has(dealing, r.Number) && !in[i].fromEntry {
				in[i].fetched = false // a body in which nothing could be checked has been dropped
			}
		}
		s.forRoots[entry-1]--
		r.batches.changed.Broadcast()
	})
}

// A placed item is one of a batch.
type placed struct {
	*batchState
	place int
}

// startForBodies has the table rebuild its part of claims that lack only this server's pass. So each that
// succeeds is admitted, and would have had to be repaired if a liar had passed it.
func (s *bypasses) startForBodies(ctx context.Context, entry int, overdue []*batchState) {
	r := s.r
	var routes []route
	items := map[route][]placed{}
	for _, b := range overdue {
		var short []ledger.ShortItem
		r.Log.View(func(l *ledger.Ledger) { short = l.OnePassShort(r.Number, b.Hash, r.Self) })
		for _, item := range short {
			way, place := route{entry, item.Others}, item.Place
			hasRoom := !s.forBodies[way] && len(items[way]) < bodiesPerBypass && s.bodies[entry-1] < leastBodies+r.admitted/bodiesShare
			if !hasRoom || !b.saved || !b.authentic.Has(place) || b.passed.Has(place) || b.bodyBypassed.Has(place) {
				continue
			}
			if b.bodyBypassed == nil { // its passes wait, and make one answer
				b.passing++
				r.Spawn(func() { r.Wait(ctx, nil, task.Forever); b.passing-- })
			}
			s.bodies[entry-1]++
			if b.bodyBypassed.Add(place); items[way] == nil {
				routes = append(routes, way)
			}
			items[way] = append(items[way], placed{b, place})
		}
	}
	for _, way := range routes {
		var headers []submission.Header
		for _, item := range items[way] {
			headers = append(headers, item.body.Header(item.place))
		}
		s.forBodies[way] = true
		r.Spawn(func() {
			r.layout.Bodies.Bypass(ctx, entry, way.holders, headers, func(i int) { r.answers.add(items[way][i].batchState, items[way][i].place) })
			delete(s.forBodies, way)
		})
	}
}
