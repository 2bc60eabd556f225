package round

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
)

// Backdate makes it seem that the server has been well for so much longer.
func (mgr *Manager) Backdate(d time.Duration) {
	mgr.h.Locked(func() { mgr.h.healthy.since = mgr.h.healthy.since.Add(-d) })
}

// Queue has the entry take a submission unchecked, and reports whether it had room.
func (r *Round) Queue(sub *submission.Submission) (taken bool) {
	r.Locked(func() {
		if taken = !r.entry.isFull(); taken {
			r.entry.queue(sub)
		}
	})
	return taken
}

var ShowsQueue = showsQueue

// AgeHeldUp makes it seem that the members were held up so much earlier.
func (mgr *Manager) AgeHeldUp(d time.Duration) {
	mgr.h.Locked(func() {
		for member, a := range mgr.h.heldUp {
			mgr.h.heldUp[member] = lateArrival{a.at.Add(-d), a.turn}
		}
	})
}

// HasHadTrouble reports whether anything but an outage has begun a time in which a queue of strangers counts.
func (mgr *Manager) HasHadTrouble() (had bool) {
	mgr.h.Locked(func() { had = !mgr.h.troubleAt.IsZero() })
	return had
}
