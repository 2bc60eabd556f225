package client_test

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// The client stops before the record of its post's round, and has lost its standing when it comes back.
func TestAMemberInBadStandingSettlesAndErasesUnseen(t *testing.T) {
	t.Parallel()
	for _, standing := range []federation.Standing{federation.Suspended, federation.Removed} {
		var traces [2][]string
		for posts := range traces {
			withPage.simulate(t, period, 1, func(w *testFederation) {
				w.abort(3, record.GaveUp)
				w.run()
				w.until(2, 0.9)
				if posts > 0 {
					w.post("a secret")
				}
				w.until(3, 0.9)
				w.stop()
				w.set(serverBehaviour{status: func(s *wire.Status) { s.Standing = standing }}, everyone...)
				w.until(12, 0.1)
				w.run()
				for _, p := range w.client.Waiting() {
					w.client.Cancel(p.ID)
				}
				w.until(16, 0.1)
				w.stop()
				if posts > 0 {
					w.wantEvents(" accepted queued sent3 saved3 withdrawn retry3 cancelled")
				}
				w.do(func() { traces[posts] = slices.Sorted(slices.Values(w.traced)) })
			})
		}
		if !slices.Equal(traces[0], traces[1]) {
			t.Errorf("standing %d: the post shows", standing)
		}
	}
}
