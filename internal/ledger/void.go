package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// A round with a verdict to publish ends in one of two records: a record with its posts, or
// a void record. The ledger chooses, and no server signs either before that. So the two can
// never both be co-signed, however many servers lose their disks in turn.
// See "Confirming or voiding a round" in docs/protocol/round.md.

// Opened says that the server has opened a round's texts, and has the record on disk.
type Opened struct {
	Round uint64
	Hash  [32]byte // the SHA-256 of the marshalled record, without the next terms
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
	openedHashes hashVotes
	voidVotes    serverSet
}

// hashVotes has each server's hash, or zero.
type hashVotes [federation.Size][32]byte

// agreed returns the hash that five servers have given, or zero. (If five servers have
// given no hash, they agree on zero, which means the same.)
func (v *hashVotes) agreed() [32]byte {
	for _, hash := range v {
		if votersFor(*v, hash).quorum() {
			return hash
		}
	}
	return [32]byte{}
}

// unconfirmedRound returns round n if it has a verdict to publish, and is neither confirmed nor void.
func (l *Ledger) unconfirmedRound(n uint64) *round {
	r := l.findRound(n, 0, l.numDecided)
	if r == nil || r.ended() {
		return nil
	}
	return r
}

// voidableRound returns round n if nothing but five operators could end it without its posts.
func (l *Ledger) voidableRound(n uint64) *round {
	if r := l.undecidedRound(n); r != nil && r.audited() && !r.voidVotes.quorum() {
		return r
	}
	return l.unconfirmedRound(n)
}

func (e Opened) check(l *Ledger, from int) error {
	r := l.unconfirmedRound(e.Round)
	return effectIf(r != nil && r.openedHashes[from-1] == [32]byte{})
}

func (e Opened) apply(l *Ledger, from int) { l.unconfirmedRound(e.Round).openedHashes[from-1] = e.Hash }

func (e VoidVote) check(l *Ledger, from int) error {
	r := l.voidableRound(e.Round)
	return effectIf(r != nil && !r.voidVotes.has(from))
}

func (e VoidVote) apply(l *Ledger, from int) { l.voidableRound(e.Round).voidVotes |= setOf(from) }

func (v *hashVotes) serialize(c *coder.Coder) {
	for i := range v {
		c.Fixed(v[i][:])
	}
}
