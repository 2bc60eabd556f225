package tally

import (
	"fmt"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

// BenchmarkServer times each of one server's steps. Run it with -cpu 1 for the cost of a
// client, and with -cpu 8 for the wait. No step's work depends on the values, so the
// claims are left blank.
func BenchmarkServer(b *testing.B) {
	for _, c := range []struct {
		clients       int
		width, narrow table.Width
	}{{10_000, 2048, 512}, {50_000, 2048, 512}, {50_000, 16384, 16384}} {
		b.Run(fmt.Sprintf("clients=%d/width=%d", c.clients, c.width), func(b *testing.B) {
			w := newTestCluster(b, 1, c.width)
			for i := range c.clients {
				w.clients = append(w.clients, w.draw(uint32(i+1)))
			}
			r := w.round(1)
			a := r.Audit(claim.Coin{})
			claims, _ := a.Claims()
			step := func(name string, do func()) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						do()
					}
					b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*c.clients), "µs/client")
				})
			}
			step("admit", func() { w.round(1) }) // before the close, and here on one core
			step("audit", func() { _, tests := a.Claims(); tests(claims) })
			step("open", func() { share.Open(share.Shares{claims, claims, claims, claims, claims, claims, claims}, len(claims)) })
			step("tags", func() { a.Table(Tags, c.width, nil).ProductShare() })
			step("texts", func() { a.Table(Texts, c.narrow, nil).ProductShare() })
			for payload, width := range []table.Width{Tags: c.width, Texts: c.narrow} {
				check := a.Table(Payload(payload), width, nil).Check(FirstCheck, claim.Coin{})
				step([]string{"check-tags", "check-texts"}[payload], func() { check.SketchShare(check.Blinded()) })
			}
		})
	}
}

func BenchmarkClient(b *testing.B) {
	m := newTestCluster(b, 1, 2048).join("a post")
	for b.Loop() {
		claim.New(m.summands, 2048, m.x, &m.text)
	}
}
