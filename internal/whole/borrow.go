package whole

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A server that comes back in the middle of a round lacks every fragment, and
// repairing them one by one would move three times the round's bytes. But sums of
// fragments lie on quadratics too. If five peers agree on a bucket's, this
// server's own follows, for a hundredth of that. Two liars can deny it the five,
// which is why this is only a short cut. Fragments are ciphertext, so it opens
// nothing secret.

// mayBorrow reports whether borrowing is worth a try. It is not before five have
// signed the bucket, nor soon after a failure: the others may be waiting for this
// server's repair.
func (s *sums) mayBorrow(b *round.Bucket) bool {
	return b.Signed >= federation.Quorum && s.Since(s.borrowFailed) >= round.ProgressTimeout
}

// borrowSum returns this server's fragment sum of a bucket from those of five
// peers, or nil.
func (s *sums) borrowSum(b *round.Bucket) (own field.Vector) {
	if !s.Acquire(s.Undecided, &s.Repairs) {
		return nil
	}
	defer s.Repairs.Release()
	if !s.mayBorrow(b) {
		return nil
	}
	var lent round.Shares
	size, request := s.scheme.FragmentLen(), &wire.WantBucket{Round: s.Number, Bucket: uint32(b.Index)}
	s.Hedge(s.Undecided, round.HedgedRequest{
		Peers: s.Others, First: len(s.Others), Linger: round.HedgeDelay,
		Done: func() bool { return own != nil },
		Ask: func(ctx context.Context, from int, _ func()) bool {
			round.Call(ctx, s.Host, from, request, wire.Small+field.ElementSize*size, func(m *wire.Held) error {
				if lent[from-1] != nil {
					return errors.New("a second sum")
				}
				lent[from-1] = m.Attachment
				return nil
			})
			if own == nil {
				if sum := s.ownSum(lent); sum != nil {
					own = sum
				}
			}
			return true
		},
	})
	if own == nil {
		s.borrowFailed = s.Now()
	}
	return own
}

// ownSum returns the fragment sum that follows from five of the peers', or nil.
func (s *sums) ownSum(lent round.Shares) (own field.Vector) {
	var liars []int
	s.Unlocked(func() {
		opened, agrees := open(lent, s.scheme.FragmentLen())
		if opened == nil {
			return
		}
		for i, sum := range lent {
			if len(sum) > 0 && !agrees(i+1, sum) {
				liars = append(liars, i+1)
			}
		}
		own = make(field.Vector, s.scheme.FragmentLen())
		share.Fragment(own, slices.Concat(opened.Coefficients[:]...), s.Self)
	})
	for _, liar := range liars {
		s.ReportLie(liar, round.LieRepair, s.Number)
	}
	return own
}

// ServeBucket sends a peer the sum of this server's fragments of a bucket, if it has that sum.
func (s *sums) ServeBucket(to int, index uint32, conn wire.Sender) error {
	b := s.buckets[int(index)]
	if b == nil || !s.WaitToSend(to, b.fragment.Bytes()) {
		return nil
	}
	return s.Send(conn, &wire.Held{Attachment: b.fragment.Bytes()})
}
