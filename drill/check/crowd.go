package check

import (
	"math"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// arrived returns how many clients had been started to stay, when a round's window opened.
func (c *checker) arrived(r history.Event) int {
	return c.w.Arrived(int((c.windowStart(r) - c.Start.T + 0.001) / c.w.PeriodS))
}

// stopped returns how many clients the workload's plan has stopped during a round's window.
func (c *checker) stopped(r history.Event) (n int) {
	for _, absences := range c.absences {
		if slices.ContainsFunc(absences, func(a workload.Absence) bool {
			return c.Start.T+a.From.Seconds() <= r.Closed && c.windowStart(r) < c.Start.T+a.To.Seconds()
		}) {
			n++
		}
	}
	return n
}

// keptTrying returns how many honest clients a round must have: those with its receipts, and those that ran all
// through its window and did not drop out. Without measurements, that is estimated from the plan.
func (c *checker) keptTrying(r history.Event) int {
	uploads, measured := c.uploads(r.Round)
	if !measured {
		uploads.Dropped, uploads.Away = int(math.Ceil(binomial(c.arrived(r), c.w.Dropout, 5))), c.stopped(r)
	}
	return c.w.Clients - uploads.Dropped - uploads.Away
}

// trueCrowd: a round counts no client that sent it nothing. A sender would think itself better hidden than it is.
func (c *checker) trueCrowd() {
	for _, r := range c.runRounds {
		uploads, _ := c.uploads(r.Round)
		if most := c.w.TotalClients() - uploads.Silent; uploads.Silent > 0 && r.Participants > most {
			c.fail("round %d has %d participants, and only %d clients sent it anything", r.Round, r.Participants, most)
		}
	}
}

// A visit is long enough if it takes visitSeconds, and lasts past visitUntil seconds of its round.
const visitSeconds, visitUntil = 12, 26

// visitsAdmitted: every visit that is long enough gets its receipts.
func (c *checker) visitsAdmitted() {
	for _, v := range c.Visits {
		r, seen := c.Round(v.Round)
		if !v.Admitted && seen && c.w.Visits.ForS >= visitSeconds && v.Until > c.windowStart(r)+visitUntil && c.withinFaultLimit(r) {
			c.fail("client %d stayed from second %.0f to %.0f of round %d, and got no receipts",
				v.Client, v.T-c.windowStart(r), v.Until-c.windowStart(r), v.Round)
		}
	}
}
