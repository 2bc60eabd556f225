package attack

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// These attacks deal in every third round, and send bare claims in between, whether their dealings
// stand or not.

// next returns the draft of a well-formed post under one of the attacker's two dealings.
func (f *roundAttack) next(which int) *submission.Draft {
	s := &f.senders[which]
	if f.round%3 != 0 && s.Serves(f.round, f.number) {
		return f.fill(s.BareDraft(f.round), f.post())
	}
	*s = submission.Sender{Federation: f.run.Federation.ID(), Key: f.key, Life: f.life()}
	return f.fill(s.DealDraft(f.round, f.number), f.post())
}

// badMACs spoils the MACs of as many servers as can be spared, or one more in every fifth round. The
// victims must use the claim all the same, if the others admit it.
func (f *roundAttack) badMACs() *submission.Submission {
	s, victims := f.finish(f.next(0)), federation.Faulty
	if s.Dealing == nil && len(s.Body) == 0 {
		victims = federation.Size - federation.Faulty - 1
	}
	if f.round%5 == 0 {
		victims++
	}
	for _, i := range f.groupRand.Perm(federation.Size)[:victims] {
		s.MACs[i][0] ^= 1
	}
	return s
}

// badDealing spoils its dealings, by turns: two servers' packets, one end, and the signature.
func (f *roundAttack) badDealing(tables tableForger) *submission.Submission {
	d := f.next(0)
	if d.Dealing == nil {
		return f.finish(d)
	}
	keys := f.terms.SealingKeys
	switch f.dealings++; f.dealings % 3 {
	case 1:
		for _, i := range f.groupRand.Perm(federation.Size)[:federation.Faulty] {
			keys[i] = nil
		}
	case 2:
		d.Dealing.Ends[f.groupRand.IntN(submission.Pairs)][0] ^= 1
		d.Dealing.Sign(f.key)
		d.Header.Dealing = d.Dealing.Hash()
		tables.rebind(d)
	default:
		d.Dealing.Signature[0] ^= 1
	}
	return d.Seal(keys)
}

// twoDealings deals twice at once, and then claims under both. Two servers can open only the second
// dealing, and the other five only the first. The two must repair the first, and not use what they have.
func (f *roundAttack) twoDealings() (both []*submission.Submission) {
	victims := f.groupRand.Perm(federation.Size)[:federation.Faulty]
	for which := range f.senders {
		keys := f.terms.SealingKeys
		for i := range keys {
			if slices.Contains(victims, i) != (which == 1) {
				keys[i] = nil
			}
		}
		both = append(both, f.next(which).Seal(keys))
	}
	return both
}
