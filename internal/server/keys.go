package server

import (
	"context"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

// keyRounds is how many rounds a sealing key is the newest for.
const keyRounds = 10

// keyTurn counts a server's turns to replace its key. A new key costs its server
// a decapsulation for every client, so no two servers' turns come in one round.
func keyTurn(server int, round uint64) uint64 { return (round + uint64(server)) / keyRounds }

// rotateKeys keeps a usable, young sealing key in the log, and erases each old
// one as soon as no unpublished round names it. See "Sealing keys" in docs/protocol.md.
func (s *server) rotateKeys(ctx context.Context) {
	// A key is posted at most once a round, which is when the ledger's quota renews.
	type attempt struct{ serial, round uint64 }
	var posted attempt
	s.chain.changed.Await(ctx, func() bool {
		if !(commonLog{s}).Level() {
			return false
		}
		k := s.ownKeys()
		next := attempt{k.serial + 1, k.round}
		lost := s.keys.Secret(k.newest) == nil
		if (k.old || lost) && posted != next {
			s.persist(ctx, func() error {
				key, err := s.keys.Public(next.serial)
				if err == nil {
					s.post(ledger.SealingKey{Serial: next.serial, Key: key})
					posted = next
				}
				return err
			})
		}
		s.persist(ctx, func() error { return s.keys.Erase(k.serial, k.named) })
		return false
	})
}

// ownKeys is what the ledger says of this server's sealing keys.
type ownKeys struct {
	newest []byte
	serial uint64   // the newest's
	old    bool     // its turn to be replaced has come
	named  [][]byte // in the terms of rounds that are not yet published here
	round  uint64   // the newest that has terms
}

func (s *server) ownKeys() (k ownKeys) {
	var since uint64
	var views []ledger.Round
	s.chain.view(func(l *ledger.Ledger) {
		k.newest, k.serial, since = l.SealingKey(s.self)
		views = l.Rounds()
	})
	for _, view := range views {
		if view.Number >= s.archive.Next() {
			k.named = append(k.named, view.Terms.SealingKeys[s.self-1])
		}
		k.round = view.Number
	}
	// The round before the newest is the oldest without a verdict.
	k.old = k.round > 0 && keyTurn(s.self, k.round-1) > keyTurn(s.self, since)
	return k
}
