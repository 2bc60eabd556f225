package outbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// queued is a post that is put together without running any code under test.
func queued(id uint64, text string) Post {
	p := Post{ID: id, Padded: record.Padded{Length: uint8(len(text))}}
	copy(p.Text[:], text)
	return p
}

// The test plays one round with each of some queues, in a process that counts how
// often each block of the outbox, the record and the table runs. The counts must not differ.
func TestTrapQueueSteersNoBranch(t *testing.T) {
	long := strings.Repeat("z", record.MaxText)
	queues := map[string][Slots]Post{
		"empty":          {},
		"published":      {queued(1, long), queued(2, "b")},
		"too late":       {{ID: 1, Padded: queued(1, "b").Padded, writtenAt: 1 << 60}},
		"small crowd":    {{ID: 1, Padded: queued(1, "b").Padded, minCrowd: 10000}},
		"large crowd":    {{ID: 1, Padded: queued(1, "b").Padded, minCrowd: 100}},
		"newcomer":       {{ID: 1, Padded: queued(1, "b").Padded, hasNewcomerWait: 1}},
		"cancelled":      {{ID: 1, Padded: queued(1, "b").Padded, cancelledAt: 1}, queued(2, "c"), {ID: 3, Padded: queued(3, "d").Padded, cancelledAt: 1}, queued(4, "e")},
		"cancelled late": {{ID: 1, Padded: queued(1, "b").Padded, cancelledAt: uint64(later.UnixMilli())}},
		"kept":           {{ID: 1, Padded: queued(1, "b").Padded, kept: Voided}},
		"found":          {{ID: 1, Padded: queued(1, "b").Padded, found: 1}},
		"missed":         {{ID: 1, Padded: queued(1, "b").Padded, minCrowd: 10000, missed: 19}},
		"placed":         {{ID: 1, Padded: queued(1, "b").Padded, minCrowd: 10000, placed: 1}},
		"by a copy":      {queued(1, "b"), queued(2, "y")},
		"lost":           {queued(1, "b")},
	}
	if name := os.Getenv("LANTERNWALL_QUEUE"); name != "" {
		box := Outbox{slots: queues[name]}
		box.Start(uint64(len(name)))
		settle(&box, 3, 500)
		box.Withdraw(later, later)
		box.Changes(map[string]int{"published": 2, "cancelled": 3, "lost": 1}[name])
		next := anyRound(5, 9)
		next.InGrace = true
		p := box.Take(next)
		for _, tables := range []federation.Tables{federation.Whole, federation.Factored} {
			fed := &federation.Federation{Tables: tables}
			encoder.For(fed, 5, record.Terms{Capacity: 2048}).Fill(submission.NewDraft(fed.ID(), 5, 1), &p.Padded)
		}
		box.Sweep()
		box.Snapshot()
		posts := []record.Post{{Text: "a", Nonce: 9}, {Text: "y", Nonce: nonces(9).of(&Post{ID: 2}, 5)}, {Text: long, Nonce: nonces(9).of(&Post{ID: 1}, 5)}}
		r := &record.Record{Number: 5, Verdict: record.Verdict{Outcome: record.Published}, Posts: posts}
		r.Unrecovered = 1
		box.Settle(r, byDigests(r))
		r.Unrecovered = 0
		box.SettleCopy(r, byDigests(r), nonces(9))
		box.Take(anyRound(6, 9))
		box.Sweep()
		box.Settle(&record.Record{Number: 6, Verdict: r.Verdict}, Evidence{Included: true})
		box.Take(anyRound(7, 9))
		recalled := box
		recalled.Recall(7)
		box.Count(7, true, time.Minute, later)
		box.Attend(7, later)
		box.MarkFound()
		box.KeepAll(Copied)
		box.Settle(&record.Record{Number: 7, Verdict: record.Verdict{Outcome: record.Voided}}, Evidence{})
		return
	}
	slowtest.Mark(t) // only here, because the run below has no tag
	if testing.Short() {
		t.Skip("compiles the package again")
	}
	var first []string
	for name := range queues {
		profile := filepath.Join(t.TempDir(), "counts")
		play := exec.CommandContext(t.Context(), "go", "test", "-run=^"+t.Name()+"$", "-covermode=count", "-coverpkg=.,../../../record,../../factored/claim,../../factored/gf,../../factored/table,../../whole/table,../../whole/upload", "-coverprofile="+profile, "-count=1")
		play.Env = append(os.Environ(), "LANTERNWALL_QUEUE="+name)
		if out, err := play.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		data, _ := os.ReadFile(profile)
		counts := strings.Split(string(data), "\n")
		if len(counts) < 100 {
			t.Fatal("nothing was counted")
		} else if first == nil {
			first = counts
		}
		for _, count := range counts {
			if !slices.Contains(first, count) {
				t.Errorf("only with the queue %q: %s", name, count)
			}
		}
	}
}

func TestPublishedTextIsOverwritten(t *testing.T) {
	var box Outbox
	box.Add(1, "mine", unguarded, written)
	p := box.Take(anyRound(5, 9))
	r := &record.Record{Number: 5, Verdict: record.Verdict{Outcome: record.Published}, Posts: []record.Post{p.Post()}}
	box.Settle(r, byDigests(r))
	if box.slots != [Slots]Post{} {
		t.Error("the outbox keeps something of a published post")
	}
}

func BenchmarkRound(b *testing.B) {
	r := &record.Record{Posts: slices.Repeat([]record.Post{{Text: strings.Repeat("z", record.MaxText)}}, 1000)}
	var box Outbox
	evidence := byDigests(r)
	for ; b.Loop(); r.Number++ {
		box.Take(anyRound(r.Number, 0))
		box.Sweep()
		box.Settle(r, evidence)
	}
}
