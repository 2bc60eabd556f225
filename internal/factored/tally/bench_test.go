package tally

import (
	"fmt"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// BenchmarkServer times each of one server's steps, for one slice of clients. Run it with -cpu 1 for
// the cost of a client, and with -cpu 8 for the wait. A round with one sheet takes keys, audit, open
// and sheet. A flood takes slice, accept and add too, and once a round the steps marked "once".
func BenchmarkServer(b *testing.B) {
	const clients = table.StandardSlice
	w := newTestCluster(b, 1, table.Standard)
	w.crowd(clients, 1000)
	var held []submission.Held
	for _, m := range w.clients {
		held = append(held, m.draft.Held(1))
	}
	a := w.round(1).Audit(Coin{})
	c := a.Crowd(nil)
	claims, _ := a.Claims()
	step := func(name string, do func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*clients), "µs/client")
		})
	}
	check := func(v Reveal) func() {
		return func() {
			check := v.Check(FirstCheck, Coin{})
			blinded, _ := check.Blinded()
			check.SketchShare(blinded)
		}
	}
	same := func(b []byte) share.Shares { return seven(func(int) []byte { return b }) }
	step("keys", func() {
		for _, h := range held {
			share.KeysOf(h, 1)
		}
	})
	step("audit", func() { _, tests := a.Claims(); tests(claims) })
	step("open", func() { share.Open(same(claims), len(claims)) })
	step("sheet", func() { c.Sheet().ProductShare() })
	step("sheet-check", check(c.Sheet()))
	for _, g := range []int{2, 4, 8, 32, 64, 256, 512} {
		step := func(name string, do func()) { step(fmt.Sprintf("G=%d/%s", g, name), do) }
		wide := c.WidenTo(g)
		slice := wide.Slice(0)
		public := make([]byte, slice.Size())
		gf.AddStream(public, &[32]byte{})
		step("slice", func() { slice.Hash(1, slice.ProductShare()) })
		step("accept", func() { shares := same(public); reveal.Unanimous(&shares, len(public)) })
		step("add", func() { wide.added[0] = sync.Once{}; wide.Add(0, public) })
		step("once-zero", func() { wide.name(1).addZeroShare(wide.sum()) })
		step("once-accept", func() { shares := same(wide.sum()); reveal.Unanimous(&shares, len(wide.sum())) })
		step("once-hash", func() { slice.Hash(1, wide.sum()) })
		step("slice-check", check(slice))
		lied, sketch := same(public), gf.Append(nil, slice.Check(FirstCheck, Coin{}).Map().Sketch(public))
		lied[4] = make([]byte, len(public))
		step("checked-accept", func() { slice.Check(FirstCheck, Coin{}).Accept(&lied, sketch) })
		step("liars", func() { reveal.Liars(&lied, public) })
		step("sheets-check", check(wide.Sheets(func(int) ([]byte, error) { return public, nil })))
	}
}

func BenchmarkClient(b *testing.B) {
	m := newTestCluster(b, 1, table.Standard).join("a post")
	for b.Loop() {
		claim.New(claim.OfDraft(m.draft), table.Standard, m.x, &m.text)
	}
}
