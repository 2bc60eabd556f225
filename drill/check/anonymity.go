package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
)

// No history can show that a source is anonymous. These rules are the parts of that promise that one can show.

// crowd: no round is opened for fewer participants than the minimum.
func (c *checker) crowd() {
	for _, r := range c.Rounds {
		if r.Participants < c.w.MinCrowd && (r.Status == history.Published || r.Count > 0) {
			c.fail("round %d was opened with only %d participants", r.Round, r.Participants)
		}
	}
}

// sortedPosts: the order of a round's posts says nothing about their senders.
func (c *checker) sortedPosts() {
	for _, r := range c.Rounds {
		if !slices.IsSorted(r.Posts) {
			c.fail("the posts of round %d are not sorted", r.Round)
		}
	}
}

// patientRetry: a client sends a post again only on the word of a co-signed round, never because it
// tired of waiting. The client first skips a round.
func (c *checker) patientRetry() {
	for _, post := range c.posts {
		sent := slices.Concat(post.Saved, post.Retried, post.Published)
		for _, retry := range post.Retried {
			r, seen := c.Round(retry.Round)
			if seen && c.beforeClose(retry, r) || !seen && !c.afterTheEnd(retry.Round) {
				c.fail("post %d was given up for round %d before that round was decided", retry.Post, retry.Round)
			} else if inRound(sent, retry.Round+1) {
				c.fail("post %d was not in round %d, and went in the very next", retry.Post, retry.Round)
			}
		}
		for _, first := range post.Saved {
			again := slices.ContainsFunc(post.Saved, func(s history.Event) bool { return s.Round > first.Round })
			if again && !inRound(post.Retried, first.Round) {
				c.fail("post %d was sent again, though round %d had not turned it down", first.Post, first.Round)
			}
		}
	}
}

// oneARound: a client sends at most one post in a round.
func (c *checker) oneARound() {
	type slot struct {
		client uint32
		round  uint64
	}
	sent := map[slot]int{} // the post's number
	for _, post := range c.posts {
		client := post.Posted[0].Client
		if client == 0 {
			continue // 0 stands for every client that had not yet enrolled
		}
		for _, e := range slices.Concat(post.Retried, post.Published) {
			if other, taken := sent[slot{client, e.Round}]; taken && other != e.Post {
				c.fail("client %d had the posts %d and %d in round %d", client, other, e.Post, e.Round)
			}
			sent[slot{client, e.Round}] = e.Post
		}
	}
}
