package upload

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
)

// BenchmarkClient is a client's work in a round at capacity 1,000, and its parts.
func BenchmarkClient(b *testing.B) {
	f := newFixture(b, 1000)
	d := f.draft(1)
	bench(b, "Build real", func() { f.build(b, 1, f.item) })
	bench(b, "Build empty", func() { f.build(b, 1, table.Item{}) })
	bench(b, "Draw and Claim", func() { f.NewDraft(1).Claim(f.item) })
	bench(b, "Encrypt", func() { d.Encrypt(f.item) })
	bench(b, "Commit", d.Commit)
	bench(b, "Finish", d.Finish)
}

// BenchmarkServer is what a server does for each client before the close.
func BenchmarkServer(b *testing.B) {
	f := newFixture(b, 1000)
	sub := f.build(b, 1, f.item)
	h, mine := sub.Header, fragment(field.Elements(sub.Body), 1)
	held := f.held(sub, 1)
	bench(b, "CheckFragment", func() { Check(h, 1, mine) })
	bench(b, "ClaimShare", func() { ClaimShare(1, held) })
	for _, n := range []int{1, 16, 256} {
		bucket := slices.Repeat([]submission.Held{held}, n)
		bench(b, fmt.Sprint("KeyShare of ", n), func() { f.KeyShare(1, bucket) })
	}
}

func bench(b *testing.B, name string, f func()) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			f()
		}
	})
}
