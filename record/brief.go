package record

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
)

// A Brief is a round without its posts: all that a client needs to take part,
// in a few hundred bytes. It carries the hashes of the posts and of their
// digests, so either can be fetched later, from anyone, and checked against it.
type Brief struct {
	Record Record // with no Posts
	Listed int    // how many posts the round has

	postsHash, digestsHash [32]byte // the leaf's hashes of the posts and of their digests
	proof                  Proof
	cosignatures           [numServers][]byte // indexed by server-1, and nil where absent
}

// Brief returns the round's brief, with no more cosignatures than it needs.
func (r *Round) Brief(fed *federation.Federation) *Brief {
	b := r.unsignedBrief(fed)
	b.proof = r.Proof
	_, lines, _ := splitCheckpoint(r.Checkpoint) // if it is malformed, the brief does not verify either
	signers := signersOf(lines)
	for _, server := range signers[:min(len(signers), federation.Quorum)] {
		b.cosignatures[server-1] = witnessSignature(fed.At(r.Number), server, lines[server-1])
	}
	return b
}

// unsignedBrief returns the part of a brief that its leaf is made of.
func (r *Record) unsignedBrief(fed *federation.Federation) *Brief {
	hashes := r.postHashes(fed)
	b := &Brief{Record: *r, Listed: len(r.Posts),
		postsHash:   hashBytes(postsLabel, fed.ID(), hashes),
		digestsHash: hashBytes(digestsLabel, fed.ID(), digestsOf(hashes))}
	b.Record.Posts = nil
	return b
}

// Verify checks that five or more servers co-signed the round that b stands for.
func (b *Brief) Verify(fed *federation.Federation) error {
	signers := signersOf(b.cosignatures)
	if len(signers) < federation.Quorum {
		return fmt.Errorf("round %d has %d co-signers, and needs %d", b.Record.Number, len(signers), federation.Quorum)
	}
	body := checkpointBody(fed, b.Record.Number, b.leafHash(fed), b.proof)
	for _, server := range signers {
		if err := verifyWitness(fed.At(b.Record.Number), server, body, b.cosignatures[server-1]); err != nil {
			return err
		}
	}
	return nil
}

func (b *Brief) leafHash(fed *federation.Federation) tlog.Hash { return tlog.RecordHash(b.leaf(fed)) }

// CheckDigests returns an error unless digests are exactly the round's.
func (b *Brief) CheckDigests(fed *federation.Federation, digests Digests) error {
	if len(digests) != DigestSize*b.Listed || hashBytes(digestsLabel, fed.ID(), digests) != b.digestsHash {
		return fmt.Errorf("these are not the digests of round %d", b.Record.Number)
	}
	return nil
}

// PostBytes encodes the record's posts alone, for [Brief.WithPosts].
func (r *Record) PostBytes() []byte {
	var b cryptobyte.Builder
	r.addPosts(&b)
	return b.BytesOrPanic()
}

// MaxPostBytes returns the most that the round's encoded posts can take.
func (b *Brief) MaxPostBytes() int { return 4 + b.Listed*maxPost }

// WithPosts returns the whole record and its digests, if encoded are exactly the
// round's posts.
func (b *Brief) WithPosts(fed *federation.Federation, encoded []byte) (*Record, Digests, error) {
	r, s := b.Record, cryptobyte.String(encoded)
	if !r.readPosts(&s) || !s.Empty() || len(r.Posts) != b.Listed {
		return nil, nil, errors.New("the round's posts are cut short or malformed")
	}
	if err := cmp.Or(r.check(), r.checkTexts()); err != nil {
		return nil, nil, err
	}
	hashes := r.postHashes(fed)
	if hashBytes(postsLabel, fed.ID(), hashes) != b.postsHash {
		return nil, nil, fmt.Errorf("these are not the posts of round %d", r.Number)
	}
	return &r, digestsOf(hashes), nil
}

// Bytes encodes the brief. For someone who has the round before, pass that as
// previous: the encoding then leaves out the proof, and every sealing key that
// has not changed. Otherwise pass nil.
func (b *Brief) Bytes(previous *Brief) []byte {
	var out cryptobyte.Builder
	b.Record.addNumbers(&out)
	b.Record.addConvicted(&out)
	out.AddUint32(uint32(b.Listed))
	out.AddBytes(b.postsHash[:])
	out.AddBytes(b.digestsHash[:])

	keys, known := b.Record.Next.SealingKeys, previous.sealingKeys()
	changed := serverBitmap(func(i int) bool { return !bytes.Equal(keys[i], known[i]) })
	out.AddUint8(changed)
	for i, key := range keys {
		if changed>>i&1 == 1 {
			out.AddUint16(uint16(len(key)))
			out.AddBytes(key)
		}
	}
	if previous == nil {
		addProof(&out, b.proof)
	}
	out.AddUint8(serverBitmap(func(i int) bool { return b.cosignatures[i] != nil }))
	for _, signature := range b.cosignatures {
		out.AddBytes(signature)
	}
	return out.BytesOrPanic()
}

// ParseBrief is the inverse of [Brief.Bytes], given the same previous. Nothing in
// the result can be trusted until [Brief.Verify] has accepted it.
func ParseBrief(fed *federation.Federation, encoded []byte, previous *Brief) (*Brief, error) {
	b, s := new(Brief), cryptobyte.String(encoded)
	r := &b.Record
	ok := len(encoded) <= MaxBrief && r.readNumbers(&s) && r.readConvicted(&s) && readInt(&s, &b.Listed) &&
		s.CopyBytes(b.postsHash[:]) && s.CopyBytes(b.digestsHash[:])

	r.Next.SealingKeys = previous.sealingKeys()
	ok = ok && readServerBitmap(&s, func(i int) bool {
		r.Next.SealingKeys[i] = nil
		return readBytes(&s, &r.Next.SealingKeys[i])
	})
	if previous == nil {
		ok = ok && readProof(&s, &b.proof)
	} else {
		ok = ok && r.Number == previous.Record.Number+1
		b.proof = nextProof(previous.Record.Number, previous.leafHash(fed), previous.proof)
	}
	ok = ok && readServerBitmap(&s, func(i int) bool {
		b.cosignatures[i] = make([]byte, cosignatureSize)
		return s.CopyBytes(b.cosignatures[i])
	})

	// Encoding it again refuses trailing bytes, and a key that was sent needlessly.
	if !ok || len(b.proof) != bits.OnesCount64(r.Number) || b.Listed > MaxPosts ||
		!bytes.Equal(b.Bytes(previous), encoded) {
		return nil, errors.New("the brief is cut short or malformed")
	}
	if err := r.check(); err != nil {
		return nil, err
	}
	return b, nil
}

// sealingKeys returns the keys in b's terms, or none if b is nil.
func (b *Brief) sealingKeys() (keys [numServers][]byte) {
	if b != nil {
		keys = b.Record.Next.SealingKeys
	}
	return keys
}

// serverBitmap returns a byte whose bit i is isSet(i). Bit i stands for server i+1.
func serverBitmap(isSet func(i int) bool) (set uint8) {
	for i := range numServers {
		if isSet(i) {
			set |= 1 << i
		}
	}
	return set
}

// readServerBitmap reads what serverBitmap made, and calls read for each set bit in turn.
func readServerBitmap(s *cryptobyte.String, read func(i int) bool) bool {
	var set uint8
	ok := s.ReadUint8(&set)
	for i := range numServers {
		ok = ok && (set>>i&1 == 0 || read(i))
	}
	return ok
}
