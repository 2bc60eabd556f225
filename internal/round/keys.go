package round

import (
	"context"
	"slices"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/record"
)

// A Keyring has a server's sealing keys on disk. Its methods are called without the lock. A method
// that fails tries again until ctx ends.
type Keyring interface {
	// Public returns the key with that serial number, and first generates that key if there is none.
	Public(ctx context.Context, serial uint64) ([]byte, error)
	// Erase destroys the keys with a serial number below newest, except those in use.
	Erase(ctx context.Context, newest uint64, inUse [][]byte) error
}

// keyEpoch returns a round's key epoch. Keys are replaced once an epoch.
func (h *Host) keyEpoch(round uint64) uint64 { return round / ledger.KeyRounds(h.Federation) }

// RotateKeys keeps a usable, young sealing key in the log, and erases each old key as soon as no
// unpublished round names it. It returns when ctx ends. See "Sealing keys" in docs/protocol/round.md.
func (mgr *Manager) RotateKeys(ctx context.Context, keys Keyring) {
	mgr.h.Locked(func() { mgr.h.rotateKeys(ctx, keys) })
}

func (h *Host) rotateKeys(ctx context.Context, keys Keyring) {
	// A key is submitted at most once a round, which is when the ledger's quota renews.
	type attempt struct{ serial, round uint64 }
	var submitted attempt
	h.Until(ctx, &h.hostChanged, func() bool {
		if !h.Log.CaughtUp() {
			return false
		}
		k := h.ownKeys()
		next := attempt{k.serial + 1, k.round}
		if lost := h.Secret(k.newest) == nil; (k.expired || lost) && submitted != next {
			h.lostKey = h.lostKey || lost && k.serial > 0
			var key []byte
			h.Unlocked(func() { key, _ = keys.Public(ctx, next.serial) })
			if key != nil {
				h.Submit(ledger.SealingKey{Serial: next.serial, Key: key})
				submitted = next
			}
		}
		h.Unlocked(func() { keys.Erase(ctx, k.serial, k.inUse) })
		return false
	})
}

// ownKeys is what the ledger says of this server's sealing keys.
type ownKeys struct {
	newest  []byte
	serial  uint64   // of the newest key
	expired bool     // the newest key is from an earlier epoch
	inUse   [][]byte // in the terms of rounds that are not yet published here
	round   uint64   // the newest round that has terms
}

func (h *Host) ownKeys() (k ownKeys) {
	var since uint64
	var views []ledger.View
	h.Log.View(func(l *ledger.Ledger) {
		k.newest, k.serial, since = l.SealingKey(h.Self)
		views = l.Rounds()
	})
	for _, view := range views {
		if view.Number >= h.Archive.NextRound() {
			k.inUse = append(k.inUse, view.Terms.SealingKeys[h.Self-1])
		}
		k.round = view.Number
	}
	if m := h.newKeys.Load()[h.Self-1]; m != nil && m.Round >= h.Archive.NextRound() {
		k.inUse = append(k.inUse, m.Key[:])
	}
	// The round before the newest is the oldest that is not final.
	k.expired = k.round > 0 && h.keyEpoch(k.round-1) > h.keyEpoch(since)
	return k
}

// canUnseal reports whether this server has a key to which clients seal in a round.
func (h *Host) canUnseal(round uint64, terms record.Terms) bool {
	return slices.ContainsFunc(h.announcedKeys(round, terms), func(key []byte) bool { return h.Secret(key) != nil })
}

// LacksKey reports whether the server could not open the submissions to an open round, or to the
// next round that gets terms.
func (mgr *Manager) LacksKey() (lacks bool) {
	h := mgr.h
	h.Locked(func() {
		lacks = h.Secret(h.ownKeys().newest) == nil || slices.ContainsFunc(h.ledgerRounds(), func(view ledger.View) bool {
			return view.Closed.IsZero() && !view.InNextEra() && !h.canUnseal(view.Number, view.Terms)
		})
	})
	return lacks
}
