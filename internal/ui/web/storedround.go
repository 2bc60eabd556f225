package web

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// A storedRound is a round whose posts stay in the archive. They can take 84 MB, so the site never
// holds them all.
type storedRound struct {
	*record.Round       // without its posts
	count, postsAt int  // how many posts it has, and where the first is in its encoding
	withheld       bool // some post is
}

// An encoding has fixed fields, the convictions, the sealing keys, the posts and the evidence.
// Four bytes count the convictions and the posts, and two measure each key.
var convictedAt = len(new(record.Record).Marshal()) - 2*federation.Size - 4

// A postVisitor is shown each post of a round, numbered from 1.
type postVisitor func(number int, p storedPost)

// round reads a round from the archive. If visit is set, it is shown the posts.
func (s *site) round(n uint64, visit postVisitor) (r *storedRound, err error) {
	err = s.archive.View(n, func(encoded *io.SectionReader) error {
		r, err = scanRound(encoded, visit)
		return err
	})
	return r, err
}

func scanRound(encoded *io.SectionReader, visit postVisitor) (*storedRound, error) {
	s := newScanner(io.NewSectionReader(encoded, 0, encoded.Size()))
	rest := slices.Clone(s.next(convictedAt)) // becomes the encoding without the posts
	rest = append(rest, s.next(4*min(int(binary.BigEndian.Uint32(rest[convictedAt-4:])), record.MaxConvicted))...)
	for range federation.Size {
		key := s.key()
		rest = append(binary.BigEndian.AppendUint16(rest, uint16(len(key))), key...)
	}
	rest = append(rest, 0, 0, 0, 0)
	r := &storedRound{count: min(int(binary.BigEndian.Uint32(s.next(4))), record.MaxPosts), postsAt: len(rest)}
	for i := range r.count {
		post := s.post()
		r.withheld = r.withheld || post.hash != nil
		if visit != nil {
			visit(i+1, post)
		}
	}
	evidence, readErr := io.ReadAll(s.source)
	var err error
	r.Round, err = record.ParseRound(append(rest, evidence...))
	return r, cmp.Or(s.err, readErr, err)
}

// A scanner reads a round's encoding. What it returns is good until its next call. After a failure
// that means nothing.
type scanner struct {
	source *bufio.Reader
	buffer []byte
	err    error
}

func newScanner(source io.Reader) *scanner {
	return &scanner{source: bufio.NewReaderSize(source, storedPiece/4)}
}

func (s *scanner) next(size int) []byte {
	s.buffer = s.buffer[:0]
	return s.more(size)
}

// more is next, but what was returned before stays good.
func (s *scanner) more(size int) []byte {
	start := len(s.buffer)
	s.buffer = slices.Grow(s.buffer, size)[:start+size]
	if _, err := io.ReadFull(s.source, s.buffer[start:]); err != nil {
		s.err = io.ErrUnexpectedEOF
	}
	return s.buffer[start:]
}

func (s *scanner) key() []byte { return s.next(int(binary.BigEndian.Uint16(s.next(2)))) }

// A storedPost has a text and a nonce, or else a hash and a reason.
type storedPost struct {
	text, hash, reason []byte
	nonce              [7]byte
}

func (s *scanner) post() (p storedPost) {
	if p.text = s.next(int(s.next(1)[0])); len(p.text) > 0 {
		copy(p.nonce[:], s.more(len(p.nonce)))
	} else {
		p.hash = s.more(sha256.Size)
		p.reason = s.more(int(s.more(1)[0]))
	}
	return p
}

// forPage returns a copy of as much of the post as a page shows.
func (p storedPost) forPage() record.Post {
	if p.hash != nil {
		return record.Post{Withheld: &record.Notice{Hash: [sha256.Size]byte(p.hash), Reason: string(p.reason)}}
	}
	return record.Post{Text: string(p.text)}
}
