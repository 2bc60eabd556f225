package attack

import (
	"crypto/rand"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

// whole forges whole tables.
type whole struct {
	*forgery
	scheme upload.Scheme
}

func forgeWhole(f *forgery) forger {
	return whole{f, upload.Scheme{Federation: f.run.Federation.ID(), Round: f.round, Shape: table.ShapeFor(f.terms.Capacity)}}
}

// malformed returns a draft whose table is not the one that it claims.
func (f whole) malformed() *submission.Draft {
	shape := f.scheme.Shape
	var claimed table.Item
	if f.Kind == "one-word" || f.Kind == "two-posts" || f.Kind == "stuff" {
		claimed = f.slip()
	}
	d := f.draft(claimed)
	switch f.Kind {
	case "garbage":
		d.Ciphertext = f.noise()
	case "one-word":
		word := &d.Ciphertext[f.plot.IntN(len(d.Ciphertext))]
		*word = field.Add(*word, 1)
	case "two-posts":
		shape.Add(d.Ciphertext, f.slip())
	case "stuff":
		for len(f.texts) < 5*f.run.Workload.Capacity {
			shape.Add(d.Ciphertext, f.slip())
		}
	case "negative":
		post := make(field.Vector, shape.Len())
		shape.Add(post, f.slip())
		d.Ciphertext.Sub(post)
	case "wrong-key":
		d.Ciphertext = f.draft(claimed).Ciphertext
	case "cancel":
		if f.Member == 0 {
			d.Ciphertext.Add(f.noise())
		} else {
			d.Ciphertext.Sub(f.noise())
		}
	}
	d.Commit()
	return f.state(d)
}

func (f whole) jam(choose func(cells int) int) *submission.Draft {
	e := f.slip()
	for lane := range e.Cells {
		e.Cells[lane] = field.Element(1 + choose(f.scheme.Shape.Width))
	}
	d := f.draft(e)
	d.Commit()
	return f.state(d)
}

// split signs a header that gives the victims fragments of another ciphertext.
func (f whole) split(victims []int) []*submission.Submission {
	d, other := f.draft(f.slip()), f.noise()
	d.Commit()
	fragment := make(field.Vector, f.scheme.FragmentLen())
	for _, server := range victims {
		share.Fragment(fragment, other, server)
		d.Declaration.FragmentHashes[server-1] = upload.HashFragment(d.Header, server, fragment)
	}
	return []*submission.Submission{f.finish(f.state(d))}
}

func (f whole) adopt(stolen *submission.Draft) {
	d := &upload.Draft{Draft: stolen, Scheme: f.scheme, Ciphertext: field.Elements(stolen.Body)}
	d.Declaration, _ = upload.ParseDeclaration(stolen.Header.Claim) // it was an honest one
	f.state(d)
}

// state finishes a draft's claim, whose fingerprints depend on all else in the header.
func (f whole) state(d *upload.Draft) *submission.Draft {
	d.Sign(f.key)
	return d.Draft
}

// slip returns the well-formed slip of a new post.
func (f whole) slip() table.Item { return f.scheme.Shape.NewItem(f.post(), true, rand.Reader) }

// noise returns a table of random words, the same for all of a gang.
func (f whole) noise() field.Vector {
	words := make(field.Vector, f.scheme.Shape.Len())
	for i := range words {
		words[i] = field.Element(f.plot.Uint64N(field.Q))
	}
	return words
}

func (f whole) draft(e table.Item) *upload.Draft {
	d := f.scheme.NewDraft(f.number)
	d.Claim(e)
	d.Encrypt(e)
	return d
}
