package whole

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// See "Repair" in docs/whole-tables.md.

const (
	// fragmentsToRebuild is how many servers' fragments give any other server's. That many honest
	// servers hold each admitted claim's.
	fragmentsToRebuild = 3
	// maxRepairs is how many repairs and fetches of sums may be under way at once, over all rounds.
	maxRepairs = 20
)

// repair makes one attempt to rebuild the fragments of admitted claims. It leaves out those that are not
// worthwhile once their turn has come.
func (w *wholeTable) repair(ctx context.Context, claims []*claim, worthwhile func(*claim) bool) {
	needless := func(c *claim) bool { return w.has(c) || !worthwhile(c) }
	var requests task.Group
	for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(claims), needless), wire.MaxFragments) {
		if w.r.Acquire(ctx, &w.repairSlots) {
			w.r.Start(&requests, func() {
				defer w.repairSlots.Release()
				w.rebuild(ctx, slices.DeleteFunc(chunk, needless))
			})
		}
	}
	w.r.Join(&requests)
}

// rebuild makes this server's fragments of a few claims from those of any three peers.
func (w *wholeTable) rebuild(ctx context.Context, claims []*claim) {
	collected := map[*claim]map[int]field.Vector{} // by peer
	for _, c := range claims {
		collected[c] = map[int]field.Vector{}
	}
	w.r.Hedge(ctx, round.HedgedRequest{
		Peers: w.peersToAsk(), Initial: fragmentsToRebuild, Grace: round.ProgressTimeout,
		Done: func() bool { return len(w.missing(claims)) == 0 },
		Request: func(ctx context.Context, from int, progress func()) bool {
			asked, helped := w.missing(claims), 0
			err := w.borrow(ctx, from, asked, func(c *claim, fragment field.Vector) {
				helped++
				if collected[c][from] = fragment; len(collected[c]) == fragmentsToRebuild {
					w.keepRebuilt(c, maps.Clone(collected[c]))
					progress()
				}
			})
			w.repairFailures[from-1]++
			if err == nil && helped > 0 { // a trickle is no help
				w.repairFailures[from-1] = 0
			}
			return helped == len(asked)
		},
	})
}

// borrow asks a peer for its own fragments of some claims, and gives take those that the headers name.
func (w *wholeTable) borrow(ctx context.Context, from int, claims []*claim, take func(*claim, field.Vector)) error {
	return w.fetch(ctx, from, true, claims, func(c *claim, fragment []byte) error {
		if !w.isValid(c, from, fragment) {
			return w.r.ReportLie(from, round.LieRepair, w.r.Number)
		}
		take(c, field.Elements(fragment))
		return nil
	})
}

// keepRebuilt stores the fragment that follows from three valid ones. It must not be checked against the
// header, in which a hostile client may have put any hash for it.
func (w *wholeTable) keepRebuilt(c *claim, three map[int]field.Vector) {
	var own field.Vector
	w.r.Unlocked(func() { own = share.Rebuild(three, w.r.Self) })
	w.keep(c, own.Bytes(), true)
	w.noteBusy()
	w.r.Monitor.Count(round.Repaired)
}

// peersToAsk returns the peers in an order that differs from one call to the next. Peers that have
// lately failed to help with a repair come last.
func (w *wholeTable) peersToAsk() []int {
	w.repairs++
	first := w.repairs % len(w.r.Others)
	peers := slices.Concat(w.r.Others[first:], w.r.Others[:first])
	slices.SortStableFunc(peers, func(a, b int) int { return w.repairFailures[a-1] - w.repairFailures[b-1] })
	return peers
}

// lend returns a copy of this server's fragment of an admitted claim, or nil. A rebuilt fragment is lent
// only if its header names it. Otherwise the peer would take this server for a liar.
func (w *wholeTable) lend(id wire.ClaimID) []byte {
	fragment := slices.Clone(w.fragment(id)) // the round may end, and reuse its memory
	if w.fragments[id.Client].rebuilt && !w.isValid(w.admitted[id.Client].claim, w.r.Self, fragment) {
		return nil
	}
	return fragment
}
