// Package upload is a client's whole table: how it is encrypted, what the header declares about the
// table, and how a server checks its fragment (docs/whole-tables.md, "Submissions").
//
// A client's seeds give the key that encrypts its table, and the masks of its claim
// about what the table holds. A client uses a Scheme as its [submission.Encoder]. A
// server calls Check, and later Scheme.KeyShare and ClaimShare.
package upload

import (
	"cmp"
	"crypto/rand"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	sheet "github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

// Labels end in a zero byte, so that none is the start of another.
const (
	labelSketchPoints = "lanternwall/v1 fingerprint points\x00"
	labelFragment     = "lanternwall/v1 fragment\x00"
	labelKey          = "lanternwall/v1 seed key\x00"
	labelElements     = "lanternwall/v1 seed words\x00"
)

// A Scheme is what all submissions to one round have in common.
type Scheme struct {
	Federation [32]byte
	Round      uint64
	Shape      table.Shape
	Sheet      *sheet.Shape // of the factors; nil for the standard one
}

// For returns the scheme of the round with those terms.
func For(federation [32]byte, round uint64, terms record.Terms) Scheme {
	return Scheme{Federation: federation, Round: round, Shape: table.ShapeFor(terms.Capacity)}
}

func (s Scheme) sheet() *sheet.Shape { return cmp.Or(s.Sheet, sheet.Standard) }

// FragmentLen returns the number of elements in a fragment.
func (s Scheme) FragmentLen() int { return share.FragmentLen(s.Shape.Len()) }

// Pads returns the public parameters of the round's pads.
func (s Scheme) Pads() *pad.Params { return pad.For(s.Federation, s.Shape.Len()) }

// KeyShare returns a server's share of the sum of the keys of up to 256 clients.
func (s Scheme) KeyShare(server int, held []submission.Held) pad.Key {
	elements := s.Shape.Len()
	sum, key := pad.NewSum(elements), pad.NewKey(elements)
	// The weights are the same for every client, so each is applied only once.
	for i, pair := range submission.PairsOf(server) {
		for _, c := range held {
			sum.Add(c.Header.Derive(labelKey, pair, &c.Seeds[i]))
		}
		sum.AddTo(key, share.Weight(pair, server))
	}
	return key
}

// Sizes implements [submission.Encoder].
func (s Scheme) Sizes() (declaration, body int) {
	return factorsAt + claim.Size(s.sheet()), field.ElementSize * s.Shape.Len()
}

// MaxNonce implements [submission.Encoder]. The factors have room for more, but must have the same nonce.
func (s Scheme) MaxNonce() uint64 { return 1<<32 - 1 }

// Fill implements [submission.Encoder]. The table never exists without its pad.
func (s Scheme) Fill(draft *submission.Draft, post *record.Padded) {
	d, item := s.start(draft), s.Shape.Place(post, rand.Reader)
	d.Claim(item)
	d.Factor(post)
	d.Encrypt(item)
	d.Commit()
	d.Finish()
}

// A Draft is a table on its way through the stages of Fill, which are its
// methods. Each stage reads the fields as it finds them.
type Draft struct {
	*submission.Draft
	Scheme      Scheme
	Declaration Declaration
	Ciphertext  field.Vector
}

// NewDraft starts a draft with fresh seeds.
func (s Scheme) NewDraft(client uint32) *Draft {
	return s.start(submission.NewDraft(s.Federation, s.Round, client))
}

func (s Scheme) start(draft *submission.Draft) *Draft {
	for d := (&Draft{Draft: draft, Scheme: s}); ; d.Redraw() {
		// A zero ρ would get this client convicted. The chance is under 2^-61.
		elements := d.sumSeedElements()
		usable := !slices.Contains(elements[:table.Lanes], 0)
		clear(elements)
		if usable {
			d.Declaration.Factors = make([]byte, claim.Size(s.sheet()))
			return d
		}
	}
}

// Factor sets the factors, from which the post is read if the round's table cannot be decoded. Their tag
// is drawn apart from the item's cells.
func (d *Draft) Factor(post *record.Padded) {
	claim.Encoder{Shape: d.Scheme.sheet()}.Fill(d.Draft, post)
	d.Declaration.Factors = d.Header.Claim
}

// Encrypt sets the ciphertext to the pad of the seeds' key plus the table of item.
func (d *Draft) Encrypt(item table.Item) {
	elements := d.Scheme.Shape.Len()
	sum, key := pad.NewSum(elements), pad.NewKey(elements)
	for pair := range d.Seeds {
		sum.Add(d.Header.Derive(labelKey, submission.Pair(pair), &d.Seeds[pair]))
	}
	clear(key.E) // it is zero, but a fresh page that is read first faults twice
	sum.AddTo(key, 1)
	d.Ciphertext = d.Scheme.Pads().PadInPlace(key)
	d.Scheme.Shape.Add(d.Ciphertext, item)
	clear(key.S)
}

// Commit puts the hashes of the fragments in the declaration.
func (d *Draft) Commit() {
	fragment := make(field.Vector, d.Scheme.FragmentLen())
	for server := 1; server <= share.Servers; server++ {
		share.Fragment(fragment, d.Ciphertext, server)
		d.Declaration.FragmentHashes[server-1] = HashFragment(d.Header, server, fragment)
	}
}

// Finish adds the sketches, whose points depend on all else in the header, and sets the claim and the body.
func (d *Draft) Finish() {
	d.Header.Claim = d.Declaration.Bytes()
	for i, point := range Points(d.Header) {
		for t, third := range share.Thirds(d.Ciphertext) {
			d.Declaration.Sketches[i][t] = field.Evaluate(third, point)
		}
	}
	d.Header.Claim, d.Body = d.Declaration.Bytes(), d.Ciphertext.Bytes()
}

// Held returns what a server is to hold of the draft, as it stands.
func (d *Draft) Held(server int) submission.Held {
	held, header := d.Draft.Held(server), *d.Header
	header.Claim, held.Header = d.Declaration.Bytes(), &header
	return held
}
