package check

import (
	"reflect"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// inOrder: every reader sees rounds 0, 1, 2, … with no gap, and their dates never go back.
func (c *checker) inOrder() {
	for server, seen := range inKeyOrder(c.Readers) {
		next := uint64(0)
		for _, r := range seen {
			if r.Round != next {
				c.fail("the reader of server %d saw round %d when round %d was next", server, r.Round, next)
			}
			next = r.Round + 1
		}
	}
	for _, r := range c.Rounds {
		if next, seen := c.Round(r.Round + 1); seen && next.Closed < r.Closed {
			c.fail("round %d closed before round %d", next.Round, r.Round)
		}
	}
}

// sameForAll: readers differ only in when they saw a round, and in who had signed their copy.
func (c *checker) sameForAll() {
	content := func(r history.Event) history.Event {
		r.T, r.Server, r.Signers = 0, 0, nil
		return r
	}
	for server, seen := range inKeyOrder(c.Readers) {
		for _, r := range seen {
			if first, _ := c.Round(r.Round); !reflect.DeepEqual(content(r), content(first)) {
				c.fail("servers %d and %d differ on round %d", first.Server, server, r.Round)
			}
		}
	}
}

// fiveSigners: no reader accepts a round that fewer than five servers signed.
func (c *checker) fiveSigners() {
	for server, seen := range inKeyOrder(c.Readers) {
		for _, r := range seen {
			if !quorum(r.Signers) {
				c.fail("round %d from server %d is signed only by %v", r.Round, server, r.Signers)
			}
		}
	}
}

// allOrNothing: a round is published, or else it is aborted and has no posts.
func (c *checker) allOrNothing() {
	for _, r := range c.Rounds {
		switch {
		case r.Status == history.Published:
		case r.Status != history.Aborted:
			c.fail("round %d has the status %q", r.Round, r.Status)
		case len(r.Posts) > 0:
			c.fail("round %d from server %d aborted, yet has posts", r.Round, r.Server)
		}
	}
}

// trueDate: a record does not claim that its posts existed before they were written.
// Its date lies between its deadline and the moment when a reader saw it.
func (c *checker) trueDate() {
	for _, r := range c.Rounds {
		if r.Closed < deadline(r) {
			c.fail("round %d is dated before its deadline", r.Round)
		}
		if c.beforeClose(r, r) {
			c.fail("round %d is dated after a reader saw it", r.Round)
		}
	}
	for _, post := range c.posts {
		written := post.Posted[0].T
		for _, p := range post.Published {
			if r, seen := c.Round(p.Round); seen && r.Closed < written-clockSlack {
				c.fail("round %d is dated %.1f s before post %d was written", r.Round, written-r.Closed, p.Post)
			}
		}
	}
}

// eras: a change of operator costs two opening rounds in a row, and nothing is saved in those.
// allWasPlayed counts the changes.
func (c *checker) eras() {
	opening := c.openingRounds()
	for pair := range slices.Chunk(opening, 2) {
		if len(pair) < 2 || pair[1] != pair[0]+1 {
			c.fail("round %d opens an era, and the next one does not", pair[0])
		}
	}
	for _, post := range c.posts {
		for _, s := range post.Saved {
			if slices.Contains(opening, s.Round) {
				c.fail("post %d was saved in round %d, which only opens an era", s.Post, s.Round)
			}
		}
	}
}

func (c *checker) openingRounds() (numbers []uint64) {
	for _, r := range c.runRounds {
		if r.Why == history.Opening {
			numbers = append(numbers, r.Round)
		}
	}
	return numbers
}

// catchesUp: every server that is well at the end has served the last round.
func (c *checker) catchesUp() {
	faulty := c.Faulty(c.End.T-c.recovery(), c.End.T)
	for server := 1; server <= 7; server++ {
		seen := c.Readers[server]
		caughtUp := len(seen) > 0 && seen[len(seen)-1].Round >= c.End.Round
		if !caughtUp && !slices.Contains(faulty, server) {
			c.fail("server %d is well, but never served round %d", server, c.End.Round)
		}
	}
}

// freshAnswers: no server calls a round the newest if a reader had the next before the question was asked.
// One clock times both. Liars and retired servers promise nothing.
func (c *checker) freshAnswers() {
	hostile := c.ofKind(workload.Hostile...)
	for _, m := range c.measurements {
		a := m.Answer
		if a == nil || slices.Contains(hostile.Faulty(a.Asked-clockSlack, m.T), a.Server) || m.T >= c.replaced(a.Server) {
			continue
		}
		if next, seen := c.Round(a.Round + 1); seen && next.T < a.Asked {
			c.fail("server %d called round %d the newest, %.1f s after the next was out", a.Server, a.Round, a.Asked-next.T)
		}
	}
}
