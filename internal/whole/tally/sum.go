package tally

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

const (
	labelSum   = "lanternwall/v1 sum\x00"
	sumVersion = 1
)

// Factors is what the audit of a round's factors found.
type Factors struct {
	Coin      [32]byte
	Convicted []uint32
}

// A Result is what both audits found: who is convicted, and the sum of the other clients' ciphertexts.
// With the result and its seeds a server can compute its share of the tags, or of a rescue. The result shows nothing
// of any post, and may be passed between servers.
type Result struct {
	Coin       [32]byte     // of the factors' audit
	convicted  []uint32     // ascending
	ciphertext field.Vector // nil if no tags are to be opened
}

// Bytes returns the result's encoding.
func (r *Result) Bytes() []byte {
	hasTags := byte(min(len(r.ciphertext), 1))
	b := slices.Concat([]byte{hasTags}, r.Coin[:], r.ciphertext.Bytes())
	for _, client := range r.convicted {
		b = binary.BigEndian.AppendUint32(b, client)
	}
	return b
}

// ParseResult decodes an audit's result, whose hash the caller has compared with the ledger's.
func ParseResult(scheme upload.Scheme, b []byte) (r *Result, err error) {
	r = new(Result)
	if len(b) <= len(r.Coin) || b[0] > 1 {
		return nil, errors.New("an audit's result must begin with a flag and a coin")
	}
	hasTags := b[0] == 1
	if b = b[1+copy(r.Coin[:], b[1:]):]; hasTags {
		size := min(len(b), field.ElementSize*scheme.Shape.Len())
		if r.ciphertext, err = field.Parse(slices.Clone(b[:size]), scheme.Shape.Len()); err != nil {
			return nil, fmt.Errorf("reading an audit's result: %w", err)
		}
		b = b[size:]
	}
	if len(b)%4 != 0 {
		return nil, errors.New("an audit's result ends in part of a client's number")
	}
	for client := range slices.Chunk(b, 4) {
		r.convicted = append(r.convicted, binary.BigEndian.Uint32(client))
	}
	return r, nil
}

// A Sum is what the Ciphertext and Tags steps opened: the sum of the participants' ciphertexts, and the tag
// elements of their tables. With the sum and its seeds a server can compute its share of the texts.
// The sum shows no text, and may be passed between servers.
type Sum struct {
	scheme           upload.Scheme
	ciphertext, tags field.Vector
	plan             *table.Plan // kept by Tags, to save peeling twice; or nil
}

// Bytes returns the sum's encoding.
func (s *Sum) Bytes() []byte {
	return slices.Concat([]byte{sumVersion}, s.ciphertext.Bytes(), s.tags.Bytes())
}

// ParseSum decodes a round's sum. The caller compares its hash with the verdict's.
func ParseSum(scheme upload.Scheme, b []byte) (*Sum, error) {
	if len(b) == 0 || b[0] != sumVersion {
		return nil, fmt.Errorf("a round's sum must be of version %d", sumVersion)
	}
	n := scheme.Shape.Len()
	elements, err := field.Parse(b[1:], n+scheme.Shape.TagLen())
	if err != nil {
		return nil, fmt.Errorf("reading a round's sum: %w", err)
	}
	return &Sum{scheme: scheme, ciphertext: elements[:n], tags: elements[n:]}, nil
}

// Hash returns the hash by which the verdict names the sum.
func (s *Sum) Hash() [32]byte {
	b := append([]byte(labelSum), s.scheme.Federation[:]...)
	b = binary.BigEndian.AppendUint64(b, s.scheme.Round)
	return sha256.Sum256(append(b, s.Bytes()...))
}
