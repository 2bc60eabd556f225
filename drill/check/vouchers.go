package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

const (
	// keylessPeriods is for how long after its return the rounds can name a sealing key that a server lacks.
	keylessPeriods = 3
	// keyPeriods is after how long an absence the rounds can stop naming a server's sealing key.
	keyPeriods = 18
)

// lackedFiveVouchers reports whether more than maxFaulty servers were each faulty at some time in a
// round's window, or without a sealing key for it. They need not have been so at the same moment.
func (c *checker) lackedFiveVouchers(r history.Event) bool {
	var unable []int
	for _, f := range c.Faults {
		well := f.To + RecoveryGrace
		if slices.Contains(workload.Hostile, f.Kind) {
			well = f.To - clockSlack // a liar has nothing to catch up on
		}
		lostKey := f.Kind == "wipe" || f.Kind == "rollback" ||
			slices.Contains(unableToSave, f.Kind) && f.To-f.From > keyPeriods*c.w.PeriodS
		keyless := lostKey && deadline(r) < well+keylessPeriods*c.w.PeriodS
		if f.From < deadline(r) && (c.windowStart(r) < well || keyless) {
			unable = append(unable, f.Server)
		}
	}
	slices.Sort(unable)
	return len(slices.Compact(unable)) > maxFaulty
}

// crowdFell reports whether a round was aborted, before its audit, for a crowd far below the usual one.
// No workload has such a crowd, so only an outage excuses that.
func (c *checker) crowdFell(r history.Event) bool {
	all := c.w.TotalClients() - c.w.Clients + c.arrived(r)
	return r.Why == history.TooFew && c.w.MinCrowd <= r.Participants && r.Participants < all-all/4
}
