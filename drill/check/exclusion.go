package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// convicts: a malformed table is convicted by the round that admits it, if that round is audited.
// An attacker that was never admitted must still be convicted, once there has been one audited round
// without faults, or three with at most two faulty servers.
func (c *checker) convicts() {
	began := map[uint32]history.Event{} // each client's first malformed table
	for _, a := range c.Attacks {
		r, seen := c.Round(a.Round)
		if !seen || !slices.Contains(workload.Convictable, a.Kind) {
			continue
		}
		if _, before := began[a.Client]; !before {
			began[a.Client] = a
		}
		if a.Admitted && c.audited(r) && !slices.Contains(r.Excluded, a.Client) {
			c.fail("round %d admitted the %s table of client %d and did not convict it", a.Round, a.Kind, a.Client)
		}
	}
	for client, a := range inKeyOrder(began) {
		convictedIn, caught := c.convicted[client]
		withinFaultLimit, faultless := 0, 0 // audited rounds from its first attack to its conviction
		for _, r := range c.Rounds {
			if r.Round < a.Round || caught && r.Round >= convictedIn || !c.audited(r) {
				continue
			}
			if c.withinFaultLimit(r) {
				withinFaultLimit++
			}
			if c.faultless(r) {
				faultless++
			}
		}
		if faultless >= 3 {
			c.fail("client %d sent %s tables for three rounds and was not convicted", client, a.Kind)
		}
		// Beside faulty servers, an attacker may fail to get into a round or two.
		if !caught && (faultless > 0 || withinFaultLimit >= 3) {
			c.fail("client %d sent %s tables and was never convicted", client, a.Kind)
		}
	}
}

// audited reports whether a round got as far as a verdict on its clients.
func (c *checker) audited(r history.Event) bool {
	return r.Status != history.Aborted || r.Why != history.GaveUp && r.Why != history.Stalled && !c.crowdFell(r)
}

// barred reports whether a client was convicted two or more rounds before the given one.
// The round in between was already filling, and may have admitted the client.
func (c *checker) barred(client uint32, round uint64) bool {
	first, caught := c.convicted[client]
	return caught && round >= first+2
}

// staysOut: a client that is convicted in round r is in no round from r+2 on.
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
