package submission

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

const (
	// MaxLife is the most rounds that a dealing lasts for.
	MaxLife = 120

	// SignedSize is the length of a dealing beside a claim; see [Signed].
	SignedSize = ed25519.PublicKeySize + Pairs*sha256.Size + ed25519.SignatureSize
	// ContextSize is the length of a [Context].
	ContextSize = ed25519.PublicKeySize + 4 + 8 + 1
)

// Life returns for how many rounds of that period a dealing lasts.
func Life(period time.Duration) int { return int(min(max(time.Hour/period, 1), MaxLife)) }

// A Dealing is a client's public commitment to its roots for some rounds (docs/protocol/submissions.md,
// "Dealings"). It travels with the claim of its first round.
type Dealing struct {
	Federation [32]byte
	Key        [ed25519.PublicKeySize]byte // the member's
	Client     uint32
	First      uint64
	Life       int             // see [Life]
	Ends       [Pairs][32]byte // each a hash of its pair's root at First+Life
	Signature  [ed25519.SignatureSize]byte
}

// A Context says whose a dealing is, and for which rounds. It is all that a server keeps of the public part.
type Context struct {
	Key    [ed25519.PublicKeySize]byte
	First  uint64
	Client uint32
	Life   uint8
}

// Context returns the dealing's context.
func (d *Dealing) Context() Context { return Context{d.Key, d.First, d.Client, uint8(d.Life)} }

// dealing returns a dealing that has no ends yet.
func (x *Context) dealing(federation [32]byte) Dealing {
	return Dealing{Federation: federation, Key: x.Key, Client: x.Client, First: x.First, Life: int(x.Life)}
}

// Serialize reads or writes the context.
func (x *Context) Serialize(c *coder.Coder) {
	c.Fixed(x.Key[:])
	c.Uint32(&x.Client)
	c.Uint64(&x.First)
	coder.Number(c, &x.Life, 1)
}

// Covers reports whether the dealing has roots for a round.
func (x Context) Covers(round uint64) bool { return round-x.First < uint64(x.Life) } // an earlier round wraps

// End returns the round after the dealing's last.
func (x Context) End() uint64 { return x.First + uint64(x.Life) }

// Signed is a dealing as it travels beside a claim: the key, the ends and the signature. The claim
// gives the federation, the number and the first round, so they cannot differ from the claim's.
type Signed [SignedSize]byte

// Signed returns what travels of the dealing.
func (d *Dealing) Signed() *Signed {
	b := append(make([]byte, 0, SignedSize), d.Key[:]...)
	return (*Signed)(append(d.appendEnds(b), d.Signature[:]...))
}

// Dealing returns the dealing that came with a client's claim for a round. It checks nothing.
func (s *Signed) Dealing(federation [32]byte, round uint64, client uint32, life int) Dealing {
	d := Dealing{Federation: federation, Client: client, First: round, Life: life}
	b := s[copy(d.Key[:], s[:]):]
	for i := range d.Ends {
		b = b[copy(d.Ends[i][:], b):]
	}
	copy(d.Signature[:], b)
	return d
}

func (d *Dealing) appendContext(b []byte, label string) []byte {
	b = append(append(append(b, label...), d.Federation[:]...), d.Key[:]...)
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, d.Client), d.First), byte(d.Life))
}

func (d *Dealing) appendEnds(b []byte) []byte {
	for i := range d.Ends {
		b = append(b, d.Ends[i][:]...)
	}
	return b
}

// Hash names the dealing everywhere. It covers all but the signature.
func (d *Dealing) Hash() [32]byte {
	var buffer [len(labelDealing) + 32 + ContextSize + Pairs*sha256.Size]byte
	return sha256.Sum256(d.appendEnds(d.appendContext(buffer[:0], labelDealing)))
}

// SignedMessage returns what the signature covers.
func (d *Dealing) SignedMessage() []byte {
	hash := d.Hash()
	return append([]byte(labelSignature), hash[:]...)
}

// Sign sets the signature.
func (d *Dealing) Sign(key ed25519.PrivateKey) {
	copy(d.Signature[:], ed25519.Sign(key, d.SignedMessage()))
}

// Verify reports whether the key that the dealing names has signed it. The caller must check that
// this key has the client's number.
func (d *Dealing) Verify() bool { return ed25519.Verify(d.Key[:], d.SignedMessage(), d.Signature[:]) }

// end returns a pair's end, from its root at the round after the dealing's last.
func (d *Dealing) end(pair Pair, last *Root) [32]byte {
	var buffer [len(labelEnd) + 32 + ContextSize + 1 + len(Root{})]byte
	return sha256.Sum256(append(append(d.appendContext(buffer[:0], labelEnd), byte(pair)), last[:]...))
}

// Commit sets the ends from the roots at a round that the dealing covers.
func (d *Dealing) Commit(round uint64, roots *Roots) {
	last := *roots
	last.Step(d.Context().End() - round)
	for pair := range last {
		d.Ends[pair] = d.end(Pair(pair), &last[pair])
	}
}

// commitHeld sets the ends of a server's pairs, from its roots at a round that the dealing covers.
func (d *Dealing) commitHeld(server int, round uint64, roots ServerRoots) {
	roots.Step(d.Context().End() - round)
	for i, pair := range &pairsOf[server-1] {
		d.Ends[pair] = d.end(pair, &roots[i])
	}
}

// Leads reports whether these are a server's roots at the first round: whether each leads to its end.
func (d *Dealing) Leads(server int, roots *ServerRoots) bool {
	made := *d
	made.commitHeld(server, d.First, *roots)
	return made.Ends == d.Ends
}
