package round

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A server that is rebuilt in a long round cannot wait for terms that name its new sealing key. It
// signs that key, and every server passes it on to clients. See "New keys" in docs/long-rounds.md.

// replaceKey puts a new key in the feed, if clients may be sealing to one that the server lacks.
func (r *Round) replaceKey() {
	defer func() { r.keyIsSettled = true }()
	if !r.Federation.Long() || r.Until(r.Open, &r.hostChanged, r.Log.CaughtUp) != nil || !r.mayLackClientsKey() {
		return
	}
	r.Until(r.Open, &r.hostChanged, func() bool { return r.Secret(r.ownKeys().newest) != nil })
	if r.Open.Err() != nil {
		return
	}
	k := r.ownKeys()
	m := &wire.NewKey{Round: r.Number, Serial: k.serial}
	copy(m.Key[:], k.newest)
	m.Sign(r.Federation, r.Key.Identity)
	if r.lostKey { // and not merely restarted since
		r.replacedKeyAt = r.Now()
	}
	r.hearNewKey(r.Self, m)
	r.appendToFeed(m)
}

// mayLackClientsKey reports whether the server lacks the key in the round's terms, or any later one.
// It may have signed that, and no restored disk would say so.
func (r *Round) mayLackClientsKey() bool {
	named := r.Terms.SealingKeys[r.Self-1]
	return r.Secret(named) == nil || r.Secret(r.ownKeys().newest) == nil || r.KeyGapAfter != nil && r.KeyGapAfter(named)
}

func (r *Round) hearNewKey(from int, m *wire.NewKey) error {
	keys := *r.newKeys.Load()
	if !r.Federation.Long() || m.Round != r.Number || !keys.Add(r.Federation, from, m) {
		return r.ReportLie(from, LieRequest, r.Number)
	}
	r.newKeys.Store(&keys)
	return nil
}

// owesNewKey reports whether [Host.hasJustReplacedKey] is about to hold.
func (r *Round) owesNewKey() bool {
	return r.Federation.Long() && r.lostKey && r.replacedKeyAt.IsZero() && !r.keyIsSettled
}

// hasJustReplacedKey reports whether the server still counts as faulty. Items that were sealed to its lost key may
// be pending, and are owed only if it is absent. This goes by the clock: beside two servers that are down, no time
// is served until this one says Able. [Round.oldPassMayCount] is what holds back the next rebuild.
func (h *Host) hasJustReplacedKey() bool {
	return !h.replacedKeyAt.IsZero() && h.Since(h.replacedKeyAt) < ledger.LapseAfter
}

// secrets returns those of this server's sealing keys to which a client may have sealed in a round, the likeliest first.
// It does not need the lock.
func (h *Host) secrets(round uint64, terms record.Terms) (secrets []*submission.SealingSecret) {
	keys := h.announcedKeys(round, terms)
	if h.Federation.Long() { // an earlier run may have signed one, in place of a key that it could not read
		k := h.ownKeys()
		keys = append(append(keys, k.inUse...), k.newest)
	}
	for _, key := range keys {
		if s := h.Secret(key); s != nil && !slices.Contains(secrets, s) {
			secrets = append(secrets, s)
		}
	}
	return secrets
}

// announcedKeys returns this server's key for a round, and then the one in the terms. They differ if it has signed a new one.
func (h *Host) announcedKeys(round uint64, terms record.Terms) [][]byte {
	return [][]byte{h.newKeys.Load().Replace(round, terms.SealingKeys)[h.Self-1], terms.SealingKeys[h.Self-1]}
}

// NewKeys returns the servers' new keys for unpublished rounds. It does not take the lock.
func (mgr *Manager) NewKeys() wire.NewKeys {
	keys := *mgr.h.newKeys.Load()
	for i, m := range keys {
		if m != nil && m.Round < mgr.h.Archive.NextRound() {
			keys[i] = nil
		}
	}
	return keys
}
