package tally

import (
	"crypto/subtle"
	"fmt"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

// BenchmarkWideClaims is the arithmetic of the rival in which clients send the wider factors. A
// server expands them in each pass. The audit takes an inner product with every selector, and with
// every byte of the payload's copies. A quiet round adds up the copies, and multiplies one sheet.
func BenchmarkWideClaims(b *testing.B) {
	const clients = table.StandardSlice
	w := newTestCluster(b, 1, table.Standard)
	w.crowd(clients, 1000)
	r := w.round(1)
	a := r.Audit(Coin{})
	c := a.Crowd(nil)
	claims, _ := a.Claims()
	for _, g := range []int{32, 64, 512} {
		step := func(name string, do func()) {
			b.Run(fmt.Sprintf("G=%d/%s", g, name), func(b *testing.B) {
				for b.Loop() {
					do()
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*clients), "µs/client")
			})
		}
		size, cells := r.Shape.WideSize(g), r.Shape.Cells()
		public, f := make([]byte, clients*size), r.newFactors(g)
		gf.AddStream(public, &[32]byte{})
		elements, selectors := gf.Uniform([32]byte{}, max(cells, len(f.payload))), make([]byte, cells)
		expand := func(f *factors, i int) {
			f.wide.Clear()
			copy(f.wide[0], itemAt(public, i, size))
			f.wide.AddStreams(&r.Clients.Keys[i], f.weights)
		}
		others := f.wide.Cut(size-len(f.payload)+table.PayloadSize, len(f.payload)-table.PayloadSize)
		step("audit", func() {
			_, tests := a.Claims() // copy 0, and the products
			tests(claims)
			for i := range clients {
				expand(f, i)
				for _, planes := range f.selectors[1:] {
					planes.AddBits(selectors)
					bulk.Dot(elements[:cells], selectors)
					clear(selectors)
				}
				others.AddBytes(f.payload[table.PayloadSize:])
				bulk.Dot(elements[:len(f.payload)], f.payload)
			}
		})
		step("quiet", func() {
			m, sheet := r.newMultiplier(1, clients), make([]byte, r.Shape.SheetSize())
			for from := 0; from < clients; from += batch {
				m.fill(from, from+batch, func(narrow *factors, i int) {
					narrow.first(c.participants[i])
					expand(f, i)
					for _, planes := range f.selectors[1:] {
						narrow.selectors[0].Add(&planes)
					}
					others.AddBytes(f.payload[table.PayloadSize:])
					for at := table.PayloadSize; at < len(f.payload); at += table.PayloadSize {
						subtle.XORBytes(narrow.payload, narrow.payload, f.payload[at:][:table.PayloadSize])
					}
				})
				m.addSheet(sheet, 0)
			}
		})
		if g < 512 {
			sum := make([]byte, r.Shape.SheetsSize(g))
			step("flood", func() {
				m := r.newMultiplier(g, clients)
				for from := 0; from < clients; from += batch {
					m.fill(from, from+batch, func(f *factors, i int) {
						f.widened(c.participants[i], itemAt(public, i, size), &r.Clients.Keys[i])
					})
					for n := range g {
						m.addSheet(itemAt(sum, n, len(sum)/g), n)
					}
				}
			})
		}
	}
}

