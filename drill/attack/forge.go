package attack

import (
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// A forgery makes what one attacker sends in one round.
type forgery struct {
	*attacker
	scheme upload.Scheme
	terms  record.Terms
	plot   *rand.Rand // the same for all of a gang
	texts  []string   // of the well-formed posts made so far
}

// make returns the attack's submissions, each for another entry.
func (f *forgery) make() []*submission.Submission {
	switch f.Kind {
	case "split":
		return f.split()
	case "replay":
		return []*submission.Submission{f.replay()}
	case "bad-shares":
		return []*submission.Submission{f.badShares()}
	case "collide":
		e := f.post()
		for lane := range e.Cells {
			e.Cells[lane] = field.Word(1 + f.plot.IntN(f.scheme.Shape.Width))
		}
		return []*submission.Submission{f.honest(e)}
	case "blanket":
		e := f.post()
		for lane := range e.Cells {
			e.Cells[lane] = field.Word(1 + f.Gang/3%f.scheme.Shape.Width) // no two gangs waste a cell on each other
		}
		return []*submission.Submission{f.honest(e)}
	case "spam":
		return []*submission.Submission{f.honest(f.post())}
	}
	return []*submission.Submission{f.finish(f.malformed())}
}

// malformed returns a draft whose table is not the one that it claims. Its
// hashes and signature will be right, so that only the audit can find it.
func (f *forgery) malformed() *upload.Draft {
	shape := f.scheme.Shape
	var claimed table.Entry
	if f.Kind == "one-word" || f.Kind == "two-posts" || f.Kind == "stuff" {
		claimed = f.post()
	}
	d := f.draft(claimed)
	switch f.Kind {
	case "garbage":
		d.Ciphertext = f.noise()
	case "one-word":
		word := &d.Ciphertext[f.plot.IntN(len(d.Ciphertext))]
		*word = field.Add(*word, 1)
	case "two-posts":
		shape.Add(d.Ciphertext, f.post())
	case "stuff":
		for len(f.texts) < 5*f.run.Workload.Capacity {
			shape.Add(d.Ciphertext, f.post())
		}
	case "negative":
		post := make(field.Vector, shape.Words())
		shape.Add(post, f.post())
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
	return d
}

// badShares gives one to seven servers a seed that the others do not get. With
// up to two it is admitted, and they must repair it.
func (f *forgery) badShares() *submission.Submission {
	d := f.draft(f.post())
	s := f.finish(d)
	for _, server := range f.victims() {
		held := d.Held(server)
		held.Seeds[f.plot.IntN(len(held.Seeds))][0] ^= 1
		s.Packets[server-1] = held.Seal(server, f.terms.SealingKeys[server-1])
	}
	return s
}

// split either sends two submissions through two entries at once, or signs a
// header that gives some servers fragments of another ciphertext.
func (f *forgery) split() []*submission.Submission {
	if f.scheme.Round%2 == 0 {
		return []*submission.Submission{f.honest(f.post()), f.honest(f.post())}
	}
	d, other := f.draft(f.post()), f.noise()
	d.Commit()
	fragment := make(field.Vector, f.scheme.FragmentLen())
	for _, server := range f.victims() {
		share.Fragment(fragment, other, server)
		d.Statement.FragmentHashes[server-1] = upload.HashFragment(d.Header, server, fragment)
	}
	d.Sign(f.key)
	return []*submission.Submission{d.Seal(f.terms.SealingKeys)}
}

// replay sends its own old submission or an honest client's latest, either as
// it was or signed anew as its own for this round.
func (f *forgery) replay() *submission.Submission {
	old := f.overheard()
	if old == nil || f.scheme.Round%2 == 0 {
		old = f.previous
	}
	if old == nil {
		return f.honest(table.Entry{})
	}
	if f.scheme.Round%4 < 2 {
		return old
	}
	header := *old.Header
	header.Round, header.Client = f.scheme.Round, f.number
	d := upload.Draft{Draft: &submission.Draft{Header: &header}, Scheme: f.scheme, Ciphertext: field.Words(old.Body)}
	d.Statement, _ = upload.ParseStatement(header.Claim) // it was an honest one
	d.Sign(f.key)
	return &submission.Submission{Header: &header, Body: old.Body, Packets: old.Packets}
}

// victims picks servers to cheat: mostly one or two, which leaves enough to be admitted.
func (f *forgery) victims() []int {
	counts := []int{1, 2, 2, 2, 3, share.Servers}
	servers := f.plot.Perm(share.Servers)[:counts[f.plot.IntN(len(counts))]]
	for i := range servers {
		servers[i]++
	}
	return servers
}

// post returns a new well-formed entry, with a text that no other has.
func (f *forgery) post() table.Entry {
	text := fmt.Sprintf("%s by attacker %d, round %d, no. %d", f.Kind, f.Index, f.scheme.Round, len(f.texts)+1)
	f.texts = append(f.texts, text)
	return f.scheme.Shape.NewEntry(record.Post{Text: text, Nonce: uint64(rand.Uint32())}, true, crand.Reader)
}

// noise returns a table of random words, the same for all of a gang.
func (f *forgery) noise() field.Vector {
	words := make(field.Vector, f.scheme.Shape.Words())
	for i := range words {
		words[i] = field.Word(f.plot.Uint64N(field.Q))
	}
	return words
}

func (f *forgery) draft(e table.Entry) *upload.Draft {
	d := f.scheme.Draw(f.number)
	d.Claim(e)
	d.Encrypt(e)
	return d
}

func (f *forgery) finish(d *upload.Draft) *submission.Submission {
	d.Commit()
	d.Sign(f.key)
	return d.Seal(f.terms.SealingKeys)
}

func (f *forgery) honest(e table.Entry) *submission.Submission { return f.finish(f.draft(e)) }
