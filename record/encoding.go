package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"
)

const version = 1

// The limits on a round follow from the largest federation. A limit that a real round
// could pass would stop the bulletin for good.
const (
	// MaxCrowd is the most clients in a round that is opened. The ledger aborts one that has more.
	MaxCrowd = 1 << 20
	// MaxPosts leaves room for a post from each of them.
	MaxPosts = MaxCrowd
	// MaxUnprovenPosts is how many posts a reader makes room for on one server's word. For more, it
	// first checks that five servers have signed a round that lists so many.
	MaxUnprovenPosts = 1 << 17
	// MaxConvicted leaves room to convict them all.
	MaxConvicted = MaxCrowd

	maxFixed    = 256 // numbers, lengths and hashes
	maxPost     = 1 + MaxText + 7
	maxKeys     = numServers * (2 + math.MaxUint16)
	maxEvidence = 1 + 64*tlog.HashSize + 2 + math.MaxUint16 // a proof and a checkpoint

	maxWithoutPosts = maxFixed + 4*MaxConvicted + maxKeys + maxEvidence

	// MaxBrief bounds an encoded brief: 2.6 MB. The gap between two convicted numbers takes two bytes at most,
	// and one more for each 2^13 of its length. All else is under 4 KiB.
	MaxBrief = 2*MaxConvicted + 1<<(32-13) + 4<<10
	// MaxRound bounds an encoded round: 181 MB.
	MaxRound = maxWithoutPosts + MaxPosts*maxPost
)

// MaxSize bounds an encoded round of so many participants, each of whom has one post at most.
func MaxSize(participants int) int { return maxWithoutPosts + min(participants, MaxPosts)*maxPost }

// Marshal returns the record's canonical binary encoding, which is a prefix of [Round.Bytes].
func (r *Record) Marshal() []byte {
	var b cryptobyte.Builder
	b.AddUint8(version)
	r.addNumbers(&b)
	r.addConvicted(&b)
	r.addSealingKeys(&b)
	r.addPosts(&b)
	return b.BytesOrPanic()
}

func (r *Record) read(s *cryptobyte.String) bool {
	var v uint8
	return len(*s) <= MaxRound && s.ReadUint8(&v) && v == version &&
		r.readNumbers(s) && r.readConvicted(s) && r.readSealingKeys(s) && r.readPosts(s)
}

// ParseRecord is the inverse of [Record.Marshal]. A record alone has no signatures, and
// proves nothing.
func ParseRecord(b []byte) (*Record, error) {
	r, s := new(Record), cryptobyte.String(b)
	if !r.read(&s) || !s.Empty() {
		return nil, errors.New("the record is cut short or malformed")
	}
	if err := cmp.Or(r.check(), r.checkTexts()); err != nil {
		return nil, err
	}
	return r, nil
}

// Bytes returns the round's canonical binary encoding.
func (r *Round) Bytes() []byte {
	b := cryptobyte.NewBuilder(r.Marshal())
	addProof(b, r.Proof)
	b.AddUint16(uint16(len(r.Checkpoint)))
	b.AddBytes(r.Checkpoint)
	return b.BytesOrPanic()
}

// ParseRound decodes a round, sharing no memory with b. Nothing in the result
// can be trusted until [Round.Verify] has accepted it.
func ParseRound(b []byte) (*Round, error) {
	if len(b) > 0 && b[0] != version {
		return nil, fmt.Errorf("not a round of version %d", version)
	}
	r := new(Round)
	s := cryptobyte.String(b)
	if !r.read(&s) || !readProof(&s, &r.Proof) || !readBytes(&s, &r.Checkpoint) || !s.Empty() {
		return nil, errors.New("the round is cut short or malformed")
	}
	if err := cmp.Or(r.check(), r.checkTexts()); err != nil {
		return nil, err
	}
	return r, nil
}

