package ledger

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

func TestNoOutcomeNarrowsATableBelowItsMembers(t *testing.T) {
	for members, want := range map[int]int{
		6000: 2048, 6100: 4096, 10_000: 4096, 50_000: 32768, federation.MaxFactoredMembers: 32768,
	} {
		w := openedLedger(t, factored, members)
		for _, v := range []record.Verdict{posted(0, 3), {Outcome: record.TooFew}, {Outcome: record.GaveUp}} {
			if got := w.step(v); got != want {
				t.Errorf("%d members, after %v: the width is %d, want %d", members, v.Outcome, got, want)
			}
		}
	}
	w := openedLedger(t, factored, 7000)
	for range 2 * quietRounds {
		if got := w.step(posted(0, 3)); got != 4096 {
			t.Fatalf("quiet rounds have made the width %d", got)
		}
	}
	if got := openedLedger(t, whole, 7000).step(posted(0, 3)); got != 1000 {
		t.Errorf("a whole table's capacity is %d", got)
	}
}

func TestNoMoreMembersThanTheWidestTableHasRoomFor(t *testing.T) {
	const most = federation.MaxFactoredMembers
	for name, c := range map[string]struct {
		w    *testLedger
		want error
	}{
		"one place left": {openedLedger(t, factored, most-1), nil},
		"full":           {openedLedger(t, factored, most), ErrFull},
		"whole tables":   {openedLedger(t, whole, most), nil},
	} {
		c.w.newsrooms[0].Quota = federation.MaxQuota
		if err := c.w.CanEnrol(c.w.fed.Invite(most + 1).Enrol(secretKey(1))); err != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}
