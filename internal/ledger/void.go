package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// A round with a verdict to publish ends in one of two records: a record with its posts, or
// a void record. The ledger chooses, and no server signs either before that. So the two can
// never both be co-signed, however many servers lose their disks in turn.
// See "Confirming or voiding a round" in docs/protocol.md.

// Opened says that the server has opened a round's texts, and has the record on disk.
type Opened struct {
	Round uint64
	Hash  [32]byte // the SHA-256 of [record.Record.Marshal]
}

// VoidVote is an operator's vote to end a round without its posts. A server never casts it
// by itself.
type VoidVote struct{ Round uint64 }

func (Opened) kind() uint8   { return 13 }
func (VoidVote) kind() uint8 { return 14 }

func (e Opened) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	c.Fixed(e.Hash[:])
	c.Require(e.Hash != [32]byte{})
	return e
}

func (e VoidVote) serialize(c *coder.Coder) Statement { c.Uint64(&e.Round); return e }

// endVotes are the votes on how a round with a verdict to publish ends. Votes are refused
// once either kind has five, so the first to reach five is final.
type endVotes struct {
	openedHashes [federation.Size][32]byte // each server's hash, or zero
	voidVotes    serverSet
}

// confirmedHash returns the hash that five servers have given, or zero. (If five servers have
// given no hash, they agree on zero, which means the same.)
func (v *endVotes) confirmedHash() [32]byte {
	for _, hash := range v.openedHashes {
		if votersFor(v.openedHashes, hash).quorum() {
			return hash
		}
	}
	return [32]byte{}
}

// unconfirmedRound returns round n if it has a verdict to publish, and is neither confirmed nor void.
func (l *Ledger) unconfirmedRound(n uint64) *round {
	r := l.findRound(n, 0, l.numDecided())
	if r == nil || r.verdict.Outcome != record.Published || r.confirmedHash() != [32]byte{} || r.voidVotes.quorum() {
		return nil
	}
	return r
}

func (e Opened) check(l *Ledger, from int) error {
	r := l.unconfirmedRound(e.Round)
	return effectIf(r != nil && r.openedHashes[from-1] == [32]byte{})
}

func (e Opened) apply(l *Ledger, from int) { l.unconfirmedRound(e.Round).openedHashes[from-1] = e.Hash }

func (e VoidVote) check(l *Ledger, from int) error {
	r := l.unconfirmedRound(e.Round)
	return effectIf(r != nil && !r.voidVotes.has(from))
}

func (e VoidVote) apply(l *Ledger, from int) { l.unconfirmedRound(e.Round).voidVotes |= setOf(from) }

// serializeEndVotes writes or reads the last part of a snapshot. That part is left out if it has no votes,
// so snapshots from before these votes existed are still valid.
func (l *Ledger) serializeEndVotes(c *coder.Coder) {
	voted := func(r *round) bool { return r.endVotes != endVotes{} }
	if c.Failed() || !c.More(slices.ContainsFunc(l.rounds, voted)) {
		return
	}
	for _, r := range l.rounds[:l.numDecided()] {
		for i := range r.openedHashes {
			c.Fixed(r.openedHashes[i][:])
		}
		coder.Number(c, &r.voidVotes, 1)
	}
	c.Require(slices.ContainsFunc(l.rounds, voted))
}
