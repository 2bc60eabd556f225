// Package repair puts together a server's part of a submission that it missed,
// from the parts that other servers hold (docs/protocol.md, "Repair").
//
// A helper gives its fragment, which is no secret, and the seeds of [SeedsFor].
// The server that asked calls [Piece.Check] on each, and adds it to its [Pieces].
// Any three helpers are enough.
package repair

import (
	"errors"
	"slices"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
)

const seedSize = len(submission.Seed{})

// shared lists which of a server's seeds the client dealt to the other server too.
func shared(server, other int) (indices []int) {
	for i, pair := range share.Held(server) {
		if !pair.Has(other) {
			indices = append(indices, i)
		}
	}
	return indices
}

// SeedsFor returns those of a server's seeds that it may give to another: only
// what the client dealt to that one too, so that repair teaches nobody anything.
func SeedsFor(seeds *submission.Seeds, from, to int) (given []byte) {
	for _, i := range shared(from, to) {
		given = append(given, seeds[i][:]...)
	}
	return given
}

// A Piece is what one server gives another of one submission.
type Piece struct {
	From, To int
	Seeds    []byte       // from SeedsFor
	Fragment field.Vector // From's own, or empty
}

// Check holds a piece against the admitted header. An honest server's never fails.
func (p Piece) Check(scheme submission.Scheme, header *submission.Header) error {
	pairs, indices := share.Held(p.To), shared(p.To, p.From)
	if len(p.Seeds) != len(indices)*seedSize {
		return errors.New("wrong number of seeds")
	}
	for k, i := range indices {
		if !header.CheckSeed(pairs[i], p.seed(k)) {
			return errors.New("wrong seed")
		}
	}
	if len(p.Fragment) == 0 {
		return nil
	}
	if len(p.Fragment) != scheme.FragmentLen() {
		return errors.New("wrong length of fragment")
	}
	return header.CheckFragment(p.From, p.Fragment)
}

func (p Piece) seed(k int) submission.Seed { return submission.Seed(p.Seeds[k*seedSize:]) }

// Pieces are what one server has gathered of one submission. The zero value is empty.
type Pieces struct {
	seeds     submission.Seeds
	known     [len(submission.Seeds{})]bool
	fragments map[int]field.Vector // of at most three servers
}

// Add takes in a piece that has passed [Piece.Check].
func (ps *Pieces) Add(p Piece) {
	for k, i := range shared(p.To, p.From) {
		ps.seeds[i], ps.known[i] = p.seed(k), true
	}
	if len(p.Fragment) == 0 || ps.HasFragment() {
		return
	}
	if ps.fragments == nil {
		ps.fragments = make(map[int]field.Vector)
	}
	ps.fragments[p.From] = p.Fragment
}

// Seeds returns the server's seeds, or nil while any is missing.
func (ps *Pieces) Seeds() *submission.Seeds {
	if slices.Contains(ps.known[:], false) {
		return nil
	}
	return &ps.seeds
}

// HasFragment reports whether [Pieces.Fragment] may be called.
func (ps *Pieces) HasFragment() bool { return len(ps.fragments) == 3 }

// Fragment returns the server's own fragment, which is right because the three
// that it comes from are. It must not be checked against the header, in which a
// hostile client may have put any hash for it.
func (ps *Pieces) Fragment(server int) field.Vector { return share.Rebuild(ps.fragments, server) }
