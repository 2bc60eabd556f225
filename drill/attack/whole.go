package attack

import (
	"crypto/rand"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// whole forges whole tables.
type whole struct {
	*roundAttack
	scheme upload.Scheme
}

func forgeWhole(f *roundAttack) tableForger {
	shape := table.ShapeFor(f.terms.Capacity)
	return whole{f, upload.Scheme{Federation: f.run.Federation.ID(), Round: f.round, Shape: shape}}
}

// malformed returns a draft whose table is not the one that it claims.
func (f whole) malformed() *submission.Draft {
	shape := f.scheme.Shape
	var claimed table.Item
	if f.Kind == "one-word" || f.Kind == "two-posts" || f.Kind == "stuff" {
		claimed = f.newItem()
	}
	d := f.draft(claimed)
	switch f.Kind {
	case "garbage":
		d.Ciphertext = f.noise()
	case "one-word":
		element := &d.Ciphertext[f.groupRand.IntN(len(d.Ciphertext))]
		*element = field.Add(*element, 1)
	case "two-posts":
		shape.Add(d.Ciphertext, f.newItem())
	case "stuff":
		for len(f.texts) < 5*f.run.Workload.Capacity {
			shape.Add(d.Ciphertext, f.newItem())
		}
	case "negative":
		post := make(field.Vector, shape.Len())
		shape.Add(post, f.newItem())
		d.Ciphertext.Sub(post)
	case "wrong-key":
		d.Ciphertext = f.draft(claimed).Ciphertext
	case "cancel":
		if f.IndexInGroup == 0 {
			d.Ciphertext.Add(f.noise())
		} else {
			d.Ciphertext.Sub(f.noise())
		}
	}
	d.Commit()
	return f.finishClaim(d)
}

func (f whole) jam(choose func(cells int) int) *submission.Draft {
	e := f.newItem()
	for lane := range e.Cells {
		e.Cells[lane] = field.Element(1 + choose(f.scheme.Shape.Width))
	}
	d := f.draft(e)
	d.Commit()
	return f.finishClaim(d)
}

// split makes a header that gives the victims fragments of another ciphertext.
func (f whole) split(victims []int) []*submission.Submission {
	d, other := f.draft(f.newItem()), f.noise()
	d.Commit()
	fragment := make(field.Vector, f.scheme.FragmentLen())
	for _, server := range victims {
		share.Fragment(fragment, other, server)
		d.Declaration.FragmentHashes[server-1] = upload.HashFragment(d.Header, server, fragment)
	}
	return []*submission.Submission{f.finish(f.finishClaim(d))}
}

func (f whole) rebind(stolen *submission.Draft) {
	d := &upload.Draft{Draft: stolen, Scheme: f.scheme, Ciphertext: field.Elements(stolen.Body)}
	d.Declaration, _ = upload.ParseDeclaration(stolen.Header.Claim) // the stolen claim was honest, so it parses
	f.finishClaim(d)
}

// finishClaim finishes a draft's claim, whose sketches depend on everything else in the header.
func (f whole) finishClaim(d *upload.Draft) *submission.Draft {
	d.Finish()
	return d.Draft
}

// newItem returns the well-formed item of a new post.
func (f whole) newItem() table.Item { return f.scheme.Shape.NewItem(f.post(), true, rand.Reader) }

// noise returns a table of random field elements, the same for every member of a group.
func (f whole) noise() field.Vector {
	elements := make(field.Vector, f.scheme.Shape.Len())
	for i := range elements {
		elements[i] = field.Element(f.groupRand.Uint64N(field.Q))
	}
	return elements
}

func (f whole) draft(e table.Item) *upload.Draft {
	d := f.scheme.NewDraft(f.number)
	d.Deal(f.key, f.life())
	d.Claim(e)
	var post record.Padded
	if posts := table.Posts(e.Text[:]); len(posts) > 0 {
		post = record.Pad(posts[0])
	}
	d.Factor(&post)
	d.Encrypt(e)
	return d
}
