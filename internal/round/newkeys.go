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

// replaceKey puts a new key in the feed, if the server lacks the one in the round's terms.
func (r *Round) replaceKey() {
	if !r.Federation.Long() || r.Secret(r.Terms.SealingKeys[r.Self-1]) != nil {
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

func (r *Round) hearNewKey(from int, m *wire.NewKey) error {
	keys := *r.newKeys.Load()
	if !r.Federation.Long() || m.Round != r.Number || !keys.Add(r.Federation, from, m) {
		return r.ReportLie(from, LieRequest, r.Number)
	}
	r.newKeys.Store(&keys)
	return nil
}

// hasJustReplacedKey reports whether the server still counts as faulty. Items that were sealed to its lost key may
// be pending, and are owed only if it is absent. This goes by the clock: beside two servers that are down, no time
// is served until this one says Able. [Round.oldPassMayCount] is what holds back the next rebuild.
func (h *Host) hasJustReplacedKey() bool {
	return !h.replacedKeyAt.IsZero() && h.Since(h.replacedKeyAt) < ledger.LapseAfter
}

// secrets returns those of this server's sealing keys to which a client may have sealed in a round.
func (h *Host) secrets(round uint64, terms record.Terms) []*submission.SealingSecret {
	replaced := h.newKeys.Load().Replace(round, terms.SealingKeys)
	secrets := slices.Compact([]*submission.SealingSecret{h.Secret(replaced[h.Self-1]), h.Secret(terms.SealingKeys[h.Self-1])})
	return slices.DeleteFunc(secrets, func(s *submission.SealingSecret) bool { return s == nil })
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
