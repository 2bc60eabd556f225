package client_test

import "testing"

// Three servers say that they have the claim. Two are censors, and the third has just been cut off from its peers.
func TestTwoCensorsAndAFailingServerKeepNoClientOut(t *testing.T) {
	t.Parallel()
	for name, wasSlow := range map[string]bool{"after good rounds": false, "after slow rounds": true} {
		t.Run(name, func(t *testing.T) {
			firstThree := firstInOrder(t, 1, 3)
			factored.simulate(t, period, 1, func(w *testFederation) {
				w.run()
				w.until(3, 0.05)
				w.set(serverBehaviour{noReceipt: wasSlow}, everyone...)
				if w.until(5, 0.05); wasSlow {
					_, firstThree, _ = w.traffic(4)
				}
				w.set(serverBehaviour{}, everyone...)
				w.set(serverBehaviour{withhold: true}, firstThree[:3]...)
				w.until(5, 1)
				if _, uploads, admitted := w.traffic(5); !admitted {
					t.Errorf("it missed the round, and tried only servers %v", uploads)
				}
			})
		})
	}
}
