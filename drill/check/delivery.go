package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// fiveReceipts: a post is called saved only once it is written, and five servers have given receipts.
func (c *checker) fiveReceipts() {
	for _, post := range c.posts {
		for _, s := range post.Saved {
			if !quorum(s.Servers) {
				c.fail("post %d was called saved with receipts from only %v", s.Post, s.Servers)
			}
			if s.T < post.Posted[0].T-clockSlack {
				c.fail("post %d was called saved before it was written", s.Post)
			}
		}
	}
}

// neverSilent: the sender of a saved post learns whether that round carried it.
func (c *checker) neverSilent() {
	for _, post := range c.posts {
		for _, s := range post.Saved {
			if c.neverHeard(post, s.Round) {
				c.fail("post %d was saved in round %d, and its sender never heard what became of it", s.Post, s.Round)
			}
		}
	}
}

// neverHeard reports whether a sender had time to hear what became of its post in a round, and did not.
func (c *checker) neverHeard(post *history.PostEvents, round uint64) bool {
	return !inRound(post.Published, round) && !inRound(post.Retried, round) && !c.noTimeToHear(round)
}

// savedIsKept: a published round leaves out no more saved posts than it counts as unrecovered.
func (c *checker) savedIsKept() {
	leftOut := map[uint64]int{} // by round
	for _, post := range c.posts {
		for _, s := range post.Saved {
			for _, retry := range post.Retried {
				if retry.Round == s.Round {
					leftOut[s.Round]++
				}
			}
		}
	}
	for _, r := range c.Rounds {
		if n := leftOut[r.Round]; r.Status == history.Published && n > r.Unrecovered {
			c.fail("round %d left out %d saved posts, but owns to only %d", r.Round, n, r.Unrecovered)
		}
	}
}

// noEarlyWord: a client calls its post published only once a published round has closed.
// One that does not read never sees the text, so it could be wrong about that.
func (c *checker) noEarlyWord() {
	for _, post := range c.posts {
		for _, p := range post.Published {
			switch r, seen := c.Round(p.Round); {
			case !seen && !c.afterTheEnd(p.Round):
				c.fail("post %d was called published in round %d, which no reader saw", p.Post, p.Round)
			case seen && (r.Status != history.Published || c.beforeClose(p, r)):
				c.fail("post %d was called published in round %d, which was not out", p.Post, p.Round)
			}
		}
	}
}

// wellFormed are the attacks whose one post is as good as an honest client's.
var wellFormed = []string{"bad-shares", "bad-macs", "bad-dealing", "cancel", "collide", "blanket", "spam"}

// noJam: nobody chooses cells in a sheet, so a published round has every post that
// it admitted, even those of colluders who tried to jam each other.
func (c *checker) noJam() {
	for _, r := range c.Rounds {
		if r.Unrecovered > 0 {
			c.fail("round %d left posts unrecovered", r.Round)
		}
		absent := func(text string) bool { return !slices.Contains(r.Posts, text) }
		for _, a := range c.attacks[r.Round] {
			owed := a.Admitted && r.Status == history.Published && slices.Contains(wellFormed, a.Kind)
			if owed && slices.ContainsFunc(a.Texts, absent) {
				c.fail("round %d admitted the %s post of client %d and did not publish it", r.Round, a.Kind, a.Client)
			}
		}
	}
}

// exactlyOnce: every post is published by the end of the run, and none twice. An outage that cuts
// the run short excuses a post that is still on its way, but not one that an earlier round dropped.
func (c *checker) exactlyOnce() {
	for _, post := range c.posts {
		handed := post.Posted[0]
		dropped := slices.ContainsFunc(post.Saved, func(s history.Event) bool { return c.neverHeard(post, s.Round) })
		if n := len(post.Published); n > 1 {
			c.fail("post %d was published %d times", handed.Post, n)
		} else if c.unconfirmed(post) && (dropped || !c.cutShort()) {
			c.fail("post %d of client %d was not published by the end of the run", handed.Post, handed.Client)
		}
	}
}

// unconfirmed reports whether a post's sender did not find it in any round of the run.
func (c *checker) unconfirmed(post *history.PostEvents) bool {
	return len(post.Published) == 0 || post.Published[0].Round > c.End.Round
}

// textsAddUp: a round has exactly the texts that senders saw in it, and at most one of each
// attacker that it let pass. Counting catches a doubled post even when all texts are equal.
// A post that its sender never confirmed may be in any one round: exactlyOnce reports it.
func (c *checker) textsAddUp() {
	confirmed := map[uint64][]string{} // by round
	unconfirmed := map[string]int{}    // by text
	for _, post := range c.posts {
		text := post.Posted[0].Text
		for _, p := range post.Published {
			confirmed[p.Round] = append(confirmed[p.Round], text)
		}
		if c.unconfirmed(post) {
			unconfirmed[text]++
		}
	}
	for _, r := range c.Rounds {
		surplus := map[string]int{} // by text
		for _, text := range r.Posts {
			surplus[text]++
		}
		for _, text := range confirmed[r.Round] {
			surplus[text]--
		}
		c.discountAttackers(r, surplus)
		for text, n := range inKeyOrder(surplus) {
			switch {
			case n < 0:
				c.fail("%q was called published in round %d, which does not have it", text, r.Round)
			case n > unconfirmed[text]:
				c.fail("round %d has %q, which is doubled or invented", r.Round, text)
			default:
				unconfirmed[text] -= n
			}
		}
	}
}

// discountAttackers takes from a round's surplus of texts one for each attacker that may have a post in it.
func (c *checker) discountAttackers(r history.Event, surplus map[string]int) {
	counted := map[uint32]bool{}
	for _, a := range c.attacks[r.Round] {
		malformed := slices.Contains(workload.Convictable, a.Kind)
		if malformed || a.Kind == "replay" || slices.Contains(r.Excluded, a.Client) || c.barred(a.Client, r.Round) {
			continue
		}
		for _, text := range a.Texts {
			if surplus[text] > 0 && !counted[a.Client] {
				surplus[text]--
				counted[a.Client] = true
			}
		}
	}
}
