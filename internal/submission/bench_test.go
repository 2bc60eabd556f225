package submission

import (
	"fmt"
	"testing"
)

// BenchmarkBuild is a client's work on a submission, less its table.
func BenchmarkBuild(b *testing.B) {
	f := newFixture(b)
	b.Run("new keys", func(b *testing.B) {
		for b.Loop() {
			f.Dealer.Erase()
			f.build(b, 1)
		}
	})
	b.Run("known keys", func(b *testing.B) {
		for b.Loop() {
			f.build(b, 1)
			for i := range f.Dealer.chains {
				f.Dealer.chains[i].step = 0
			}
		}
	})
}

// BenchmarkUnseal is a server's work on a packet whose chain it remembers.
func BenchmarkUnseal(b *testing.B) {
	f := newFixture(b)
	for step := range maxSteps {
		if sub := f.build(b, 1); step%5 == 0 {
			b.Run(fmt.Sprint("step ", step), func(b *testing.B) {
				for b.Loop() {
					f.secrets[0].Unseal(sub.Header, 1, sub.Packets[0])
				}
			})
		}
	}
}
