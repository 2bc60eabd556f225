package round

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// Only an entry has a dealing's packets. Beside two censors, a server that cannot reach that entry would leave the dealing
// one pass short. So it gets the roots from the others. See "Closing" in docs/protocol/round.md.

// bypassEntries bypasses each entry that still owes one of some batches after a while, unless ctx ends first.
func (s *batches) bypassEntries(ctx context.Context, due []*batchState, after time.Duration) {
	r := s.r
	if r.layout.Bodies != nil {
		return // a pass needs the entry's fragment too
	}
	for _, entry := range r.Others {
		owed := slices.DeleteFunc(slices.Clone(due), func(b *batchState) bool { return b.Entry != entry || !s.awaitsEntry(b) })
		if len(owed) > 0 {
			r.Spawn(func() {
				if r.Sleep(ctx, after) {
					s.bypass(ctx, entry, owed)
				}
			})
		}
	}
}

// bypass repairs the pending dealings in some of an entry's batches, and has those judged again. It makes a single request.
// So liars can use up neither the quota of answers, nor the budgets that admitted dealings need.
func (s *batches) bypass(ctx context.Context, entry int, owed []*batchState) {
	r := s.r
	var dealings [][32]byte
	var in []*batchState // for each of those
	for _, b := range slices.DeleteFunc(owed, func(b *batchState) bool { return !s.awaitsEntry(b) }) {
		for place, item := range b.Roster.Items {
			if b.pending.Has(place) && !item.Bare() && len(dealings) < wire.MaxRepaired {
				dealings, in = append(dealings, item.Dealing), append(in, b)
			}
		}
	}
	holders := slices.DeleteFunc(slices.Clone(r.Others), func(peer int) bool { return peer == entry })
	a := &repairAttempt{Host: r.Host, request: &wire.WantRoots{Round: r.Number, Dealings: dealings}}
	a.run(ctx, holders, len(holders))
	for i, dealing := range dealings {
		if r.Roots.Has(dealing, r.Number) && !in[i].fromEntry {
			in[i].fetched = false // a body in which nothing could be checked has been dropped
		}
	}
	s.changed.Broadcast()
}
