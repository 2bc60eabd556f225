package ledger

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestDeadlines(t *testing.T) {
	const period = 30 * time.Second
	for _, c := range []struct{ verdict, want time.Duration }{ // both after round 2's deadline
		{0, 2 * period}, {period, 2 * period}, {period + time.Millisecond, 3 * period}, {100 * period, 101 * period},
	} {
		w := openedLedger(t, federationtest.Options{}, 0)
		deadline := w.round(2).Terms.Deadline
		w.clock = deadline.Add(c.verdict)
		w.submit(Close{Round: 2}, five...)
		w.submit(VerdictVote{2, published, nil}, five...)
		w.confirm(2)
		if got := w.round(2).Next.Deadline.Sub(deadline); got != c.want {
			t.Errorf("a verdict after %v gives a deadline after %v, want %v", c.verdict, got, c.want)
		}
	}
}

// A server that is down, or that the network cuts off, neither replaces its key
// nor erases it. If clients went on sealing to that key, whoever took its disk,
// however much later, would open every round of the outage.
func TestTrapAbsentServersKeyIsUsedForEver(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	_, _, posted := w.SealingKey(7)
	for n := uint64(2); n < 50; n++ {
		w.submit(SealingKey{n, []byte("young")}, 1, 2, 3, 4, 5, 6)
		keys := w.finish(n, published).Next.SealingKeys
		if named := keys[6] != nil; named != (n+2 <= posted+30) || keys[0] == nil {
			t.Fatalf("the terms of round %d name the keys %q", n+2, keys)
		}
	}
	w.submit(SealingKey{2, []byte("back")}, 7)
	if keys := w.finish(50, published).Next.SealingKeys; string(keys[6]) != "back" {
		t.Errorf("after its return the terms name %q", keys[6])
	}
}
