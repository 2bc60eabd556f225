package ledger

import (
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// Two copies of a client's folder must not get one post into two rounds in a row. Two sets of three passes
// need not share an honest server, so the ledger compares the claims itself.
// See "An old or copied folder" in docs/protocol/client.md.

// admitted says with which claim a number was admitted to a round. Round 0 admits nobody.
type admitted struct {
	round          uint64
	name, previous submission.Name
}

// lastAdmissions are a number's admissions to its two latest rounds, the latest first. Two rounds are open
// at once, so these include any to the rounds on either side of an open round that has not admitted it.
type lastAdmissions [2]admitted

func (last *lastAdmissions) add(a admitted) {
	if last[1] = a; a.round > last[0].round {
		last[0], last[1] = a, last[0]
	}
}

func (last *lastAdmissions) include(round uint64) bool {
	return last[0].round == round || last[1].round == round
}

// showCopy reports whether one folder cannot have made both an item for a round and these admissions.
func (last *lastAdmissions) showCopy(round uint64, item *batch.Item) bool {
	for _, a := range last {
		if a.round == round-1 && !submission.MayFollow(item.Previous, a.name) ||
			a.round == round+1 && !submission.MayFollow(a.previous, item.Name) {
			return true
		}
	}
	return false
}
