package tally

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

// A Sum is all that a server needs, beside its seeds and the verdict, to reveal the texts. It holds
// no secret. Servers sync the sum before they vote, and the verdict names the sum by its hash.
type Sum struct {
	// Coin is the audit's, which gives the shifts. After the verdict, five shares of the coin may
	// never exist again.
	Coin claim.Coin
	Tags []gf.Element // ascending
	Plan *table.Plan
}

const sumHeader = len(claim.Coin{}) + 4

// MaxSum returns the length of the longest sum of a round.
func MaxSum(w table.Width) int { return sumHeader + w.Cells()*gf.ElementSize }

// NewSum peels a round's table of tags. It reports false if the round is overfull.
func (r *Round) NewSum(coin claim.Coin, tags []byte) (*Sum, bool) {
	peeled, ok := table.Peel(r.Width, tags)
	if !ok {
		return nil, false
	}
	plan, ok := table.NarrowestPlan(peeled, r.Width)
	return &Sum{coin, peeled, plan}, ok
}

// Bytes returns the sum's encoding.
func (s *Sum) Bytes() []byte {
	return gf.Append(binary.BigEndian.AppendUint32(slices.Clone(s.Coin[:]), uint32(s.Plan.Width)), s.Tags...)
}

// HashSum returns the hash of a sum's encoding.
func (r *Round) HashSum(b []byte) [32]byte { return r.hash(labelSum, b) }

// ParseSum is the inverse of [Sum.Bytes].
func (r *Round) ParseSum(b []byte) (*Sum, error) {
	if len(b) < sumHeader || len(b) > MaxSum(r.Width) || (len(b)-sumHeader)%gf.ElementSize != 0 {
		return nil, errors.New("the sum has a length that no sum has")
	}
	s := &Sum{Coin: claim.Coin(b), Tags: make([]gf.Element, (len(b)-sumHeader)/gf.ElementSize)}
	gf.Read(s.Tags, b[sumHeader:])
	plan, ok := table.NarrowestPlan(s.Tags, r.Width)
	if !ok || uint32(plan.Width) != binary.BigEndian.Uint32(b[len(s.Coin):]) {
		return nil, errors.New("the sum's tags do not give its width")
	}
	s.Plan = plan
	return s, nil
}
