package link

import (
	"testing"
	"time"
)

func TestAHeldUpWithoutATurnCountsAsTheShortest(t *testing.T) {
	for payload, want := range map[string]time.Duration{
		string(AppendTurn(nil, time.Second)): time.Second, "": time.Second / 2000, "12345": time.Second / 2000,
	} {
		if got := (Frame{Kind: HeldUp, Payload: []byte(payload)}).Turn(); got != want {
			t.Errorf("%q is %v", payload, got)
		}
	}
}
