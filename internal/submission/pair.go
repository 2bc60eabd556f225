package submission

import "github.com/lanternwall/lanternwall/federation"

const (
	// Servers are numbered from 1, and arrays of them are indexed by server−1.
	Servers = federation.Size
	// Pairs is the number of pairs of servers.
	Pairs = Servers * (Servers - 1) / 2

	heldPairs = (Servers - 1) * (Servers - 2) / 2 // that leave out one given server
)

// A Pair is two servers. Pairs are numbered from 0 in the order {1,2}, {1,3}, …, {1,7}, {2,3}, …,
// {6,7}. A pair's seed goes to the five servers outside the pair, so any two servers lack one seed.
type Pair int

var pairMembers = func() (members [][2]int) {
	for a := 1; a <= Servers; a++ {
		for b := a + 1; b <= Servers; b++ {
			members = append(members, [2]int{a, b})
		}
	}
	return members
}()

// Servers returns the two, the lower first.
func (p Pair) Servers() (a, b int) { return pairMembers[p][0], pairMembers[p][1] }

// Has reports whether server is one of the two, and so must not see p's seed.
func (p Pair) Has(server int) bool { return pairMembers[p][0] == server || pairMembers[p][1] == server }

var pairsOf = func() (all [Servers][heldPairs]Pair) {
	for i := range all {
		var held []Pair
		for p := range Pair(Pairs) {
			if !p.Has(i + 1) {
				held = append(held, p)
			}
		}
		all[i] = [heldPairs]Pair(held)
	}
	return all
}()

// PairsOf returns, in order, the pairs whose roots and seeds a server holds.
func PairsOf(server int) [heldPairs]Pair { return pairsOf[server-1] }
