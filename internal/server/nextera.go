package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file compares histories with an era that the server has only heard of, before entering it erases
// anything. See "Two histories" in docs/protocol/recovery.md.

// follow ends this era, with the next or with proof of a second history, unless ctx ends first.
func (h *handover) follow(ctx context.Context, next *federation.Federation) {
	forked := fmt.Errorf("%w: five servers have begun era %d from a ledger that does not follow this server's", order.ErrForked, next.Era())
	end := next.Eras()[h.fed.Era()+1].LastSuccession()
	var asking sync.WaitGroup
	defer asking.Wait()
	ask := sync.OnceFunc(func() { asking.Go(func() { h.compareWithEra(ctx, next, forked) }) })
	h.replica.Await(ctx, func() bool {
		var contradicted, frozen bool
		h.replica.View(func(l *ledger.Ledger) { contradicted, frozen = !l.MayEndWith(end), l.Frozen() })
		switch {
		case contradicted:
			h.compareHeads(ctx, next) // so that the others learn of it too
			h.endEra(forked)
		case frozen:
			h.endEra(eraEnded{next})
		default:
			ask()
		}
		return contradicted || frozen
	})
}

// compareWithEra is for a server that has missed the end of its era. Only one with a seat can get the next era's ledger.
func (h *handover) compareWithEra(ctx context.Context, next *federation.Federation, forked error) {
	h.logger.Info("the others have gone on to a later era, and this server is comparing histories with them", "era", next.Era())
	snapshots := eraSnapshots{fed: next, data: h.snapshots.data, links: h.linksIn(next)}
	var first *ledger.Ledger
	var snapshot []byte
	if snapshots.links != nil {
		defer snapshots.links.CloseIdle()
		first, snapshot = snapshots.fetchFromAny(ctx)
	}
	for !h.compareHeads(ctx, next) && first != nil && wait.Sleep(ctx, eraPollInterval) { // no site can hold up a retirement
	}
	if ctx.Err() != nil {
		return
	}
	continues := true
	if first != nil {
		h.replica.View(func(l *ledger.Ledger) { continues = first.Continues(l) })
	}
	if !continues {
		h.endEra(forked)
	} else if first == nil || snapshots.save(ctx, next.Era(), snapshot) == nil {
		h.endEra(eraEnded{next})
	}
}

// compareHeads compares our newest round with that round at each server of a later era that answers in time.
// It reports whether any did.
func (h *handover) compareHeads(ctx context.Context, next *federation.Federation) bool {
	ctx, cancel := context.WithTimeout(ctx, eraPollTimeout)
	defer cancel()
	ours := h.history.newest()
	ask := func(n int) (*wire.Head, error) { // as any reader can
		round, err := bulletin.NewReader(next, next.Server(n).URL).Round(ctx, ours.Round)
		if err != nil {
			return nil, err
		}
		return new(wire.Head(round.Brief(next).Head(next))), nil
	}
	if links := h.linksIn(next); links != nil {
		defer links.CloseIdle()
		ask = func(n int) (*wire.Head, error) { return callOnce[*wire.Head](ctx, links, n, ours, 0) }
	}
	var asking sync.WaitGroup
	var answered atomic.Bool
	for _, n := range h.history.links.Others() {
		asking.Go(func() {
			theirs, err := ask(n)
			if err != nil {
				return
			}
			if answered.Store(true); theirs.Round == ours.Round {
				h.history.hear(theirs)
			}
		})
	}
	asking.Wait()
	return answered.Load()
}
