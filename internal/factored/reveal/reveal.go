// Package reveal opens a table that is a sum of products of shared values
// (docs/factored-tables.md, "Revealing a table").
//
// A server that multiplies two shares has a product share: a point on a polynomial of degree four.
// Five points fix such a polynomial, so seven cannot outvote two lies. If all seven agree, the
// table is right. Otherwise a [Check] computes the true table's sketch from the clients' own
// shares, and the sketch identifies five product shares that give the table.
package reveal

import (
	"bytes"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// enoughShares is the number of product shares that fix a polynomial of degree four.
const enoughShares = 5

// Unanimous returns the table, of n bytes, if all seven product shares lie on one quartic. Five of
// them are honest, so the table is right. Six are not enough: two liars can put a wrong quartic
// through four honest points.
func Unanimous(shares *share.Shares, n int) (table []byte, ok bool) {
	servers := shares.Senders(n)
	if len(servers) < submission.Servers || !shares.Fits(servers[enoughShares:], servers[:enoughShares]) {
		return nil, false
	}
	return shares.At(servers[:enoughShares], 0), true
}

// Liars returns the servers whose product shares are certainly false, given the true table.
//
// Two liars can put a wrong quartic through three honest points and the right table, so a point
// that is off the quartic which gave the table may well be honest. A server is named only if six
// others lie on a quartic that gives the table, or if all seven product shares are here and the
// server is in no five that give the table.
func Liars(shares *share.Shares, table []byte) (liars []int) {
	servers := shares.Senders(len(table))
	if len(servers) < submission.Servers {
		return nil
	}
	var good [submission.Servers + 1]bool
	for five := range share.Choose(servers, enoughShares) {
		if !bytes.Equal(shares.At(five, 0), table) {
			continue
		}
		offCurve := slices.DeleteFunc(slices.Clone(servers), func(server int) bool {
			return slices.Contains(five, server) || shares.Fits([]int{server}, five)
		})
		if len(offCurve) <= 1 {
			return offCurve
		}
		for _, server := range five {
			good[server] = true
		}
	}
	return slices.DeleteFunc(servers, func(server int) bool { return good[server] })
}
