package round

import "time"

// Backdate makes it seem that the server has been well for so much longer.
func (mgr *Manager) Backdate(d time.Duration) {
	mgr.h.Locked(func() { mgr.h.healthySince = mgr.h.healthySince.Add(-d) })
}
