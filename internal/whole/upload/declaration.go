package upload

import (
	"crypto/sha256"
	"errors"

	"github.com/zeebo/blake3"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
)

const (
	sketchPoints = 2 // at which a sketch is taken

	hashesSize    = share.Servers * sha256.Size
	committedSize = hashesSize + ClaimElements*field.ElementSize
	// factorsAt is where the factors begin. They come last, so that they push nothing out of what [Points] covers.
	factorsAt = committedSize + sketchPoints*3*field.ElementSize
)

// A Declaration is what a header says of a whole table, as its Claim.
type Declaration struct {
	FragmentHashes [share.Servers][32]byte
	Claim          [ClaimElements]field.Element   // masked
	Sketches       [sketchPoints][3]field.Element // each third of the ciphertext, at each point
	Factors        []byte                         // a factored claim of the same post
}

// Bytes returns the declaration's encoding.
func (s *Declaration) Bytes() []byte {
	b := make([]byte, 0, factorsAt+len(s.Factors))
	for i := range s.FragmentHashes {
		b = append(b, s.FragmentHashes[i][:]...)
	}
	b = append(b, field.Vector(s.Claim[:]).Bytes()...)
	for i := range s.Sketches {
		b = append(b, field.Vector(s.Sketches[i][:]).Bytes()...)
	}
	return append(b, s.Factors...)
}

// ParseDeclaration decodes a header's Claim.
func ParseDeclaration(b []byte) (s Declaration, err error) {
	at := min(len(b), factorsAt)
	b, s.Factors = b[:at], b[at:]
	for i := range s.FragmentHashes {
		b = b[copy(s.FragmentHashes[i][:], b):]
	}
	elements, err := field.Parse(b, ClaimElements+sketchPoints*3)
	if err != nil {
		return s, err
	}
	elements = elements[copy(s.Claim[:], elements):]
	for i := range s.Sketches {
		elements = elements[copy(s.Sketches[i][:], elements):]
	}
	return s, nil
}

// HashFragment returns the hash by which a header names a server's fragment.
// It is the one use of BLAKE3, because it is the one long input.
func HashFragment(h *submission.Header, server int, fragment field.Vector) [32]byte {
	d := blake3.New()
	d.Write(h.Bind(nil, labelFragment, server))
	d.Write(fragment.Bytes())
	return [32]byte(d.Sum(nil))
}

// Check checks that a header has a declaration, that fragment is the one that the header names for
// server, and that fragment lies on the same quadratic as every other fragment that passes. The
// caller has checked the fragment's length and elements, with field.Parse.
//
// It must not be used on a fragment rebuilt from three that passed: a rebuilt fragment is right,
// whatever hash a hostile client gave for it.
func Check(h *submission.Header, server int, fragment field.Vector) error {
	s, err := ParseDeclaration(h.Claim)
	if err != nil {
		return err
	}
	if HashFragment(h, server, fragment) != s.FragmentHashes[server-1] {
		return errors.New("the fragment is not the one that its header names")
	}
	for i, point := range Points(h) {
		if field.Evaluate(fragment, point) != field.Evaluate(s.Sketches[i][:], field.Element(server)) {
			return errors.New("the fragment does not match its header's sketches")
		}
	}
	return nil
}

// Points returns where a header's sketches are taken. The points depend on all that
// comes before the sketches, so no fragment can be chosen to suit them.
func Points(h *submission.Header) field.Vector {
	before := *h
	before.Claim = h.Claim[:committedSize]
	committed := before.Hash()
	at := make(field.Vector, sketchPoints)
	field.NewStream(sha256.Sum256(append([]byte(labelSketchPoints), committed[:]...))).Fill(at)
	return at
}
