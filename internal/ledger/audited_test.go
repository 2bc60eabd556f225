package ledger

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

var audited = Audited{2, [32]byte{1}}

// closedLedgerOf returns a ledger in which round 2 has closed.
func closedLedgerOf(t *testing.T, o federationtest.Options) *testLedger {
	w := openedLedger(t, o, 3)
	w.submit(Close{Round: 2}, five...)
	return w
}

func TestTrapAnAuditedRoundIsNeverGivenUp(t *testing.T) {
	w := closedLedgerOf(t, whole)
	w.Apply(w.clock, slices.Concat(from(GiveUp{2}, five...), from(audited, five...)))
	w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot()))
	w.refuses(errNoEffect, GiveUp{2}, 6)
	w.submit(Close{Round: 3}, five...)
	if r := w.round(2); !r.Audited() || r.Verdict != nil {
		t.Fatalf("the round is %+v", r)
	}
	w.submit(VerdictVote{2, withPosts, nil}, five...)
	if r := w.round(2); r.Verdict == nil || r.Aborted() {
		t.Errorf("the round is %+v", r)
	}
}

func TestARoundIsAuditedByFiveEqualHashes(t *testing.T) {
	w := closedLedgerOf(t, whole)
	for _, round := range []uint64{1, 3, 9} { // decided, open and unknown
		w.refuses(errNoEffect, Audited{round, audited.Hash}, 1)
	}
	w.Apply(w.clock, slices.Concat(from(Audited{2, [32]byte{2}}, 1), from(audited, 2, 3)))
	w.submit(audited, 4)
	w.submit(audited, 5)
	w.refuses(errNoEffect, audited, 1)
	w.refuses(errNoEffect, VoidVote{2}, 1)
	if w.round(2).Audited() {
		t.Fatal("four equal hashes were enough")
	}
	w.submit(audited, 6)
	w.refuses(errNoEffect, audited, 7)
	if w.round(2).AuditHash != audited.Hash {
		t.Errorf("the hash is %x", w.round(2).AuditHash)
	}
	if _, err := Parse(w.fed.Federation, Sign(w.fed.Federation, w.fed.Key(1), Audited{Round: 2})); err == nil {
		t.Error("a hash of zero was parsed")
	}
}

func TestFiveOperatorsCanVoidAnAuditedRound(t *testing.T) {
	for name, verdict := range map[string][]Signed{"no verdict": nil, "a verdict in the same block": from(VerdictVote{2, withPosts, nil}, five...)} {
		w := closedLedgerOf(t, whole)
		w.submit(audited, five...)
		w.submit(VoidVote{2}, 1, 2, 3, 4)
		w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot()))
		if w.round(2).Aborted() {
			t.Fatal("four votes voided the round")
		}
		w.Apply(w.clock, slices.Concat(from(VoidVote{2}, 5, 6), verdict))
		w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot()))
		w.refuses(errNoEffect, Opened{2, [32]byte{1}}, 1)
		if r := w.round(2); len(r.VoidVotes) != 5 || r.Record().Outcome != record.Voided {
			t.Errorf("%s: the round is %+v", name, r)
		}
	}
}
