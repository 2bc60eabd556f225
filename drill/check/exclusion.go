package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// convicts: a malformed table is convicted by the round that admits it, if that round is audited.
// A sender that the servers turn away must be convicted all the same, once it has had its chance.
func (c *checker) convicts() {
	// For each client, the rounds that it attacked before its conviction: those
	// that the promises about time cover, and those with no faulty server at all.
	budgetRounds, faultlessRounds := map[uint32]int{}, map[uint32]int{}
	for _, a := range c.Attacks {
		r, seen := c.Round(a.Round)
		unaudited := r.Status == history.Aborted && (r.Why == history.GaveUp || r.Why == history.Stalled)
		if !seen || unaudited || !slices.Contains(workload.Convictable, a.Kind) {
			continue
		}
		if a.Admitted && !slices.Contains(r.Excluded, a.Client) {
			c.fail("round %d admitted the %s table of client %d and did not convict it", a.Round, a.Kind, a.Client)
		}
		if first, caught := c.convicted[a.Client]; caught && first <= a.Round {
			continue
		}
		if c.inBudget(r) {
			budgetRounds[a.Client]++
		}
		if len(c.Faulty(c.opened(r)-Rejoin, r.T)) == 0 {
			faultlessRounds[a.Client]++
			if faultlessRounds[a.Client] == 3 {
				c.fail("client %d sent %s tables for three rounds and was not convicted", a.Client, a.Kind)
			}
		}
	}
	for client, rounds := range inKeyOrder(budgetRounds) {
		// Beside faulty servers, an attacker's three tries may all fail in a round or two.
		if _, caught := c.convicted[client]; !caught && (rounds >= 3 || faultlessRounds[client] > 0) {
			c.fail("client %d sent malformed tables and was never convicted", client)
		}
	}
}

// barred reports whether a client was convicted two or more rounds before the given one.
// The round in between was already filling, and may have admitted the client.
func (c *checker) barred(client uint32, round uint64) bool {
	first, caught := c.convicted[client]
	return caught && round >= first+2
}

// staysOut: a convicted client is in no round from two rounds later.
func (c *checker) staysOut() {
	for _, a := range c.Attacks {
		if a.Admitted && c.barred(a.Client, a.Round) {
			c.fail("client %d was convicted in round %d, and got receipts for round %d",
				a.Client, c.convicted[a.Client], a.Round)
		}
	}
	for _, r := range c.Rounds {
		eligible := c.w.TotalClients()
		for client, first := range inKeyOrder(c.convicted) {
			barred, convictedNow := c.barred(client, r.Round), slices.Contains(r.Excluded, client)
			if barred && convictedNow {
				c.fail("client %d was convicted in round %d, and was still in round %d", client, first, r.Round)
			}
			if barred || convictedNow {
				eligible--
			}
		}
		if r.Participants > eligible {
			c.fail("round %d has %d participants, and only %d clients were not excluded",
				r.Round, r.Participants, eligible)
		}
	}
}

// sparesTheHonest: a round convicts only clients that attacked it.
func (c *checker) sparesTheHonest() {
	for _, r := range c.Rounds {
		for _, client := range r.Excluded {
			if !slices.ContainsFunc(c.attacks[r.Round], func(a history.Event) bool { return a.Client == client }) {
				c.fail("round %d convicted client %d, which was honest in it", r.Round, client)
			}
		}
	}
}
