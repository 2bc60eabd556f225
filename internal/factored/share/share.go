// Package share turns what a server holds of a factored submission into its shares, and opens
// shared values when up to two servers lie (docs/factored-tables.md, "Shares of bytes").
//
// A share of a byte is the value, at the server's [Point], of a quadratic whose value
// at zero is the secret. Servers are numbered 1 to 7, and arrays of seven are indexed
// by server−1.
package share

import (
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// Point returns a server's point of evaluation. Server 0 stands for the secret, which is at zero.
//
// The points are among the sixteen bytes that nibbles stand for, which are closed under sums and
// products. So the weights are too, and the share of a bit, which is a sum of weights, is a nibble.
func Point(server int) byte { return gf.FromNibble(byte(server)) }

// Vanishing returns the value at a server of the monic polynomial that is zero at some others.
func Vanishing(server int, roots ...int) byte {
	value := byte(1)
	for _, root := range roots {
		value = gf.Mul(value, Point(server)^Point(root))
	}
	return value
}

// Weight returns f_T(j): the value at a server of the quadratic that is 1 at zero and
// vanishes on the pair. The summands that a server lacks have weight zero.
func Weight(pair submission.Pair, server int) byte {
	a, b := pair.Servers()
	return basis(0, []int{a, b}, server)
}

// Keys are the key of a stream for each of a server's pairs, in order.
type Keys [len(submission.Seeds{})][32]byte

// KeysOf returns the keys of the seeds that a server holds.
func KeysOf(held submission.Held, server int) (keys Keys) {
	held.Derive(claim.KeyLabel, server, (*[len(keys)][32]byte)(&keys))
	return keys
}

var pairsOf = func() (pairs [submission.Servers][len(Keys{})]submission.Pair) {
	for i := range pairs {
		pairs[i] = submission.PairsOf(i + 1)
	}
	return pairs
}()

// Weights are a nibble for each of a server's pairs, in order.
type Weights [len(Keys{})]byte

// WeightsOf returns f_T(j)·Point(j)ⁿ for each of server j's pairs. With n = 0 they make shares. With 1 and
// 2 they make a sharing of zero of degree four.
func WeightsOf(server, n int) *Weights { return &weights[server-1][n] }

var weights = func() (all [submission.Servers][3]Weights) {
	for i := range all {
		for n := range all[i] {
			all[i][n] = newWeights(i+1, n)
		}
	}
	return all
}()

func newWeights(server, n int) (w Weights) {
	for i, pair := range pairsOf[server-1] {
		weight := gf.Mul(Weight(pair, server), Vanishing(server, make([]int, n)...))
		for gf.FromNibble(w[i]) != weight {
			w[i]++
		}
	}
	return w
}
