package factored

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
)

// A checkState is how far one check of a reveal has come.
type checkState struct {
	k           int
	commitments []ledger.Commitment // the first k, as this server has witnessed them; nil until then
	part        Part                // the next to open
	size        int                 // of this server's share of that part, once it is released
	opened      [numParts][]byte
}

func (c checkState) done() bool { return c.part == numParts }

// of returns the check that the opened coin gives. It is made anew for each use, because a liar can
// start every check of every slice at once.
func (c checkState) of(v tally.Reveal) tally.Check {
	return v.Check(c.k, tally.Coin(c.opened[PartCoin]))
}

// share returns this server's share of the next part. It is called without the lock.
func (c checkState) share(v tally.Reveal) ([]byte, error) {
	switch c.part {
	case PartCoin:
		return v.Coin(c.k), nil
	case PartBlinded:
		return c.of(v).Blinded()
	}
	return c.of(v).SketchShare(c.opened[PartBlinded]), nil
}

func (v *revealState) openedChecks() []checkState {
	return slices.DeleteFunc(slices.Clone(v.checks[:]), func(c checkState) bool { return !c.done() })
}

// witnessChecks tells the peers of each list of hashes that a check could use, whether or not this
// server needs the check. After the sheet, each fact also covers the sheet and how far it is widened.
func (s *reveals) witnessChecks() {
	r := s.r
	r.Await(s.ctx, func() bool {
		for n, v := range s.all {
			list := r.Commitments(n)
			for k := tally.FirstCheck; k <= len(list); k++ {
				if c := &v.checks[k-tally.FirstCheck]; c.commitments == nil && r.Witness(ledger.CheckFact(n, k), s.basis) {
					c.k, c.commitments = k, list[:k]
				}
			}
		}
		return false
	})
}

// runChecks is the one worker for all checks. It always takes the lowest reveal that can go on.
func (s *reveals) runChecks() {
	advance := func(v *revealState) bool {
		for i := range v.checks {
			if s.advance(v, &v.checks[i]) {
				return true
			}
		}
		return false
	}
	s.r.Await(s.ctx, func() bool {
		for s.ctx.Err() == nil && slices.ContainsFunc(s.all, advance) {
		}
		return false
	})
}

// advance releases or opens the next part of a check, and reports whether it could.
func (s *reveals) advance(v *revealState, c *checkState) bool {
	if c.commitments == nil || c.done() {
		return false
	}
	r, step := s.r, s.firstStep+CheckStep(PlaceOf(v.Number(), numSlices(s.kind.Shape, s.crowd.Len())), c.k, c.part)
	if c.size > 0 {
		var opened []byte
		if !r.TryOpen(step, opener(c.size, &opened)) {
			return false
		}
		c.opened[c.part], c.size = opened, 0
		c.part++
		r.Changed.Broadcast()
		return true
	}
	if !s.shouldRelease(v, c, step) {
		return false
	}
	var mine []byte
	var err error
	state := *c
	made := s.compute(func() { mine, err = state.share(v.Reveal) }) && err == nil
	if made && s.shouldRelease(v, c, step) { // the last product shares may have come meanwhile
		c.size, c.opened[PartBlinded] = len(mine), nil
		r.ReleaseShare(step, mine)
	}
	return true
}

// shouldRelease reports whether this server is to release its share of a step of a check: because it
// needs the check itself, or because a peer may.
func (s *reveals) shouldRelease(v *revealState, c *checkState, step int) bool {
	needed := len(s.r.Commitments(v.Number())) == c.k && v.needsCheck()
	if !needed && !s.r.PeerHasReleased(step) || v.lost > 0 {
		return false
	}
	// A liar who learned the coin before its hash was in the log could commit to an error that the
	// check cannot see. So this server's own ledger must have the hashes, and no fork may lack them.
	return s.r.Witnessed(ledger.CheckFact(v.Number(), c.k))
}
