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
	// rebind makes a replayed claim fit a header that now names this client and round.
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
		other, pairs := *d, submission.PairsOf(server)
		other.Roots[pairs[f.groupRand.IntN(len(pairs))]][0] ^= 1
		s.Packets[server-1] = other.Packet(server, f.terms.SealingKeys[server-1])
	}
	return s
}

// replay returns the attacker's own old submission or an honest client's latest. It is either
// unchanged, or signed anew as the attacker's for this round.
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
	tables.rebind(&submission.Draft{Header: &header, Body: old.Body})
	header.Sign(f.key)
	return &submission.Submission{Header: &header, Body: old.Body, Packets: old.Packets}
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

// newDraft returns a draft with nothing in it but fresh seeds.
func (f *roundAttack) newDraft() *submission.Draft {
	return submission.NewDraft(f.run.Federation.ID(), f.round, f.number)
}

// honest returns the draft that the real client would make of a post.
func (f *roundAttack) honest(post record.Post) *submission.Draft {
	d, padded := f.newDraft(), record.Pad(post)
	encoder.For(f.run.Federation, f.round, f.terms).Fill(d, &padded)
	return d
}

// empty returns an honest submission with no post.
func (f *roundAttack) empty() *submission.Submission { return f.finish(f.honest(record.Post{})) }

func (f *roundAttack) finish(d *submission.Draft) *submission.Submission {
	d.Header.Sign(f.key)
	return d.Seal(f.terms.SealingKeys)
}
