package ledger

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/record"
)

func TestTheNewestWithholdingOfEachPostIsKept(t *testing.T) {
	w := openedLedger(t, factored, 0)
	withheld, lifted, other := Withholding{9, 2, 5, "why"}, Withholding{9, 2, 6, ""}, Withholding{9, 1, 1, "also"}
	w.submit(withheld, 3, 4)
	w.refuses(errNoEffect, Withholding{9, 2, 5, "another reason"}, 3)
	w.submit(lifted, 3)
	w.submit(other, 3)
	w.reload()
	w.refuses(errNoEffect, withheld, 3)
	for n, want := range map[int][]Withholding{2: nil, 3: {other, lifted}, 4: {withheld}} {
		if got := w.Withholdings(n); !slices.Equal(got, want) {
			t.Errorf("server %d has %v", n, got)
		}
	}
}

func TestAFloodOfWithholdingsIsBounded(t *testing.T) {
	w := openedLedger(t, factored, 0)
	reason, before := strings.Repeat("x", record.MaxReason), len(w.Snapshot())
	var block []Signed
	for i := range WithholdingsPerRound {
		block = append(block, Signed{7, Withholding{1, 1, int64(i + 1), reason}})
	}
	w.Apply(w.clock, block)
	w.reload()
	w.refuses(errRateLimited, Withholding{1, 2, 1, reason}, 7)
	if w.submit(Withholding{1, 2, 1, reason}, 6); len(w.Withholdings(6)) != 1 {
		t.Error("one server has spent another's quota")
	}
	for post := 2; post <= MaxWithholdings; post++ {
		Withholding{1, post, 1, reason}.apply(w.Ledger, 7)
	}
	w.finish(2, published)
	w.reload()
	w.refuses(errTooManyWithheld, Withholding{2, 1, 1, reason}, 7)
	if w.submit(Withholding{1, 2, 2, ""}, 7); w.Withholdings(7)[1].Reason != "" {
		t.Error("a full list cannot be changed")
	}
	if grown := len(w.Snapshot()) - before; grown > 156*MaxWithholdings+1000 {
		t.Errorf("the snapshot grew by %d bytes", grown)
	}
}

func TestWithholdingsOutlastAnEraButNotTheirServer(t *testing.T) {
	w := openedLedger(t, factored, 2)
	e := Withholding{1, 1, 1, "why"}
	w.submit(e, 2, 3)
	vote, key := w.changeVote(3)
	w.submit(vote, five...)
	w.finish(2, published)
	w.finish(3, published)
	w.refuses(nil, Withholding{1, 2, 1, "the next era's snapshot is fixed"}, 2)
	if next := w.nextEra(key); !slices.Equal(next.Withholdings(2), []Withholding{e}) || len(next.Withholdings(3)) != 0 {
		t.Errorf("the server that stayed has %v, and the new one %v", next.Withholdings(2), next.Withholdings(3))
	}
}

func TestMalformedWithholdings(t *testing.T) {
	w := openedLedger(t, factored, 0)
	for e, valid := range map[Withholding]bool{
		{1, 1, 1, "why"}: true, {1, 1, 1, ""}: true, {1, 0, 1, "why"}: false, {1, 1, 0, "why"}: false,
		{1, 1, 1, "\xff"}: false, {1, 1, 1, strings.Repeat("x", record.MaxReason+1)}: false,
	} {
		if got, err := Parse(w.fed.Federation, Sign(w.fed.Federation, w.fed.Key(1), e)); valid != (err == nil) || valid && got.Statement != e {
			t.Errorf("%v came back as %v, %v", e, got, err)
		}
	}
	w.servers[0].withholdings = []Withholding{{1, 1, 1, "why"}, {1, 1, 2, ""}}
	if _, err := Restore(w.fed.Federation, w.Snapshot()); err == nil {
		t.Error("a snapshot with a post twice was restored")
	}
}
