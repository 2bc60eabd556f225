package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
)

// A Brief is a round without its posts: all that a client needs to take part,
// in a few hundred bytes. It carries the hashes of the posts, of their digests
// and of the sealing keys, so each can be fetched later, from anyone, and checked against it.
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
	b.Record.Posts, b.Record.keysHash = nil, r.KeysHash(fed)
	return b
}

// Verify checks that five or more servers co-signed the round that b stands for.
func (b *Brief) Verify(fed *federation.Federation) error {
	signers := signersOf(b.cosignatures)
	if len(signers) < federation.Quorum {
		return fmt.Errorf("round %d has %d co-signers, and needs %d", b.Record.Number, len(signers), federation.Quorum)
	}
	body := checkpointBody(fed, b.Record.Number, b.LeafHash(fed), b.proof)
	for _, server := range signers {
		if err := verifyWitness(fed.At(b.Record.Number), server, body, b.cosignatures[server-1]); err != nil {
			return err
		}
	}
	return nil
}

// LeafHash returns the hash of the round's leaf.
func (b *Brief) LeafHash(fed *federation.Federation) tlog.Hash { return tlog.RecordHash(b.leaf(fed)) }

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
// previous: the encoding then has only the change in each number, and leaves out the proof, and the
// hash of the sealing keys if that has not changed. Otherwise pass nil.
func (b *Brief) Bytes(previous *Brief) []byte {
	var out cryptobyte.Builder
	base := previous.numbers()
	for i, n := range b.numbers() {
		addVarint(&out, n-base[i])
	}
	addVarint(&out, int64(len(b.Record.Convicted)))
	var last uint32
	for _, client := range b.Record.Convicted {
		addVarint(&out, int64(client-last))
		last = client
	}
	out.AddBytes(b.Record.Sum[:])
	out.AddBytes(b.postsHash[:])
	out.AddBytes(b.digestsHash[:])

	if previous != nil && previous.Record.keysHash == b.Record.keysHash {
		out.AddUint8(0)
	} else {
		out.AddUint8(1)
		out.AddBytes(b.Record.keysHash[:])
	}
	if previous == nil {
		addProof(&out, b.proof)
	}
	out.AddUint8(serverBitmap(func(i int) bool { return b.cosignatures[i] != nil }))
	for _, signature := range b.cosignatures {
		if signature != nil { // it begins with a time, which is sent as the seconds since the close
			addVarint(&out, int64(binary.BigEndian.Uint64(signature))-b.Record.Closed.Unix())
			out.AddBytes(signature[8:])
		}
	}
	return out.BytesOrPanic()
}

// ParseBrief is the inverse of [Brief.Bytes], given the same previous. Nothing in
// the result can be trusted until [Brief.Verify] has accepted it.
func ParseBrief(fed *federation.Federation, encoded []byte, previous *Brief) (*Brief, error) {
	b, s := new(Brief), cryptobyte.String(encoded)
	r := &b.Record
	ok := len(encoded) <= MaxBrief && b.readNumbers(&s, previous.numbers()) && b.readConvicted(&s) &&
		s.CopyBytes(r.Sum[:]) && s.CopyBytes(b.postsHash[:]) && s.CopyBytes(b.digestsHash[:])

	if previous != nil {
		r.keysHash = previous.Record.keysHash
	}
	var newKeys uint8
	ok = ok && s.ReadUint8(&newKeys) && (newKeys == 0 || s.CopyBytes(r.keysHash[:]))
	if previous == nil {
		ok = ok && readProof(&s, &b.proof)
	} else {
		ok = ok && r.Number == previous.Record.Number+1
		b.proof = nextProof(previous.Record.Number, previous.LeafHash(fed), previous.proof)
	}
	ok = ok && readServerBitmap(&s, func(i int) bool {
		b.cosignatures[i] = make([]byte, cosignatureSize)
		sinceClose, ok := readVarint(&s)
		binary.BigEndian.PutUint64(b.cosignatures[i], uint64(r.Closed.Unix()+sinceClose))
		return ok && s.CopyBytes(b.cosignatures[i][8:])
	})

	// Encoding it again refuses trailing bytes, a number that is padded or does not fit its field, and a
	// hash that was sent needlessly.
	if !ok || len(b.proof) != bits.OnesCount64(r.Number) || uint(b.Listed) > MaxPosts || r.keysHash == [32]byte{} ||
		!bytes.Equal(b.Bytes(previous), encoded) {
		return nil, errors.New("the brief is cut short or malformed")
	}
	if err := r.check(); err != nil {
		return nil, err
	}
	return b, nil
}

type briefNumbers [10]int64

// numbers returns zeros for a nil brief.
func (b *Brief) numbers() briefNumbers {
	if b == nil {
		return briefNumbers{}
	}
	r := &b.Record
	return briefNumbers{
		int64(r.Number), int64(r.Outcome), int64(r.Participants), int64(r.Count), int64(r.Unrecovered),
		r.Closed.UnixMilli(), r.Next.Deadline.UnixMilli(), int64(r.Next.Capacity), int64(r.Next.Chance), int64(b.Listed),
	}
}

// readNumbers reads how each number differs from that in n.
func (b *Brief) readNumbers(s *cryptobyte.String, n briefNumbers) bool {
	ok := true
	for i := 0; i < len(n) && ok; i++ {
		var change int64
		change, ok = readVarint(s)
		n[i] += change
	}
	r := &b.Record
	r.Number, r.Outcome, r.Participants, r.Count, r.Unrecovered = uint64(n[0]), Outcome(n[1]), int(n[2]), int(n[3]), int(n[4])
	r.Closed, r.Next.Deadline = time.UnixMilli(n[5]).UTC(), time.UnixMilli(n[6]).UTC()
	r.Next.Capacity, r.Next.Chance, b.Listed = int(n[7]), uint32(n[8]), int(n[9])
	return ok
}

// readConvicted reads how many are convicted, and how far each number is from the one before.
func (b *Brief) readConvicted(s *cryptobyte.String) bool {
	count, ok := readVarint(s)
	if count > MaxConvicted {
		return false
	}
	for client := uint32(0); count > 0 && ok; count-- {
		var gap int64
		gap, ok = readVarint(s)
		client += uint32(gap)
		b.Record.Convicted = append(b.Record.Convicted, client)
	}
	return ok
}

func addVarint(b *cryptobyte.Builder, n int64) {
	var buffer [binary.MaxVarintLen64]byte
	b.AddBytes(binary.AppendVarint(buffer[:0], n))
}

func readVarint(s *cryptobyte.String) (n int64, ok bool) {
	n, size := binary.Varint(*s)
	return n, size > 0 && s.Skip(size)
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
