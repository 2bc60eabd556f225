package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

func TestAnAbsentServerCountsAsAHolder(t *testing.T) {
	const seventh, lastTwo, lastThree = 0b1000000, 0b1100000, 0b1110000
	for name, c := range map[string]struct {
		holders []int
		absent  uint8
		namers  []int
		in      bool
		stalled bool
	}{
		"four holders and one absent":  {holders: five[:4], absent: seventh, namers: five[:3], in: true},
		"three holders and two absent": {holders: five[:3], absent: lastTwo, namers: five[:3], in: true},
		"three holders and one absent": {holders: five[:3], absent: seventh, namers: five},
		"the absent one is a holder":   {holders: []int{1, 2, 3, 7}, absent: seventh, namers: five},
		"two liars name it":            {holders: five[:4], absent: seventh, namers: five[:2]},
		"three are absent":             {holders: five[:4], absent: lastThree, namers: five[:3], stalled: true},
		"three, and nobody waits":      {absent: lastThree, namers: five[:3]},
	} {
		w := openedLedger(t, whole, 300)
		waiting := members(1, 300, 0)
		w.submit(Holdings{2, waiting}, c.holders...)
		w.submit(Absent{2, c.absent}, c.namers...)
		w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot()))
		if len(w.admitted(2)) > 0 {
			t.Errorf("%s: some are admitted before the close", name)
		}
		w.submit(Close{2}, five...)
		if got := w.admitted(2); c.in && !slices.Equal(got, waiting) || !c.in && len(got) > 0 {
			t.Errorf("%s: %d are admitted", name, len(got))
		}
		if v := w.round(2).Verdict; (v != nil && v.Outcome == record.Stalled) != c.stalled {
			t.Errorf("%s: the verdict is %v", name, v)
		}
	}
}

// The censors and the absent server have named a false header, and client 2 is excluded meanwhile.
func TestWhoIsAdmittedBesideAnAbsentServer(t *testing.T) {
	w := openedLedger(t, whole, 2)
	w.submit(Holdings{2, members(1, 2, 0)}, 1, 2, 3, 4)
	w.submit(Holdings{2, members(1, 2, 1)}, 5, 6, 7)
	w.submit(Absent{2, 0b10000}, 1, 2, 3)
	w.client(2).ban = federation.Excluded
	w.submit(Close{2}, five...)
	if got := w.admitted(2); !slices.Equal(got, members(1, 1, 0)) {
		t.Errorf("it has admitted %v", got)
	}
}

func TestAnAbsentWithoutEffect(t *testing.T) {
	w := openedLedger(t, whole, 1)
	w.refuses(errNoEffect, Absent{2, 0}, 1)
	w.refuses(errNoEffect, Absent{1, 1}, 1)
	before := w.Snapshot()
	if w.submit(Absent{2, 1}, 1); bytes.Equal(before, w.Snapshot()) {
		t.Error("the snapshot lacks it")
	}
	w.refuses(errNoEffect, Absent{2, 2}, 1)
}

// Server 1 has named server 5.
func TestWhenNamesAreAwaited(t *testing.T) {
	for name, c := range map[string]struct {
		holders, namers, voters []int
		then                    func(*testLedger)
		want                    bool
	}{
		"two more may name it":       {holders: five[:4], voters: []int{2, 3, 4}, want: true},
		"one more may name it":       {holders: five[:4], namers: []int{2}, voters: []int{3, 4, 6}, want: true},
		"three have named it":        {holders: five[:4], namers: []int{2, 3}},
		"it would admit nobody":      {holders: five[:3]},
		"only one other is to speak": {holders: five[:4], voters: []int{2, 3, 4, 6}},
		"the others name another": {holders: []int{1, 2, 3, 7}, then: func(w *testLedger) {
			w.submit(Absent{2, 0b1000000}, 2, 3, 4)
		}},
		"the round has closed": {holders: five[:4], voters: five},
	} {
		w := openedLedger(t, whole, 1)
		w.submit(Holdings{2, members(1, 1, 0)}, c.holders...)
		w.submit(Absent{2, 0b10000}, append(c.namers, 1)...)
		if w.submit(Close{2}, c.voters...); c.then != nil {
			c.then(w)
		}
		if w.AwaitsNames(2, 1) != c.want {
			t.Errorf("%s: awaited is %v", name, !c.want)
		}
	}
}
