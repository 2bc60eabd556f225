package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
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
	unable := c.Faulty(c.windowStart(r)-RecoveryGrace, deadline(r))
	for _, f := range c.Faults {
		lostKey := f.Kind == "wipe" || f.Kind == "rollback" ||
			slices.Contains(unableToSave, f.Kind) && f.To-f.From > keyPeriods*c.w.PeriodS
		if lostKey && f.From < deadline(r) && deadline(r) < f.To+RecoveryGrace+keylessPeriods*c.w.PeriodS {
			unable = append(unable, f.Server)
		}
	}
	slices.Sort(unable)
	return len(slices.Compact(unable)) > maxFaulty
}

// crowdFell reports whether a round was aborted, before its audit, for a crowd far below the usual one.
// No workload has such a crowd, so only an outage excuses that.
func (c *checker) crowdFell(r history.Event) bool {
	return r.Why == history.TooFew && r.Participants >= c.w.MinCrowd
}
