package check

import (
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

func inRound(events []history.Event, round uint64) bool {
	return slices.ContainsFunc(events, func(e history.Event) bool { return e.Round == round })
}

// delivery: each post comes out exactly once, a saved one in the round that
// saved it unless its sender is told, and nothing else comes out.
func (c *checker) delivery() {
	confirmed := map[uint64]map[string]int{} // by round and text
	passedOver := map[uint64]int{}           // by round: saved posts that it did not carry
	unconfirmed := map[string]int{}          // by text
	for _, j := range c.journeys() {
		post := j.Handed[0]
		for _, s := range j.Saved {
			if !quorum(s.Servers) {
				c.fail(Delivery, "post %d was called saved with receipts from only %v", post.Post, s.Servers)
			}
			switch {
			case inRound(j.Published, s.Round):
			case inRound(j.Retried, s.Round):
				passedOver[s.Round]++
			case s.Round <= c.End.Round && !c.excused(c.End.T, c.End.T):
				c.fail(Delivery, "post %d was saved in round %d, and its sender never heard what became of it", post.Post, s.Round)
			}
		}
		switch {
		case len(j.Published) > 1:
			c.fail(Delivery, "post %d was published %d times", post.Post, len(j.Published))
		case len(j.Published) == 0 || j.Published[0].Round > c.End.Round:
			unconfirmed[post.Text]++
			if !c.excused(c.End.T, c.End.T) {
				c.fail(Delivery, "post %d of client %d was not published by the end of the run", post.Post, post.Client)
			}
		}
		for _, p := range j.Published {
			if confirmed[p.Round] == nil {
				confirmed[p.Round] = map[string]int{}
			}
			confirmed[p.Round][post.Text]++
		}
	}
	for _, number := range slices.Sorted(maps.Keys(confirmed)) {
		if _, seen := c.Round(number); !seen && number <= c.End.Round {
			c.fail(Delivery, "posts were called published in round %d, which no reader saw", number)
		}
	}
	for _, r := range c.Rounds {
		c.account(r, confirmed[r.Round], unconfirmed)
		if n := passedOver[r.Round]; r.Status == history.Published && n > r.Unrecovered {
			c.fail(Delivery, "round %d left out %d saved posts, but owns to only %d", r.Round, n, r.Unrecovered)
		}
	}
}

// account matches a round's texts with those whose senders saw them in it. The
// rest must be attackers', or belong to posts whose senders never confirmed them.
func (c *checker) account(r history.Event, confirmed, unconfirmed map[string]int) {
	left := map[string]int{}
	for _, text := range r.Posts {
		left[text]++
	}
	for _, text := range slices.Sorted(maps.Keys(confirmed)) {
		if left[text] -= confirmed[text]; left[text] < 0 {
			c.fail(Delivery, "%q was called published in round %d, which does not have it", text, r.Round)
		}
	}
	for _, a := range c.Attacks {
		if a.Round == r.Round && !slices.Contains(r.Excluded, a.Client) {
			for _, text := range a.Texts {
				left[text]--
			}
		}
	}
	for _, text := range slices.Sorted(maps.Keys(left)) {
		if n := left[text]; n > unconfirmed[text] {
			c.fail(Delivery, "round %d has %q, which is doubled or invented", r.Round, text)
		} else if n > 0 {
			unconfirmed[text] -= n
		}
	}
}

// anonymity covers what of that promise a history can show: no round opens on
// too small a crowd, the order of posts says nothing, and a client sends a post
// again only on the word of a co-signed round, never because it tired of waiting.
func (c *checker) anonymity() {
	for _, r := range c.Rounds {
		if r.Participants < c.w.MinCrowd && (r.Status == history.Published || r.Count > 0) {
			c.fail(Anonymity, "round %d was opened with only %d participants", r.Round, r.Participants)
		}
		if !slices.IsSorted(r.Posts) {
			c.fail(Anonymity, "the posts of round %d are not sorted", r.Round)
		}
	}
	for _, j := range c.journeys() {
		for _, told := range j.Retried {
			r, seen := c.Round(told.Round)
			if seen && told.T < r.Closed-clockSlack || !seen && told.Round <= c.End.Round {
				c.fail(Anonymity, "post %d was given up for round %d before that round was decided", told.Post, told.Round)
			}
		}
		for _, first := range j.Saved {
			again := slices.ContainsFunc(j.Saved, func(s history.Event) bool { return s.Round > first.Round })
			if again && !inRound(j.Retried, first.Round) {
				c.fail(Anonymity, "post %d was sent again, though round %d had not turned it down", first.Post, first.Round)
			}
		}
	}
}

// exclusion: a malformed table is convicted by the round that admits it, its
// sender is in no round from two rounds later, and nobody else is convicted.
func (c *checker) exclusion() {
	byClient := map[uint32][]history.Event{}
	for _, a := range c.Attacks {
		byClient[a.Client] = append(byClient[a.Client], a)
	}
	convicted := map[uint32]uint64{} // in which round first
	for _, r := range c.Rounds {
		for _, client := range r.Excluded {
			if !inRound(byClient[client], r.Round) {
				c.fail(Exclusion, "round %d convicted client %d, which was honest in it", r.Round, client)
			}
			if first, before := convicted[client]; !before {
				convicted[client] = r.Round
			} else if r.Round >= first+2 {
				c.fail(Exclusion, "client %d was convicted in round %d, and was still in round %d", client, first, r.Round)
			}
		}
	}
	unpunished := map[uint32]int{}
	for _, a := range c.Attacks {
		first, caught := convicted[a.Client]
		if caught && a.Admitted && a.Round >= first+2 {
			c.fail(Exclusion, "client %d was convicted in round %d, and got receipts for round %d", a.Client, first, a.Round)
		}
		r, seen := c.Round(a.Round)
		if !seen || r.Why == history.GaveUp || r.Why == history.Stalled || !slices.Contains(workload.Convictable, a.Kind) {
			continue
		}
		if a.Admitted && !slices.Contains(r.Excluded, a.Client) {
			c.fail(Exclusion, "round %d admitted the %s table of client %d and did not convict it", a.Round, a.Kind, a.Client)
		}
		if (!caught || a.Round < first) && len(c.Faulty(c.opened(r)-Rejoin, r.T)) == 0 {
			if unpunished[a.Client]++; unpunished[a.Client] == 3 {
				c.fail(Exclusion, "client %d sent %s tables for three rounds and was not convicted", a.Client, a.Kind)
			}
		}
	}
}
