package round

import (
	"context"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Shares has the share that each server released in one step, or nil.
type Shares [federation.Size][]byte

// A ShareVerifier reports whether a share is the one that its server should have released.
// It is called without the lock.
type ShareVerifier func(server int, share []byte) bool

// A step is one exchange of shares after the close.
type step struct {
	released bool
	heard    bool // some peer has sent a share
	untried  bool // shares have come since the last attempt to open them
	shares   Shares
	verifier ShareVerifier // nil until the step is opened
}

func (r *Round) step(n int) *step {
	if r.steps[n] == nil {
		r.steps[n] = new(step)
	}
	return r.steps[n]
}

// ReleaseShare sends the peers this server's share of a step, unless that was done before. It is
// the only way that a share enters the feed.
func (r *Round) ReleaseShare(step int, mine []byte) {
	if s := r.step(step); !s.released {
		s.released, s.untried, s.shares[r.Self-1] = true, true, mine
		r.appendToFeed(&wire.Share{Step: uint32(step), Bytes: mine})
	}
}

// PeerHasReleased reports whether any peer has sent a share of a step.
func (r *Round) PeerHasReleased(step int) bool { return r.steps[step] != nil && r.steps[step].heard }

// OpenShares releases this server's share of a step that has a name, and waits until [Round.TryOpen] succeeds.
func (r *Round) OpenShares(ctx context.Context, step int, mine []byte, open func(Shares) ShareVerifier) error {
	r.MarkStage(r.layout.Steps[step] + "_work")
	defer r.MarkStage(r.layout.Steps[step] + "_open")
	r.ReleaseShare(step, mine)
	return r.Await(ctx, func() bool { return r.TryOpen(step, open) })
}

// TryOpen calls open, without the lock, if more shares of a step have come. It reports whether open
// returned a verifier. The verifier then sees every share, late ones too, and the shares are let go.
func (r *Round) TryOpen(step int, open func(Shares) ShareVerifier) bool {
	s := r.step(step)
	if !s.untried {
		return false
	}
	var verifier ShareVerifier
	tried := s.shares
	s.untried = false
	if r.Unlocked(func() { verifier = open(tried) }); verifier == nil {
		return false
	}
	shares := s.shares
	s.verifier, s.shares, s.untried = verifier, Shares{}, false
	r.Go(func() {
		for i, share := range shares {
			r.verifyShare(verifier, i+1, share)
		}
	})
	return true
}

// handleShare takes in a share from a peer's feed. The peer may replace it in a later subscription.
func (r *Round) handleShare(from int, m *wire.Share) error {
	if limit := r.layout.Share(int(m.Step), r.mostClients()); limit == 0 || len(m.Bytes) > limit {
		return errUnexpected
	}
	if s := r.step(int(m.Step)); s.verifier != nil {
		r.verifyShare(s.verifier, from, m.Bytes)
	} else {
		s.shares[from-1], s.heard, s.untried = m.Bytes, true, true
		r.Changed.Broadcast()
	}
	return nil
}

// verifyShare reports the sender of a false share as a liar. A nil share is no lie.
func (r *Round) verifyShare(verifier ShareVerifier, from int, share []byte) {
	valid := true
	r.Unlocked(func() { valid = share == nil || verifier(from, share) })
	if !valid {
		r.ReportLie(from, LieShare, r.Number)
	}
}