// check enforces the rules that make the encoding unambiguous: a value that
// passes survives Bytes and ParseRound unchanged, so no other value has the same leaf.
func (r *Round) check() error {
	if len(r.Proof) != bits.OnesCount64(r.Number) || len(r.Checkpoint) > math.MaxUint16 {
		return errors.New("the round's proof or checkpoint has the wrong length")
	}
	return r.Record.check()
}

func (r *Record) check() error {
	outOfRange := func(n int) bool { return n < 0 || n > math.MaxInt32 }
	badYear := func(t time.Time) bool { return t.UTC().Year() < 1 || t.UTC().Year() > 9999 }
	switch {
	case !r.Outcome.Valid():
		return errors.New("the round has an unknown outcome")
	case r.Number >= 1<<62, r.Next.Chance > Certain, badYear(r.Closed), badYear(r.Next.Deadline),
		slices.ContainsFunc([]int{r.Participants, r.Count, r.Unrecovered, r.Next.Capacity}, outOfRange),
		len(r.Posts) > MaxPosts, len(r.Convicted) > MaxConvicted,
		slices.ContainsFunc(r.Posts, func(p Post) bool { return p.Nonce > MaxNonce }),
		slices.ContainsFunc(r.Next.SealingKeys[:], func(key []byte) bool { return len(key) > math.MaxUint16 }):
		return errors.New("a number in the round is out of range")
	case r.Outcome != Published && len(r.Posts) > 0:
		return errors.New("the round aborted, yet lists posts")
	case !inOrder(r.Posts):
		// Equal posts are allowed: colluders can send the same text and nonce.
		return errors.New("the round's posts are out of order")
	case slices.ContainsFunc(r.Posts, func(p Post) bool { return len(p.Text) > MaxText }):
		return errText
	case slices.ContainsFunc(r.Posts, badNotice):
		return errors.New("one of the round's notices has a text beside it, or a malformed reason")
	}
	for i := 1; i < len(r.Convicted); i++ {
		if r.Convicted[i-1] >= r.Convicted[i] {
			return errors.New("the round's convictions are out of order")
		}
	}
	return nil
}

func badNotice(p Post) bool {
	return isNotice(p) &&
		(p != Post{Withheld: p.Withheld} || p.Withheld.Reason != "" && CheckReason(p.Withheld.Reason) != nil)
}

var errText = fmt.Errorf("one of the round's posts is not 1 to %d bytes of UTF-8", MaxText)

// checkTexts is for records that come from outside, or are about to be signed.
// It costs as much as three signatures, so Verify does not repeat it.
func (r *Record) checkTexts() error {
	if slices.ContainsFunc(r.Posts, func(p Post) bool { return !isNotice(p) && CheckText(p.Text) != nil }) {
		return errText
	}
	return nil
}

func (r *Record) addNumbers(b *cryptobyte.Builder) {
	b.AddUint64(r.Number)
	b.AddUint8(uint8(r.Outcome))
	b.AddUint32(uint32(r.Participants))
	b.AddUint32(uint32(r.Count))
	b.AddUint32(uint32(r.Unrecovered))
	b.AddBytes(r.Sum[:])
	b.AddUint64(uint64(r.Closed.UnixMilli()))
	b.AddUint64(uint64(r.Next.Deadline.UnixMilli()))
	b.AddUint32(uint32(r.Next.Capacity))
	b.AddUint32(r.Next.Chance)
}

func (r *Record) readNumbers(s *cryptobyte.String) bool {
	return s.ReadUint64(&r.Number) && s.ReadUint8((*uint8)(&r.Outcome)) &&
		readInt(s, &r.Participants) && readInt(s, &r.Count) && readInt(s, &r.Unrecovered) &&
		s.CopyBytes(r.Sum[:]) && readTime(s, &r.Closed) &&
		readTime(s, &r.Next.Deadline) && readInt(s, &r.Next.Capacity) && s.ReadUint32(&r.Next.Chance)
}

func (r *Record) addConvicted(b *cryptobyte.Builder) {
	b.AddUint32(uint32(len(r.Convicted)))
	list := make([]byte, 0, 4*len(r.Convicted))
	for _, client := range r.Convicted {
		list = binary.BigEndian.AppendUint32(list, client)
	}
	b.AddBytes(list)
}

