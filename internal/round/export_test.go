package round

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/receipt"
)

// Backdate makes it seem that the server has been well for so much longer.
func (mgr *Manager) Backdate(d time.Duration) {
	mgr.h.Locked(func() { mgr.h.healthySince = mgr.h.healthySince.Add(-d) })
}

// Stop ends the round's work, as a shutdown does.
func (r *Round) Stop() { r.cancelAlive() }

// AdmitBefore makes it seem that the round before admitted just that submission.
func (r *Round) AdmitBefore(m receipt.SubmissionID) { r.bucketsBefore = [][]receipt.SubmissionID{{m}} }
