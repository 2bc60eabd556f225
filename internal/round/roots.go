package round

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file keeps the server's roots in step with its ledger (docs/protocol/round.md, "Roots").

// rootRepairs is what a server knows of the roots that it lacks.
type rootRepairs struct {
	lacking          bool       // a standing dealing is missing, and some peer may have it
	lackedSinceStart bool       // that has been so since caughtUpAt
	caughtUpAt       time.Time  // when the log last caught up
	unrepaired       []standing // some that were still missing when the peers had last given what they have
	unrepairedAt     uint64     // the oldest unpublished round then

	slots   task.Semaphore
	waiting []*rootsWanted // for a slot
	peers   [federation.Size]repairPeer
}

// standing names a standing dealing, and the first round for which its roots are needed.
type standing struct {
	ledger.ClientsDealing
	round uint64
	since uint64 // the oldest unpublished round when a repair first failed to bring it
}

func newRootRepairs() (r rootRepairs) {
	r.slots.Free = repairSlots
	for i := range r.peers {
		r.peers[i] = repairPeer{budget: rate.NewLimiter(serveRate, serveRate), serving: task.Semaphore{Free: 1}}
	}
	return r
}

// loadRoots reads the roots from disk.
func (h *Host) loadRoots(ctx context.Context) error {
	floor := h.firstUnpublished()
	return h.tryUnlocked(func() error {
		h.Roots.StepTo(floor) // first, or a peer could get a published round's
		return h.Roots.Load(ctx)
	})
}

// keepRoots steps, prunes and repairs the roots until ctx ends. Neither a failing disk nor a slow
// peer holds up the stepping.
func (h *Host) keepRoots(ctx context.Context) {
	var tasks task.Group
	var stepped task.Signal
	h.Start(&tasks, func() { h.repairStanding(ctx) })
	h.Start(&tasks, func() {
		h.Until(ctx, &stepped, func() bool { return h.tryUnlocked(func() error { return h.Roots.ReplaceOld(ctx) }) != nil })
	})
	var done uint64
	h.Until(ctx, &h.hostChanged, func() bool {
		if floor := h.firstUnpublished(); floor > done {
			done = floor
			h.Unlocked(func() {
				for some := range h.Roots.Parts() { // a block waits while the ledger is read
					h.Log.View(func(l *ledger.Ledger) {
						if views := l.Rounds(); len(views) > 0 {
							some.Retire(views[len(views)-1].Number, l.Stands)
						}
					})
				}
				h.Roots.StepTo(floor)
			})
			stepped.Broadcast()
			for i := range h.repairs.peers {
				h.repairs.peers[i].budget.SetBurstAt(h.Now(), serveRate+h.Roots.Len())
			}
		}
		return false
	})
	h.Join(&tasks)
}

// repairStanding repairs every standing dealing that the server lacks, used or not: when the log has
// caught up, and at each publication. Otherwise servers that lose their disks in turn would lose a
// silent client's roots.
func (h *Host) repairStanding(ctx context.Context) {
	r := &h.repairs
	var done uint64
	wasCaughtUp := false
	h.Until(ctx, &h.hostChanged, func() bool {
		for pause := HedgeDelay; ctx.Err() == nil; pause = min(2*pause, ProgressTimeout) {
			caughtUp, floor := h.Log.CaughtUp(), h.firstUnpublished()
			if caughtUp && !wasCaughtUp {
				r.lackedSinceStart, r.caughtUpAt = true, h.Now()
			}
			if wasCaughtUp = caughtUp; !caughtUp || floor == done && !r.lacking && !r.lackedSinceStart {
				break
			}
			done = floor
			var missing []standing
			all := r.lackedSinceStart || len(r.unrepaired) > 0
			r.lacking = r.lacking || r.lackedSinceStart
			h.Unlocked(func() { missing = h.missingStanding(floor, all) })
			r.lacking = len(missing) > 0
			left, settled := h.askForAll(ctx, missing)
			if settled || left != nil {
				r.noteUnrepaired(left, floor)
			}
			if r.lacking, r.lackedSinceStart = !settled, r.lackedSinceStart && !settled; r.lacking {
				h.Sleep(ctx, pause)
			}
		}
		return false
	})
}

// missingStanding returns the standing dealings that the server lacks. The newest come first, since their clients are the
// likeliest to be there. Unless all is set, it leaves the dealings of unpublished rounds to their buckets. It does not need the lock.
func (h *Host) missingStanding(floor uint64, all bool) (missing []standing) {
	for after, more := uint32(0), true; more; more = after != 0 {
		var some []ledger.ClientsDealing
		var from uint64
		h.Log.View(func(l *ledger.Ledger) {
			some, after = l.StandingDealings(after)
			from = max(floor, l.NextToClose())
		})
		for _, d := range some {
			if round := max(from, d.First); (d.First < floor || all) && !h.Roots.Has(d.Hash, round) {
				missing = append(missing, standing{ClientsDealing: d, round: round})
			}
		}
	}
	slices.SortFunc(missing, func(a, b standing) int { return cmp.Or(cmp.Compare(b.round, a.round), cmp.Compare(b.First, a.First)) })
	return missing
}

// askForAll is [Host.askForRoots] for any number of standing dealings. Left has the first few thousand
// that were asked for in vain, even if the rest is not settled: asking for millions can take longer than their round lasts.
func (h *Host) askForAll(ctx context.Context, missing []standing) (left []standing, settled bool) {
	settled = true
	var workers task.Group
	for range min(standingSlots, len(missing)) {
		h.Start(&workers, func() {
			for len(missing) > 0 {
				round, some := missing[0].round, missing[:min(len(missing), wire.MaxRepaired)]
				hashes := make([][32]byte, 0, len(some))
				for len(hashes) < len(some) && some[len(hashes)].round == round {
					hashes = append(hashes, some[len(hashes)].Hash)
				}
				some, missing = missing[:len(hashes)], missing[len(hashes):]
				if !h.askForRoots(ctx, round, hashes) {
					settled = false
					continue
				}
				h.Unlocked(func() { some = slices.DeleteFunc(some, func(d standing) bool { return h.Roots.Has(d.Hash, round) }) })
				left = append(left, some[:min(len(some), wire.MaxRepaired-len(left))]...)
			}
		})
	}
	h.Join(&workers)
	return left, settled
}

func (r *rootRepairs) noteUnrepaired(missing []standing, floor uint64) {
	since := map[[32]byte]uint64{}
	for _, d := range r.unrepaired {
		since[d.Hash] = d.since
	}
	for i, d := range missing {
		missing[i].since = cmp.Or(since[d.Hash], floor)
	}
	r.unrepaired, r.unrepairedAt = missing, floor
}

// rootless reports whether a dealing that the peers could not repair stands for the round, so that its client is
// turned away, and whether that seems to be for good. One round's repair may fail because an honest holder is slow.
func (r *Round) rootless() (rootless, forGood bool) {
	r.Log.View(func(l *ledger.Ledger) {
		for _, lost := range r.repairs.unrepaired {
			if d, _ := l.StandingDealing(lost.Client, r.Number); d.Hash == lost.Hash && !r.Roots.Has(d.Hash, r.Number) {
				rootless, forGood = true, forGood || lost.since < r.repairs.unrepairedAt
			}
		}
	})
	return rootless, forGood
}