func (r *Record) readConvicted(s *cryptobyte.String) bool {
	var n int
	if !readInt(s, &n) {
		return false
	}
	r.Convicted = slices.Grow(r.Convicted, min(n, len(*s)/4))
	for range n {
		var client uint32
		if !s.ReadUint32(&client) {
			return false
		}
		r.Convicted = append(r.Convicted, client)
	}
	return true
}

func (r *Record) addSealingKeys(b *cryptobyte.Builder) {
	for _, key := range r.Next.SealingKeys {
		b.AddUint16(uint16(len(key)))
		b.AddBytes(key)
	}
}

func (r *Record) readSealingKeys(s *cryptobyte.String) bool {
	for i := range r.Next.SealingKeys {
		if !readBytes(s, &r.Next.SealingKeys[i]) {
			return false
		}
	}
	return true
}

func (r *Record) addPosts(b *cryptobyte.Builder) {
	b.AddUint32(uint32(len(r.Posts)))
	for _, post := range r.Posts {
		b.AddUint8(uint8(len(post.Text)))
		if notice := post.Withheld; notice != nil {
			b.AddBytes(notice.Hash[:])
			b.AddUint8(uint8(len(notice.Reason)))
			b.AddBytes([]byte(notice.Reason))
			continue
		}
		b.AddBytes([]byte(post.Text))
		b.AddBytes(binary.BigEndian.AppendUint64(nil, post.Nonce)[1:])
	}
}

func (r *Record) readPosts(s *cryptobyte.String) bool {
	const shortest = 1 + 1 + 7
	var n int
	if !readInt(s, &n) || n > min(len(*s)/shortest, MaxPosts) {
		return false
	}
	r.Posts = slices.Grow(r.Posts, n)
	// The texts are cut from one copy: every reader parses every round.
	all := string(*s)
	for range n {
		if bytes.HasPrefix(*s, []byte{0}) {
			var notice Notice
			var reason cryptobyte.String
			s.Skip(1)
			if !s.CopyBytes(notice.Hash[:]) || !s.ReadUint8LengthPrefixed(&reason) {
				return false
			}
			notice.Reason = string(reason)
			r.Posts = append(r.Posts, Post{Withheld: &notice})
			continue
		}
		var length uint8
		var nonce [8]byte
		start := len(all) - len(*s) + 1
		if !s.ReadUint8(&length) || !s.Skip(int(length)) || !s.CopyBytes(nonce[1:]) {
			return false
		}
		r.Posts = append(r.Posts, Post{Text: all[start : start+int(length)], Nonce: binary.BigEndian.Uint64(nonce[:])})
	}
	return true
}

func addProof(b *cryptobyte.Builder, proof Proof) {
	b.AddUint8(uint8(len(proof)))
	for _, hash := range proof {
		b.AddBytes(hash[:])
	}
}

func readProof(s *cryptobyte.String, proof *Proof) bool {
	var n uint8
	if !s.ReadUint8(&n) {
		return false
	}
	for range n {
		var hash tlog.Hash
		if !s.CopyBytes(hash[:]) {
			return false
		}
		*proof = append(*proof, hash)
	}
	return true
}

func readInt(s *cryptobyte.String, out *int) bool {
	var n uint32
	ok := s.ReadUint32(&n) && n <= math.MaxInt32
	*out = int(n)
	return ok
}

func readTime(s *cryptobyte.String, out *time.Time) bool {
	var ms uint64
	ok := s.ReadUint64(&ms)
	*out = time.UnixMilli(int64(ms)).UTC()
	return ok
}

// readBytes copies a string with a two-byte length. An empty string is left nil.
func readBytes(s *cryptobyte.String, out *[]byte) bool {
	var b cryptobyte.String
	ok := s.ReadUint16LengthPrefixed(&b)
	if len(b) > 0 {
		*out = bytes.Clone(b)
	}
	return ok
}
