package whole

import (
	"context"
	"slices"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A claim that is not admitted is repaired only if it lacks just this server's pass. That uses nothing that
// the repair of admitted claims needs. See "Bypassing an entry" in docs/protocol/round.md.

// Bypass rebuilds the claims' fragments from those of three peers. A pass promises a fragment that can be
// lent, so the header must name the rebuilt one.
func (w *wholeTable) Bypass(ctx context.Context, entry int, holders round.Holders, headers []submission.Header, pass func(i int)) {
	claims := w.newClaims(headers, entry)
	for w.linkDelay() > 0 || w.yields() || w.repairSlots.Free < maxRepairs/2 {
		if !w.r.Sleep(ctx, round.Tick) {
			return
		}
	}
	wanted := slices.DeleteFunc(slices.Clone(claims), func(c *claim) bool { return !w.needs(c) || w.spoilt[c.item] })
	collected := map[*claim]map[int]field.Vector{} // by peer
	for _, c := range wanted {
		collected[c] = map[int]field.Vector{}
	}
	var requests task.Group
	for i := 0; i < len(holders) && len(wanted) > 0; i++ {
		w.r.Start(&requests, func() {
			w.borrow(ctx, holders[i], wanted, func(c *claim, fragment field.Vector) { collected[c][holders[i]] = fragment })
		})
	}
	w.r.Join(&requests)
	for i, c := range claims {
		if len(collected[c]) == fragmentsToRebuild {
			var own []byte
			if w.r.Unlocked(func() { own = share.Rebuild(collected[c], w.r.Self).Bytes() }); w.isValid(c, w.r.Self, own) {
				w.keep(c, own, false)
				w.r.Monitor.Count(round.Repaired)
			}
		}
		if w.has(c) {
			pass(i)
		}
	}
}

// lendPending returns a copy of this server's fragment of a claim that is not admitted, or nil. A peer needs one only
// from its deadline to the close, and once for each entry that has the claim.
func (w *wholeTable) lendPending(id wire.ClaimID, to int) []byte {
	f, isEarly := w.fragments[id.Client], w.r.Terms.Deadline.Sub(w.r.Clock()) > w.r.Federation.Period/4
	if w.fragment(id) == nil || f.lent[to-1] == wire.MaxUploads || isEarly || !w.r.Closed.IsZero() {
		return nil
	}
	f.lent[to-1]++
	w.fragments[id.Client] = f
	return slices.Clone(f.bytes)
}
