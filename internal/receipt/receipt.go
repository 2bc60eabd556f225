// Package receipt proves to a client that its submission is in a round.
//
// Servers admit clients in buckets. Once a server has a bucket's sums on disk
// it signs the root of a Merkle tree over the bucket's submissions: one signature
// for up to 256 clients. A [Receipt] is one submission's path to that root, with
// five or more of the signatures.
//
// See docs/protocol.md, "Receipts".
package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/federation"
)

const (
	// MaxBucketSize is the size of a full bucket.
	MaxBucketSize = 1 << maxDepth
	// maxSize is the longest encoding of a receipt.
	maxSize = 1 + 4 + 1 + 1 + maxDepth*sha256.Size + 1 + federation.Size*ed25519.SignatureSize

	maxDepth = 8
	version  = 1
)

// A SubmissionID names one submission by its client and the hash of its header.
type SubmissionID struct {
	Client uint32
	Header [32]byte
}

// An Admission says in which round a client was admitted, and with which of the headers that its
// key may have made. The zero Admission is none: round 0 admits nobody.
type Admission struct {
	Round  uint64
	Header [4]byte // the start of the header's hash
}

// In returns the admission of m to a round.
func (m SubmissionID) In(round uint64) Admission { return Admission{round, [4]byte(m.Header[:])} }

// A bucketID names the bucket that a hash or signature belongs to.
type bucketID struct {
	federation [32]byte
	round      uint64
	bucket     uint32
}

func (p bucketID) message(label string, a, b []byte) []byte {
	m := append(append(make([]byte, 0, 160), label...), p.federation[:]...)
	m = binary.BigEndian.AppendUint64(m, p.round)
	m = binary.BigEndian.AppendUint32(m, p.bucket)
	return append(append(m, a...), b...)
}

func (p bucketID) leaf(m SubmissionID) [32]byte {
	client := binary.BigEndian.AppendUint32(nil, m.Client)
	return sha256.Sum256(p.message("lanternwall/v1 receipt leaf", client, m.Header[:]))
}

func (p bucketID) node(left, right [32]byte) [32]byte {
	return sha256.Sum256(p.message("lanternwall/v1 receipt node", left[:], right[:]))
}

func (p bucketID) signedMessage(root [32]byte) []byte {
	return p.message("lanternwall/v1 receipt root", root[:], nil)
}

// A Tree is the Merkle tree of one bucket. It is safe for concurrent use.
type Tree struct {
	fed    *federation.Federation
	id     bucketID
	levels [][][32]byte // the leaves, padded with zero hashes to a power of two, up to the root
}

// NewTree hashes a bucket of 1 to [MaxBucketSize] submissions.
func NewTree(fed *federation.Federation, round uint64, bucket int, submissions []SubmissionID) *Tree {
	t := &Tree{fed: fed, id: bucketID{fed.ID(), round, uint32(bucket)}}
	level := make([][32]byte, 1<<bits.Len(uint(len(submissions)-1)))
	for i, m := range submissions {
		level[i] = t.id.leaf(m)
	}
	t.levels = append(t.levels, level)
	for len(level) > 1 {
		above := make([][32]byte, len(level)/2)
		for i := range above {
			above[i] = t.id.node(level[2*i], level[2*i+1])
		}
		level = above
		t.levels = append(t.levels, level)
	}
	return t
}

func (t *Tree) signedMessage() []byte { return t.id.signedMessage(t.levels[len(t.levels)-1][0]) }

// Sign returns a server's signature of the root.
func (t *Tree) Sign(key *federation.ServerKey) []byte {
	return ed25519.Sign(key.Identity, t.signedMessage())
}

// Verify reports whether sig is that server's signature of the root.
func (t *Tree) Verify(server int, sig []byte) bool {
	return ed25519.Verify(t.fed.Server(server).Identity, t.signedMessage(), sig)
}

// Receipt returns the receipt of the submission at that position in the bucket.
// Each of sigs is nil, or has passed [Tree.Verify].
func (t *Tree) Receipt(position int, sigs [federation.Size][]byte) *Receipt {
	r := &Receipt{bucket: t.id.bucket, position: uint8(position), signatures: sigs}
	for depth, level := range t.levels[:len(t.levels)-1] {
		r.path = append(r.path, level[position>>depth^1])
	}
	return r
}

// A Receipt is a submission's path to a signed root. It names neither the round
// nor the submission: the client that checks a receipt knows which is its own.
type Receipt struct {
	bucket     uint32
	position   uint8
	path       [][32]byte // siblings, from the leaf up
	signatures [federation.Size][]byte
}

// Verify checks that five or more servers vouch for m being in that round, and
// returns them in ascending order. A bad signature beside five good signatures is
// ignored: the five are still proof.
func (r *Receipt) Verify(fed *federation.Federation, round uint64, m SubmissionID) (servers []int, err error) {
	p := bucketID{fed.ID(), round, r.bucket}
	hash := p.leaf(m)
	for depth, sibling := range r.path {
		if r.position>>depth&1 == 0 {
			hash = p.node(hash, sibling)
		} else {
			hash = p.node(sibling, hash)
		}
	}
	signed := p.signedMessage(hash)
	for i, sig := range r.signatures {
		if sig != nil && ed25519.Verify(fed.Servers[i].Identity, signed, sig) {
			servers = append(servers, i+1)
		}
	}
	if len(servers) < federation.Quorum {
		return nil, fmt.Errorf("the receipt has %d valid signatures, not %d", len(servers), federation.Quorum)
	}
	return servers, nil
}

// Bytes encodes the receipt.
func (r *Receipt) Bytes() []byte {
	b := cryptobyte.NewBuilder(make([]byte, 0, maxSize))
	b.AddUint8(version)
	b.AddUint32(r.bucket)
	b.AddUint8(r.position)
	b.AddUint8(uint8(len(r.path)))
	for _, sibling := range r.path {
		b.AddBytes(sibling[:])
	}
	var signers uint8
	for i, sig := range r.signatures {
		if len(sig) > 0 {
			signers |= 1 << i
		}
	}
	b.AddUint8(signers)
	for _, sig := range r.signatures {
		b.AddBytes(sig)
	}
	return b.BytesOrPanic()
}

var errMalformed = errors.New("malformed receipt")

// Parse decodes a receipt without verifying it.
func Parse(b []byte) (*Receipt, error) {
	s := cryptobyte.String(slices.Clone(b))
	r := new(Receipt)
	var v, depth, signers uint8
	if !s.ReadUint8(&v) || v != version || !s.ReadUint32(&r.bucket) || !s.ReadUint8(&r.position) ||
		!s.ReadUint8(&depth) || depth > maxDepth || r.position>>depth != 0 {
		return nil, errMalformed
	}
	r.path = make([][32]byte, depth)
	for i := range r.path {
		if !s.CopyBytes(r.path[i][:]) {
			return nil, errMalformed
		}
	}
	if !s.ReadUint8(&signers) || signers>>federation.Size != 0 {
		return nil, errMalformed
	}
	for i := range r.signatures {
		if signers>>i&1 == 1 && !s.ReadBytes(&r.signatures[i], ed25519.SignatureSize) {
			return nil, errMalformed
		}
	}
	if !s.Empty() {
		return nil, errMalformed
	}
	return r, nil
}
