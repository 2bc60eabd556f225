package client_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// The tab is closed as soon as the owner's word counts as saved. That word comes before the whole outbox has
// been written with the post kept, or after.
func TestSendingAgainOutlastsACrashOnceItIsCalledSaved(t *testing.T) {
	t.Parallel()
	for thinking, limit := range map[time.Duration]time.Duration{0: 3 * period, 3 * period: autosaveInterval + 1100*time.Millisecond} {
		withPage.simulate(t, period, 1, func(w *testFederation) {
			w.abort(3, record.Voided)
			w.run()
			w.until(3, 0.02)
			id := w.post("again")
			for w.client.Waiting()[0].Kept != client.Voided {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(thinking)
			must.Get(0, w.client.SendAgain(id))
			for said := time.Now(); w.client.Waiting()[0].Releasing; time.Sleep(10 * time.Millisecond) {
				if time.Since(said) > limit {
					t.Errorf("the word is not saved after %v", limit)
					return
				}
			}
			w.kill()
			w.run()
			w.until(14, 0.05)
			if len(w.published("again")) != 1 {
				t.Errorf("it did not go again:%s", w.eventLog())
			}
		})
	}
}
