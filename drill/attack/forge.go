package attack

import (
	"fmt"
	"math/rand/v2"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// A tableForger makes the attacks that depend on the kind of table. Its drafts have the
// right hashes, so that nothing but the audit can find fault with them.
type tableForger interface {
	// malformed returns a draft for a convictable attack, or for cancel.
	malformed() *submission.Draft
	// jam returns a draft of a well-formed post. In each lane, choose picks its cell.
	jam(choose func(cells int) int) *submission.Draft
	// split returns submissions that give the victims another table than the rest.
	split(victims []int) []*submission.Submission
	// rebind makes a claim fit a header that has changed.
	rebind(*submission.Draft)
}

var forgers = map[federation.Tables]func(*roundAttack) tableForger{
	federation.Factored: forgeFactored, federation.Whole: forgeWhole,
}

// A roundAttack makes what one attacker sends in one round.
type roundAttack struct {
	*attacker
	round     uint64
	terms     record.Terms
	groupRand *rand.Rand // the same for every member of the attacker's group
	texts     []string   // of the well-formed posts made so far
}

// make returns the attack's submissions. Each goes to a different entry server.
func (f *roundAttack) make() []*submission.Submission {
	tables := forgers[f.run.Federation.Tables](f)
	var d *submission.Draft
	switch f.Kind {
	case "split":
		if f.round%2 == 0 { // two submissions, through two entries at once
			return []*submission.Submission{f.finish(f.honest(f.post())), f.finish(f.honest(f.post()))}
		}
		return tables.split(f.victims())
	case "replay":
		return []*submission.Submission{f.replay(tables)}
	case "bad-shares":
		return []*submission.Submission{f.badShares()}
	case "bad-macs":
		return []*submission.Submission{f.badMACs()}
	case "bad-dealing":
		return []*submission.Submission{f.badDealing(tables)}
	case "two-dealings":
		return f.twoDealings()
	case "collide":
		d = tables.jam(f.groupRand.IntN)
	case "blanket":
		d = tables.jam(func(cells int) int { return f.Group / 3 % cells }) // no two groups waste a cell on each other
	case "spam":
		d = f.honest(f.post())
	default:
		d = tables.malformed()
	}
	return []*submission.Submission{f.finish(d)}
}

// badShares gives between one and seven servers a root that the other servers do not get. With up
// to two victims the submission is admitted, and the victims must repair it.
func (f *roundAttack) badShares() *submission.Submission {
	d := f.honest(f.post())
	s := f.finish(d)
	for _, server := range f.victims() {
		roots := d.Roots.Of(server)
		roots[f.groupRand.IntN(len(roots))][0] ^= 1
		s.Packets[server-1] = roots.Seal(d.Header.Dealing, server, f.terms.SealingKeys[server-1])
	}
	return s
}

// replay returns the attacker's own old submission or an honest client's latest. It is either
// unchanged, or comes with its dealing's ends and packets, signed anew as the attacker's for this round.
func (f *roundAttack) replay(tables tableForger) *submission.Submission {
	old := f.intercepted()
	if old == nil || f.round%2 == 0 {
		old = f.previous
	}
	if old == nil {
		return f.empty()
	}
	if f.round%4 < 2 {
		return old
	}
	header := *old.Header
	header.Round, header.Client = f.round, f.number
	dealt := old
	if old.Dealing == nil && f.stolen != nil {
		dealt = f.stolen
	}
	anew := &submission.Submission{Header: &header, MACs: old.MACs, Body: old.Body, Packets: dealt.Packets}
	if dealt.Dealing != nil {
		anew.Dealing = f.newDraft().Dealing
		anew.Dealing.Ends = dealt.Dealing.Ends
		anew.Dealing.Sign(f.key)
		header.Dealing = anew.Dealing.Hash()
	}
	tables.rebind(&submission.Draft{Header: &header, Body: old.Body})
	return anew
}

// victims picks servers to cheat: mostly one or two, so that enough are left to admit the
// submission.
func (f *roundAttack) victims() []int {
	counts := []int{1, 2, 2, 2, 3, federation.Size}
	servers := f.groupRand.Perm(federation.Size)[:counts[f.groupRand.IntN(len(counts))]]
	for i := range servers {
		servers[i]++
	}
	return servers
}

// post returns a new post, with a text that no other has.
func (f *roundAttack) post() record.Post {
	text := fmt.Sprintf("%s by attacker %d, round %d, no. %d", f.Kind, f.Index, f.round, len(f.texts)+1)
	f.texts = append(f.texts, text)
	return record.Post{Text: text, Nonce: uint64(rand.Uint32())}
}

func (f *roundAttack) life() int { return submission.Life(f.run.Federation.Period) }

// newDraft returns a draft with nothing in it but a fresh dealing and its seeds.
func (f *roundAttack) newDraft() *submission.Draft {
	d := submission.NewDraft(f.run.Federation.ID(), f.round, f.number)
	d.Deal(f.key, f.life())
	return d
}

// honest returns the draft that the real client would make of a post.
func (f *roundAttack) honest(post record.Post) *submission.Draft { return f.fill(f.newDraft(), post) }

func (f *roundAttack) fill(d *submission.Draft, post record.Post) *submission.Draft {
	encoder.For(f.run.Federation, f.round, f.terms).Fill(d, new(record.Pad(post)))
	return d
}

// empty returns an honest submission with no post.
func (f *roundAttack) empty() *submission.Submission { return f.finish(f.honest(record.Post{})) }

func (f *roundAttack) finish(d *submission.Draft) *submission.Submission {
	return d.Seal(f.terms.SealingKeys)
}
