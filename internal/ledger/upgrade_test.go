package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

func upgradedLedger(t testing.TB, o federationtest.Options, clients int) *testLedger {
	w := openedLedger(t, o, clients)
	w.submit(Upgrade{}, 1, 2, 3)
	return w
}

// An older program's block may have two liars' Upgrades. One server has a snapshot from after that
// block, and another replays it.
func TestAnOlderProgramsBlocksKeepTheirRules(t *testing.T) {
	w := openedLedger(t, factored, 7000)
	skipped := must.Get(Restore(w.fed.Federation, w.Snapshot()))
	for range 3 {
		skipped.Apply(w.clock, from(Close{3}, 1))
		w.Apply(w.clock, slices.Concat(from(Upgrade{}, 6, 7, 7), from(Close{3}, 1)))
	}
	if !bytes.Equal(skipped.Snapshot(), w.Snapshot()) {
		t.Error("the planted statements have left a trace")
	}
	if width := w.step(posted(0, 7000)); width != federation.MinWidth {
		t.Errorf("before the upgrade the width is %d", width)
	}

	w.submit(Upgrade{}, 1, 2, 3)
	w.restore()
	if width := w.step(posted(0, 7000)); width != 4096 {
		t.Errorf("after the upgrade the width is %d", width)
	}
	w.refuses(errNoEffect, Upgrade{}, 4)
	w.submit(Upgrade{}, seven...)
	if w.round(4).FitsMembers || !w.round(5).FitsMembers {
		t.Error("the rule must begin with the first terms that follow the upgrade")
	}
}

func TestAnUpgradeBeforeTheOpeningCoversTheFirstRound(t *testing.T) {
	w := newTestLedger(t, factored)
	w.submit(Upgrade{}, 1, 2, 3)
	w.restore()
	if w.submit(SealingKey{1, []byte("key")}, seven...); !w.round(2).FitsMembers {
		t.Error("round 2 has the old rule")
	}
}

func TestASnapshotsUpgradeNamesARound(t *testing.T) {
	w := openedLedger(t, factored, 0)
	const at = 1 + 32 + 8 // the version, the ID and the time
	snapshot := slices.Insert(w.Snapshot(), at, make([]byte, 8)...)
	snapshot[0] |= hasUpgrade
	if _, err := Restore(w.fed.Federation, snapshot); err == nil {
		t.Error("a second encoding of a ledger without the upgrade was accepted")
	}
}

func TestNoOutcomeNarrowsATableBelowItsMembers(t *testing.T) {
	for members, want := range map[int]int{
		6000: 2048, 6100: 4096, 10_000: 4096, 50_000: 32768, federation.MaxFactoredMembers: 32768,
	} {
		w := upgradedLedger(t, factored, members)
		for _, v := range []record.Verdict{posted(0, 3), {Outcome: record.TooFew}, {Outcome: record.GaveUp}} {
			if got := w.step(v); got != want {
				t.Errorf("%d members, after %v: the width is %d, want %d", members, v.Outcome, got, want)
			}
		}
	}
	w := upgradedLedger(t, factored, 7000)
	for range 2 * quietRounds {
		if got := w.step(posted(0, 3)); got != 4096 {
			t.Fatalf("quiet rounds have made the width %d", got)
		}
	}
	if got := upgradedLedger(t, whole, 7000).step(posted(0, 3)); got != 1000 {
		t.Errorf("a whole table's capacity is %d", got)
	}
}

func TestNoMoreMembersThanTheWidestTableHasRoomFor(t *testing.T) {
	const most = federation.MaxFactoredMembers
	for name, c := range map[string]struct {
		w    *testLedger
		want error
	}{
		"one place left":     {upgradedLedger(t, factored, most-1), nil},
		"full":               {upgradedLedger(t, factored, most), ErrFull},
		"whole tables":       {upgradedLedger(t, whole, most), nil},
		"before the upgrade": {openedLedger(t, factored, most), nil},
	} {
		c.w.newsrooms[0].Quota = federation.MaxQuota
		if err := c.w.CanEnrol(c.w.fed.Invite(most + 1).Enrol(secretKey(1))); err != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheNextEraIsUpgradedToo(t *testing.T) {
	w := upgradedLedger(t, factored, 0)
	w.succession = &federation.Succession{First: 4}
	if !must.Get(Restore(w.fed.Federation, w.NextEraSnapshot())).fitsMembers(6) {
		t.Error("the next era begins with the old rule")
	}
}

func TestVotesAgainstAVerdict(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 3)
	tooFew := VerdictVote{2, record.Verdict{Outcome: record.TooFew}}
	open := w.VotesAgainst(tooFew)
	w.submit(Close{2}, five...)
	w.submit(VerdictVote{2, published}, 1, 2, 3)
	w.submit(tooFew, 4)
	if closed := w.VotesAgainst(tooFew); open != 0 || closed != 3 {
		t.Errorf("%d before the close, and %d after", open, closed)
	}
}
