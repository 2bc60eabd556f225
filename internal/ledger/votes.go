package ledger

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// A motionVote is an operator's vote for a motion, which five votes carry. V is the vote's own type:
// [NewsroomVote], [RemovalVote] or [ChangeVote]. A [VoidVote] needs none of this: it is one bit
// in its round, and lasts as long as the round does.
type motionVote[V any] interface {
	Statement
	// SameMotion reports whether two votes count together.
	SameMotion(V) bool
	expiry() time.Time
}

// pendingVotes holds the votes of one kind that have neither carried nor expired. Server n's are
// at n-1, oldest first.
//
// A server may back several rival motions. If a later vote replaced an earlier vote, a
// block's proposer could undo the later by replaying the earlier.
type pendingVotes[V motionVote[V]] [federation.Size][]V

// check refuses a vote that has expired, or whose motion the server backs already.
func (p *pendingVotes[V]) check(vote V, from int, now time.Time) error {
	if !vote.expiry().After(now) {
		return errors.New("the vote has already lapsed; check this machine's clock")
	}
	return effectIf(!slices.ContainsFunc(p[from-1], vote.SameMotion))
}

// cast adds a vote, and returns the servers that now back its motion.
func (p *pendingVotes[V]) cast(vote V, from int) serverSet {
	p[from-1] = append(p[from-1], vote)
	return p.voters(vote)
}

// voters returns the servers that back a vote's motion.
func (p *pendingVotes[V]) voters(vote V) (voters serverSet) {
	for i, votes := range p {
		if slices.ContainsFunc(votes, vote.SameMotion) {
			voters |= setOf(i + 1)
		}
	}
	return voters
}

func (p *pendingVotes[V]) deleteFunc(del func(V) bool) {
	for i := range p {
		p[i] = slices.DeleteFunc(p[i], del)
	}
}

func (p *pendingVotes[V]) expire(now time.Time) {
	p.deleteFunc(func(vote V) bool { return !vote.expiry().After(now) })
}

// motions yields each motion, as its lowest-numbered voter cast it, with its voters in ascending order.
func (p *pendingVotes[V]) motions() iter.Seq2[V, []int] {
	return func(yield func(V, []int) bool) {
		for i, votes := range p {
			for _, vote := range votes {
				if voters := p.voters(vote).servers(); voters[0] == i+1 && !yield(vote, voters) {
					return
				}
			}
		}
	}
}

// serialize writes one server's votes, or reads at most limit of them.
func (p *pendingVotes[V]) serialize(c *coder.Coder, server, limit int) {
	coder.List(c, &p[server-1], limit, 1, func(vote *V) { serializeStatement(c, vote) })
}
