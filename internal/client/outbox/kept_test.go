package outbox

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// A client uploads at a time of its own, which its entry sees and can delay.
func TestAReleasedPostMissesARoundWhoseCutOffHasPassed(t *testing.T) {
	for after, sent := range map[time.Duration]bool{-time.Millisecond: true, 0: false} {
		var box Outbox
		box.Add(1, "x", unguarded, written)
		box.Take(anyRound(5, 0))
		box.Settle(&record.Record{Number: 5, Verdict: record.Verdict{Outcome: record.Voided}}, Evidence{})
		if err := box.Release(1, later.Add(after)); err != nil || (box.Take(anyRound(7, 0)).ID != 0) != sent {
			t.Errorf("released %v after the cut-off: %v, or sent is not %v", after, err, sent)
		}
	}
}

func TestAnUnknownReasonIsRefused(t *testing.T) {
	box := Outbox{slots: [Slots]Post{queued(1, "x")}}
	box.slots[0].kept = allReasons + 1
	if _, err := Parse(box.Snapshot()); err == nil {
		t.Error("it was taken")
	}
}

func TestARecalledPostSkipsARoundAndStaysKept(t *testing.T) {
	for _, why := range []Reason{0, Copied} {
		var box Outbox
		box.Add(1, "x", unguarded, written)
		box.Take(anyRound(5, 0))
		box.KeepAll(why)
		if id, kept := box.Recall(5); kept != why || id != 0 != (why != 0) || box.Posts()[0].Sent() {
			t.Errorf("kept for %d: recalled %d, for %d", why, id, kept)
		}
		if next, after := box.Take(anyRound(6, 0)), box.Take(anyRound(7, 0)); next.ID != 0 || after.ID != 0 != (why == 0) {
			t.Errorf("kept for %d: sent %d, and then %d", why, next.ID, after.ID)
		}
	}
}

func TestOnlyAPostThatAFactoredRoundMayHaveLeakedIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		outcome       record.Outcome
		unrecovered   int
		listed        bool
		earlier, want Reason
	}{
		"unrecovered":          {record.Published, 1, false, 0, Unrecovered},
		"and long overdue":     {record.Published, 1, false, Missed, Unrecovered},
		"and from a copy":      {record.Published, 1, false, Copied, Copied},
		"published":            {record.Published, 1, true, 0, 0},
		"not admitted":         {record.Published, 0, false, 0, 0},
		"an overfull table":    {record.Overfull, 1, false, 0, 0},
		"voided, and no count": {record.Voided, 0, false, 0, Voided},
	} {
		var box Outbox
		box.Add(1, "x", unguarded, written)
		p := box.Take(anyRound(5, 0))
		box.KeepAll(c.earlier)
		r := &record.Record{Number: 5, Verdict: record.Verdict{Outcome: c.outcome, Unrecovered: c.unrecovered}}
		if c.listed {
			r.Posts = []record.Post{p.Post()}
		}
		evidence := byDigests(r)
		if _, out, kept := box.Settle(r, evidence); out != c.listed || kept != c.want {
			t.Errorf("%s: published is %v, and it is kept for %d", name, out, kept)
		}
		if again := box.Take(anyRound(7, 0)).ID != 0; again != (!c.listed && c.want == 0) {
			t.Errorf("%s: sent again is %v", name, again)
		}
	}
}
