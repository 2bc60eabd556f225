// Package attendance shows a client which of its claims a published round admitted, or that it
// admitted none, in under a kilobyte. See "Attendance" in docs/protocol/submissions.md.
//
// Each admitted member has a place on a line, which only those who know its key can work out. The
// spans between neighbouring places are the leaves of a Merkle tree, and servers sign its root.
package attendance

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

const (
	// Signers is how many servers sign a proof. One of them is honest, and has published that very record.
	Signers = federation.Faulty + 1
	// MaxProof is the length of the longest proof.
	MaxProof = 8 + 2*placeSize + 2*sha256.Size + 4 + maxDepth*tlog.HashSize + Signers*(1+ed25519.SignatureSize)

	maxDepth  = 24
	placeSize = 16

	placeLabel     = "lanternwall/v1 attendance place\x00"
	signatureLabel = "lanternwall/v1 attendance\x00"
)

// A Round names a published round.
type Round struct {
	Federation *federation.Federation // in the round's era
	Leaf       tlog.Hash              // the hash of the round's leaf
}

// An Admission is a member that a round admitted, and the hash of its claim.
type Admission struct {
	Key   ed25519.PublicKey
	Claim [32]byte
}

type place [placeSize]byte

// The line runs from the zero place to lastPlace. Nobody can find a key that has either.
var lastPlace = place(bytes.Repeat([]byte{0xff}, placeSize))

func (p place) compare(q place) int { return bytes.Compare(p[:], q[:]) }

func (r Round) placeOf(key ed25519.PublicKey) place {
	var buffer [128]byte
	hash := sha256.Sum256(append(append(append(buffer[:0], placeLabel...), r.Leaf[:]...), key...))
	return place(hash[:])
}

// A mark is an admitted claim at its member's place.
type mark struct {
	at    place
	claim [32]byte
}

// A span runs from one mark to just before the next.
type span struct {
	mark
	end place
}

func (s *span) serialize(c *coder.Coder) {
	c.Fixed(s.at[:])
	c.Fixed(s.claim[:])
	c.Fixed(s.end[:])
}

func (s span) hash() tlog.Hash {
	var buffer [2*placeSize + sha256.Size]byte
	return tlog.RecordHash(append(append(append(buffer[:0], s.at[:]...), s.claim[:]...), s.end[:]...))
}

func (r Round) message(tree tlog.Tree) []byte {
	era := r.Federation.EraID()
	return binary.BigEndian.AppendUint32(slices.Concat([]byte(signatureLabel), era[:], r.Leaf[:], tree.Hash[:]), uint32(tree.N))
}

// A List is a round's attendance, as a server keeps it. It is never changed.
type List struct {
	round  Round
	marks  []mark // in order, from an empty one at the zero place
	hashes storedHashes
	tree   tlog.Tree
}

type storedHashes []tlog.Hash

// ReadHashes never fails, so neither do the functions of package tlog that are given it.
func (s storedHashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = s[index]
	}
	return hashes, nil
}

// NewList hashes all of a round's admissions.
func NewList(round Round, admitted []Admission) *List {
	l := &List{round: round, marks: make([]mark, 1, 1+len(admitted))}
	for _, a := range admitted {
		l.marks = append(l.marks, mark{round.placeOf(a.Key), a.Claim})
	}
	slices.SortFunc(l.marks, func(a, b mark) int { return a.at.compare(b.at) })
	l.tree.N = int64(len(l.marks))
	l.hashes = make(storedHashes, 0, tlog.StoredHashCount(l.tree.N))
	for i := range l.marks { // as tlog.StoredHashes does, without its allocations
		l.hashes = append(l.hashes, l.span(i).hash())
		for level := 0; i>>level&1 == 1; level++ {
			left := l.hashes[tlog.StoredHashIndex(level, int64(i>>level-1))]
			l.hashes = append(l.hashes, tlog.NodeHash(left, l.hashes[len(l.hashes)-1]))
		}
	}
	l.tree.Hash, _ = tlog.TreeHash(l.tree.N, l.hashes)
	return l
}

func (l *List) span(i int) span {
	if i+1 < len(l.marks) {
		return span{l.marks[i], l.marks[i+1].at}
	}
	return span{l.marks[i], lastPlace}
}

// Sign returns a server's signature. The server must have published the round, from these admissions.
func (l *List) Sign(key *federation.ServerKey) []byte {
	return ed25519.Sign(key.Identity, l.round.message(l.tree))
}

// Verify reports whether signature is that server's, on the same list.
func (l *List) Verify(server int, signature []byte) bool {
	return l.round.verify(l.tree, server, signature)
}

func (r Round) verify(tree tlog.Tree, server int, signature []byte) bool {
	return ed25519.Verify(r.Federation.Server(server).Identity, r.message(tree), signature)
}

// A Signature is one server's.
type Signature struct {
	Server int
	Bytes  [ed25519.SignatureSize]byte
}

type proof struct {
	tree       tlog.Tree
	index      int64
	span       span
	path       []tlog.Hash
	signatures [Signers]Signature
}

func (p *proof) serialize(c *coder.Coder) {
	coder.Number(c, &p.tree.N, 4)
	c.Fixed(p.tree.Hash[:])
	coder.Number(c, &p.index, 4)
	p.span.serialize(c)
	coder.List(c, &p.path, maxDepth, tlog.HashSize, func(h *tlog.Hash) { c.Fixed(h[:]) })
	for i := range p.signatures {
		coder.Number(c, &p.signatures[i].Server, 1)
		c.Fixed(p.signatures[i].Bytes[:])
	}
}

// Prove returns the proof for a member, admitted or not. The signatures are of different servers.
func (l *List) Prove(key ed25519.PublicKey, signatures [Signers]Signature) []byte {
	i, found := slices.BinarySearchFunc(l.marks, l.round.placeOf(key), func(m mark, p place) int { return m.at.compare(p) })
	if !found {
		i--
	}
	p := proof{tree: l.tree, index: int64(i), span: l.span(i), signatures: signatures}
	p.path, _ = tlog.ProveRecord(l.tree.N, p.index, l.hashes)
	return coder.Append(nil, p.serialize)
}

var errFalse = errors.New("not a proof of this member's attendance in this round")

// Check verifies a proof. It returns the hash of the member's claim, if the round admitted one.
func (r Round) Check(encoded []byte, key ed25519.PublicKey) (claim [32]byte, admitted bool, err error) {
	var p proof
	own := r.placeOf(key)
	if !coder.Parse(encoded, p.serialize) || own.compare(p.span.at) < 0 || own.compare(p.span.end) >= 0 ||
		tlog.CheckRecord(p.path, p.tree.N, p.tree.Hash, p.index, p.span.hash()) != nil {
		return claim, false, errFalse
	}
	var signed [federation.Size + 1]bool
	for _, s := range p.signatures {
		if s.Server < 1 || s.Server > federation.Size || signed[s.Server] || !r.verify(p.tree, s.Server, s.Bytes[:]) {
			return claim, false, errFalse
		}
		signed[s.Server] = true
	}
	if own != p.span.at {
		return claim, false, nil
	}
	return p.span.claim, true, nil
}
