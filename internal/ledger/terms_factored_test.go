package ledger

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
)

var factored = federationtest.Options{Tables: federation.Factored}

func posted(count, participants int) record.Verdict {
	return record.Verdict{Outcome: record.Published, Participants: participants, Count: count}
}

// step ends the oldest open round with v, and returns the width that follows
// from it. All that the rule remembers must come through a snapshot.
func (w *testLedger) step(v record.Verdict) int {
	w.t.Helper()
	n := w.firstRound + uint64(w.numDecided())
	var end Statement = VerdictVote{n, v}
	if v.Outcome == record.GaveUp {
		end = GiveUp{n}
	}
	w.submit(Close{n}, five...)
	w.submit(end, five...)
	next := w.round(n).Next
	w.submit(Published{n}, five...)
	w.restore()
	if next.Chance != record.Certain {
		w.t.Errorf("round %d has a chance of %d", n+2, next.Chance)
	}
	return next.Capacity
}

func TestWidths(t *testing.T) {
	type run struct {
		rounds  int
		verdict record.Verdict
		width   int // that each of them gives to the round two later
	}
	var (
		overfull = record.Verdict{Outcome: record.Overfull, Participants: crowd}
		gaveUp   = record.Verdict{Outcome: record.GaveUp}
		tooFew   = record.Verdict{Outcome: record.TooFew}
		idle     = posted(0, crowd)
	)
	for name, runs := range map[string][]run{
		"half the limit is not enough to grow":      {{20, posted(3072, crowd), 2048}},
		"it doubles the decided round's width once": {{2, posted(3073, crowd), 4096}, {2, posted(6144, crowd), 4096}, {2, posted(6145, crowd), 8192}},
		"it grows no further than the crowd needs":  {{3, posted(6000, 6144), 2048}, {9, posted(6145, 6145), 4096}},
		"a thin crowd does not narrow it":           {{1, overfull, 32768}, {1, posted(4000, 4000), 32768}, {1, record.Verdict{Outcome: record.Overfull, Participants: 7000}, 32768}},
		"the widest":                                {{1, record.Verdict{Outcome: record.Overfull, Participants: MaxClients}, 32768}, {4, posted(98_304, MaxClients), 32768}},
		"the crowd's own width":                     {{1, record.Verdict{Outcome: record.Overfull, Participants: 49_152}, 16384}},
		"ten quiet rounds halve it":                 {{2, posted(3073, crowd), 4096}, {9, posted(3071, crowd), 4096}, {25, posted(3071, crowd), 2048}},
		"they must come in a row":                   {{2, posted(3073, crowd), 4096}, {9, idle, 4096}, {1, posted(3072, crowd), 4096}, {9, idle, 4096}, {1, idle, 2048}},
		"it stays after an overfull round":          {{1, overfull, 32768}, {119, idle, 32768}, {10, idle, 16384}, {1, idle, 8192}},
		"giving up halves it and ends the stay":     {{1, overfull, 32768}, {5, idle, 32768}, {1, gaveUp, 16384}, {9, idle, 16384}, {1, idle, 8192}},
		"so does too few":                           {{1, overfull, 32768}, {1, tooFew, 16384}, {9, idle, 16384}, {1, idle, 8192}, {1, tooFew, 4096}, {3, tooFew, 2048}},
	} {
		t.Run(name, func(t *testing.T) {
			w := openedLedger(t, factored, 0)
			for i, r := range runs {
				for k := range r.rounds {
					if got := w.step(r.verdict); got != r.width {
						t.Fatalf("round %d of run %d gives a width of %d, want %d", k+1, i+1, got, r.width)
					}
				}
			}
		})
	}
}

func TestLeastWidthFollowsTheCapacity(t *testing.T) {
	w := openedLedger(t, federationtest.Options{Tables: federation.Factored, Capacity: 5000}, 0)
	got := []int{w.round(2).Terms.Capacity, w.round(3).Terms.Capacity,
		w.step(record.Verdict{Outcome: record.GaveUp}), w.step(record.Verdict{Outcome: record.Overfull, Participants: 10})}
	if !slices.Equal(got, repeat(8192, 4)) {
		t.Errorf("widths %v", got)
	}
}

// The model's table fails at one post over its limit, and its clients send one
// post a round. Those of an aborted round wait for the round after next.
func TestFactoredBursts(t *testing.T) {
	for _, c := range []struct {
		name               string
		clients, colluders int
		posts              []int
		aborted, widest    int
	}{
		{"surge", 10_000, 600, []int{900, 1400, 900, 4800, 900, 900, 0, 900}, 0, 4096},
		{"everyone", 10_000, 0, []int{900, 10_000, 10_000, 10_000, 900, 900}, 2, 4096},
		{"everyone of 50,000", crowd, 0, []int{900, crowd, crowd, crowd, 900, 900}, 2, 32768},
		{"overfull", 5000, 0, []int{900, 1400, 0, 0, 4000, 0}, 0, 2048},
		{"tide", crowd, 0, []int{900, 900, 2000, 3000, 2000, 900, 900, 900, 900, 900}, 0, 2048},
	} {
		w := openedLedger(t, factored, 0)
		ready := append(slices.Clone(c.posts), make([]int, 12)...)
		aborted, widest := 0, 0
		for i := range len(ready) - 2 {
			width, sent := w.round(uint64(i)+2).Terms.Capacity, min(ready[i], c.clients)
			ready[i+1] += ready[i] - sent
			v := posted(sent+c.colluders, c.clients+c.colluders)
			if v.Count > postLimit(width) {
				v.Outcome, v.Count = record.Overfull, 0
				ready[i+2] += sent
				aborted++
			}
			widest = max(widest, w.step(v))
		}
		if left := ready[len(ready)-2] + ready[len(ready)-1]; aborted != c.aborted || widest != c.widest || left > 0 {
			t.Errorf("%s: %d rounds aborted, %d posts left, widest table %d", c.name, aborted, left, widest)
		}
	}
}

func TestTrapLargestRoundSurvivesLogAndSnapshot(t *testing.T) {
	w := openedLedger(t, federationtest.Options{Tables: federation.Factored, Capacity: federation.MaxWidth}, 0)
	v := posted(postLimit(federation.MaxWidth), MaxClients-crowd)
	for id := range uint32(crowd) {
		v.Convicted = append(v.Convicted, MaxClients-crowd+id+1)
	}
	vote, err := Parse(w.fed.Federation, Sign(w.fed.Federation, w.fed.Key(1), VerdictVote{2, v}))
	if err != nil {
		t.Fatal(err)
	}
	w.submit(Close{2}, five...)
	w.submit(vote.Statement, five...)
	w.restore()
	if r := w.round(2); r.Verdict.Count != 98_304 || !slices.Equal(r.Verdict.Convicted, v.Convicted) || r.Next.Capacity != federation.MaxWidth {
		t.Errorf("%d posts, %d convicted, width %d", r.Verdict.Count, len(r.Verdict.Convicted), r.Next.Capacity)
	}
}
