package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// wellFormed are the attacks whose one post is as good as an honest client's, if tables are factored.
var wellFormed = []string{"bad-shares", "cancel", "collide", "blanket", "spam"}

// noJam: nobody chooses cells in a factored table, so a published round has every post that
// it admitted, even those of colluders who tried to jam each other.
func (c *checker) noJam() {
	for _, r := range c.Rounds {
		if r.Unrecovered > 0 {
			c.fail(Delivery, "round %d of factored tables left posts unrecovered", r.Round)
		}
	}
	for _, a := range c.Attacks {
		r, _ := c.Round(a.Round)
		if a.Admitted && r.Status == history.Published && slices.Contains(wellFormed, a.Kind) &&
			slices.ContainsFunc(a.Texts, func(text string) bool { return !slices.Contains(r.Posts, text) }) {
			c.fail(Delivery, "round %d admitted the %s post of client %d and did not publish it", a.Round, a.Kind, a.Client)
		}
	}
}

// overLimit reports whether a round had more posts than a factored table must carry. One
// that fails gives no count, so the clients' own word is taken.
func (c *checker) overLimit(r history.Event) bool {
	posts := 0
	for _, j := range c.Posts {
		if inRound(j.Saved, r.Round) {
			posts++
		}
	}
	attackers := map[uint32]bool{} // whatever one tries, a round takes one post of it
	for _, a := range c.Attacks {
		if a.Round == r.Round && a.Admitted && len(a.Texts) > 0 && !slices.Contains(workload.Convictable, a.Kind) {
			attackers[a.Client] = true
		}
	}
	return posts+len(attackers) > 3*r.Capacity
}