// BenchmarkStrassen multiplies 64 sheets plainly, and with one level of Strassen's method.
func BenchmarkStrassen(b *testing.B) {
	const rows, cells, copies = table.PayloadSize, 2560, 8
	random := func(n int) []byte { list := make([]byte, n); gf.AddStream(list, &[32]byte{byte(n >> 8)}); return list }
	sum := random(copies * copies * rows * cells)
	for _, n := range []int{256, 512, 2048} {
		left, right := random(copies*n*rows), random(copies*n/2*cells)
		run := func(name string, do func()) {
			b.Run(fmt.Sprintf("n=%d/%s", n, name), func(b *testing.B) {
				for b.Loop() {
					do()
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*n), "µs/client")
			})
		}
		sheet := func(i, k int) []byte { return itemAt(sum, i*copies+k, rows*cells) }
		run("plain", func() {
			for s := range copies * copies {
				i, k := s/copies, s%copies
				bulk.AddNibbleProducts(sheet(i, k), itemAt(left, k, n*rows), itemAt(right, i, n/2*cells), n)
			}
		})
		l, r, product := make([]byte, n/2*rows), make([]byte, n/4*cells), make([]byte, rows*cells)
		add := func(dst, x, y []byte) []byte { subtle.XORBytes(dst, x, y); return dst }
		into := func(l, r []byte, sheets ...[]byte) {
			if len(sheets) == 1 {
				bulk.AddNibbleProducts(sheets[0], l, r, n/2)
				return
			}
			clear(product)
			bulk.AddNibbleProducts(product, l, r, n/2)
			for _, s := range sheets {
				bulk.AddScaled(s, product, 1)
			}
		}
		run("strassen", func() {
			for s := range copies * copies / 4 {
				i, k := s/(copies/2)*2, s%(copies/2)*2
				a11, a12, a21, a22 := itemAt(left, 2*k, len(l)), itemAt(left, 2*k+1, len(l)), itemAt(left, 2*k+2, len(l)), itemAt(left, 2*k+3, len(l))
				b11, b21, b12, b22 := itemAt(right, 2*i, len(r)), itemAt(right, 2*i+1, len(r)), itemAt(right, 2*i+2, len(r)), itemAt(right, 2*i+3, len(r))
				c11, c12, c21, c22 := sheet(i, k), sheet(i+1, k), sheet(i, k+1), sheet(i+1, k+1)
				into(add(l, a11, a22), add(r, b11, b22), c11, c22)
				into(add(l, a21, a22), b11, c21, c22)
				into(a11, add(r, b12, b22), c12, c22)
				into(a22, add(r, b21, b11), c11, c21)
				into(add(l, a11, a12), b22, c11, c12)
				into(add(l, a21, a11), add(r, b11, b12), c22)
				into(add(l, a12, a22), add(r, b21, b22), c11)
			}
		})
	}
}

// BenchmarkParts makes one client's shifted selectors, text and square from sixteen parts, and from four planes.
func BenchmarkParts(b *testing.B) {
	w := newTestCluster(b, 1, table.Standard)
	w.crowd(1, 1)
	r, s := w.round(1), w.shape
	e, selectors := r.newExpander(), make([]byte, s.Cells())
	b.Run("planes", func(b *testing.B) {
		lanes := e.selectors.Cut(0, s.Cells()/8)
		for b.Loop() {
			e.narrow(participant{0, 0x123456789abcdef})
			lanes.AddNibbles(selectors, 0)
		}
	})
	b.Run("sixteen", func(b *testing.B) {
		var parts, shifted, values [16][]byte
		for i := range parts {
			parts[i], shifted[i] = make([]byte, 528), make([]byte, 336)
			values[i] = parts[i][336:]
		}
		weights := append(e.weights[:], 1)
		for b.Loop() {
			for i, part := range parts {
				if clear(part); i < 15 {
					gf.AddStream(part[:520], &r.Clients.Keys[0][i])
				} else {
					copy(part, r.Clients.Claims)
				}
				gf.Append(part[:520], gf.At(part[504:], 0).Square())
				for lane := range table.AllLanes {
					from, to := s.Lane(lane)
					bulk.ShiftBits(shifted[i][from/8:to/8], part[from/8:to/8], s.Cell(0x123456789abcdef, lane))
				}
			}
			bulk.AddWeighted(e.bytes[:192], values[:], weights)
			for i := 0; i < 16; i += 4 {
				bulk.Spread(selectors, &[4][]byte{shifted[i][:320], shifted[i+1][:320], shifted[i+2][:320], shifted[i+3][:320]}, [4]byte(weights[i:]))
			}
		}
	})
}

// BenchmarkByteProducts is the products without the subfield, when a selector's share takes both nibbles.
func BenchmarkByteProducts(b *testing.B) {
	const rows, cells, n = table.PayloadSize, 2560, 2 * batch
	sum, left, right := make([]byte, 64*rows*cells), make([]byte, n*rows), make([]byte, n/2*cells)
	gf.AddStream(left, &[32]byte{})
	for b.Loop() {
		for s := range 64 {
			bulk.AddNibbleProducts(itemAt(sum, s, rows*cells), left, right, n)
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*batch), "µs/client")
}
