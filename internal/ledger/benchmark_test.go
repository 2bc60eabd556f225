package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// crowdedRound returns the blocks of a round in which clients upload in any order for 7.5 seconds, and one
// in 105 deals. Each entry packs five batches a second, and each server answers them together.
func crowdedRound(w *testLedger, clients int) (blocks [][]Signed) {
	items := bare(1, uint32(clients), 3)
	for i := range items {
		if items[i].Previous = bare(items[i].Client, items[i].Client, 2)[0].Name; i%105 == 0 {
			items[i].Dealing = dealingHash(items[i].Client, 3)
		}
	}
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	for tick := range slices.Chunk(items, clients/38+1) {
		var block []Signed
		answers := Answers{Round: 3}
		for part := range slices.Chunk(tick, min(len(tick)/federation.Size+1, batch.MaxItems)) {
			entry := len(block)%federation.Size + 1
			block = append(block, Signed{entry, roster(3, part)})
			answers.Answers = append(answers.Answers, passAll(w.fed.Federation, entry, roster(3, part)).Answers...)
		}
		blocks = append(blocks, block, from(answers, seven...))
	}
	return blocks
}

// BenchmarkRound parses and applies a round's rosters and answers, and closes it.
func BenchmarkRound(b *testing.B) {
	for _, clients := range []int{50_000, 500_000} {
		b.Run(fmt.Sprint(clients), func(b *testing.B) {
			w := dealtLedger(b, factored, clients)
			var blocks [][][]byte
			size, start := 0, w.Snapshot()
			for _, block := range append(crowdedRound(w, clients), from(Close{Round: 3}, five...)) {
				var raw [][]byte
				for _, s := range block {
					raw = append(raw, Sign(w.fed.Federation, w.fed.Key(s.From), s.Statement))
					size += len(raw[len(raw)-1])
				}
				blocks = append(blocks, raw)
			}
			for b.Loop() {
				b.StopTimer()
				w.Ledger = must.Get(Restore(w.fed.Federation, start))
				b.StartTimer()
				for _, raw := range blocks {
					var block []Signed
					for _, statement := range raw {
						block = append(block, must.Get(Parse(w.fed.Federation, statement)))
					}
					w.Apply(w.clock, block)
				}
			}
			if got := len(w.admitted(3)); got != clients {
				b.Fatalf("%d are admitted", got)
			}
			b.ReportMetric(float64(size)/float64(clients), "log-B/claim")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*clients), "ns/claim")
		})
	}
}

// BenchmarkSnapshot takes a snapshot when it is largest, just before a close.
func BenchmarkSnapshot(b *testing.B) {
	for _, clients := range []int{50_000, 500_000} {
		b.Run(fmt.Sprint(clients), func(b *testing.B) {
			w := dealtLedger(b, factored, clients)
			for _, block := range crowdedRound(w, clients) {
				w.Apply(w.clock, block)
			}
			for b.Loop() {
				b.ReportMetric(float64(len(w.Snapshot()))/float64(clients), "B/client")
			}
		})
	}
}

// BenchmarkEnrolment parses and applies a block with a full Enrol from each server.
func BenchmarkEnrolment(b *testing.B) {
	w := newTestLedger(b, factored)
	var raw [][]byte
	for _, n := range seven {
		raw = append(raw, Sign(w.fed.Federation, w.fed.Key(n), w.enrolments(uint32(n*MaxEnrolments), MaxEnrolments)))
	}
	for b.Loop() {
		w.Ledger = New(w.fed.Federation)
		var block []Signed
		for _, statement := range raw {
			block = append(block, must.Get(Parse(w.fed.Federation, statement)))
		}
		w.VerifyAhead(block...)()
		w.Apply(w.clock, block)
	}
	b.ReportMetric(float64(b.N*w.Clients())/b.Elapsed().Seconds(), "enrolments/s")
}

// enrolments has those of so many clients, each with the invitation of its own number.
func (w *testLedger) enrolments(first, count uint32) (e Enrol) {
	for n := first; n < first+count; n++ {
		e.Enrolments = append(e.Enrolments, w.fed.Invite(n).Enrol(secretKey(n)))
	}
	return e
}
