package table

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/record"
)

var trials = flag.Int("trials", 20, "sheets for each size in TestHowOftenASheetFailsToPeel")

// add puts a payload in the five cells of a sheet that a tag names.
func add(sheet []byte, s *Shape, tag gf.Element, payload []byte) {
	for lane := range Lanes {
		cell := int(tag>>(9*lane)&511) % s.Width
		for row, b := range payload {
			sheet[row*s.Cells()+lane*s.Width+cell] ^= b
		}
	}
}

// sheetOfTags returns a first sheet with some tags, whose texts and gauges are zero.
func sheetOfTags(s *Shape, tags ...gf.Element) []byte {
	sheet := make([]byte, s.SheetSize())
	for _, tag := range tags {
		add(sheet, s, tag, gf.Append(nil, tag, tag.Cube()))
	}
	return sheet
}

func randomTags(random *rand.Rand, n int) (tags []gf.Element) {
	for range n {
		tags = append(tags, gf.Element(random.Uint64()))
	}
	return tags
}

func TestPostsComeBack(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 2)), Standard
	for n, g := range map[int]int{0: 1, 1: 1, 1700: 1, 3000: 2, 12000: 8} {
		var sent []record.Post
		sheets := make([]byte, s.SheetsSize(g))
		for i, tag := range randomTags(rand.New(rand.NewPCG(1, uint64(n))), n) {
			sent = append(sent, record.Post{Text: strings.Repeat("é", 1+i%80), Nonce: random.Uint64() & record.MaxNonce})
			text := TextOf(sent[i])
			add(sheets[s.SheetsSize(s.Sheet(tag, g)):], s, tag, append(gf.Append(nil, tag, tag.Cube()), text[:]...))
		}
		record.Sort(sent)
		if p := s.PeelSheets(g, sheets); !p.Complete || len(p.Tags) != n || !slices.Equal(p.Posts, sent) {
			t.Errorf("%d of %d posts came back", len(p.Posts), n)
		}
	}
}

// Run it with -v and more -trials for the figures in the journal.
func TestHowOftenASheetFailsToPeel(t *testing.T) {
	for _, c := range []struct {
		posts       int
		least, most float64 // the share of sheets that may fail
	}{{1500, 0, 0}, {1600, 0, 0}, {1650, 0, 0}, {1700, 0, 0.01}, {1750, 0, 0.15}, {1800, 0.3, 0.9}, {1900, 0.99, 1}} {
		t.Run(fmt.Sprint(c.posts), func(t *testing.T) {
			t.Parallel()
			random, failed := rand.New(rand.NewPCG(3, uint64(c.posts))), 0
			for range *trials {
				if !Standard.Peel(sheetOfTags(Standard, randomTags(random, c.posts)...)).Complete {
					failed++
				}
			}
			t.Logf("%d of %d sheets failed", failed, *trials)
			if share := float64(failed) / float64(*trials); share < c.least || share > c.most {
				t.Errorf("that is not between %v and %v", c.least, c.most)
			}
		})
	}
}

func TestASheetHasPeeledOnlyIfEveryByteIsZero(t *testing.T) {
	s := Small
	tag, other := s.Tag([AllLanes]int{4, 3, 2, 1, 0}), s.Tag([AllLanes]int{1, 1, 1, 2, 2})
	with := func(change func(sheet []byte)) []byte { sheet := sheetOfTags(s, tag); change(sheet); return sheet }
	for name, sheet := range map[string][]byte{
		"a damaged cell": with(func(sheet []byte) { sheet[4] ^= 1 }),
		"a missing cell": with(func(sheet []byte) { // peeling four cells fills the fifth, and so on for ever
			for row := range TagSize {
				sheet[row*s.Cells()+4] = 0
			}
		}),
		"two tags in the same cells":  sheetOfTags(s, tag, tag|1<<63),
		"the texts of two equal tags": with(func(sheet []byte) { add(sheet[TagSize*s.Cells():], s, other, []byte{1}) }),
		"a bit of a gauge":            with(func(sheet []byte) { sheet[len(sheet)-1] = 1 }),
	} {
		if p := s.Peel(sheet); p.Complete || len(p.Tags) > s.Cells() {
			t.Errorf("%s gave %x", name, p.Tags)
		}
	}
	if p := s.Peel(sheetOfTags(s, tag)); !p.Complete || len(p.Tags) != 1 || len(p.Posts) != 0 {
		t.Errorf("a text that is no post gave %+v", p)
	}
}

func TestACellIsTakenOnlyIfItsTagNamesIt(t *testing.T) {
	s := Small
	tag := s.Tag([AllLanes]int{4, 3, 2, 1, 0, 0, 1})
	elsewhere := make([]byte, s.SheetSize())
	for row, b := range gf.Append(nil, tag, tag.Cube()) {
		elsewhere[row*s.Cells()+5] = b
	}
	one, none := sheetOfTags(s, tag)[:s.SheetsSize(1)], make([]byte, s.SheetsSize(1))
	falseCube := make([]byte, s.SheetSize())
	add(falseCube, s, tag, gf.Append(nil, tag, tag.Square()))
	for name, p := range map[string]Peeled{
		"in another cell": s.Peel(elsewhere), "in another sheet": s.PeelSheets(2, slices.Concat(one, none)),
		"with a false cube": s.Peel(falseCube),
	} {
		if p.Complete || len(p.Tags) > 0 {
			t.Errorf("a tag %s gave %x", name, p.Tags)
		}
	}
	if p := s.PeelSheets(2, slices.Concat(none, one)); !p.Complete || len(p.Tags) != 1 {
		t.Errorf("a tag in its own sheet gave %x", p.Tags)
	}
}

// withOnes returns a first sheet that has n ones in the gauges of lane 0, and only ones in all other lanes.
func withOnes(s *Shape, n int) []byte {
	sheet := bytes.Repeat([]byte{255}, s.SheetSize())
	for bit := n; bit < 8*GaugeSize*s.Width; bit++ {
		sheet[(PayloadSize+bit/8%GaugeSize)*s.Cells()+bit/8/GaugeSize] ^= 1 << (bit % 8)
	}
	return sheet
}

func TestTheGaugesTableFollowsFromTheFormula(t *testing.T) {
	most := func(ones int) float64 {
		if h := float64(ones) + 6*math.Sqrt(float64(ones)) + 20; h < 16384 {
			return -131072 * math.Log(1-h/16384)
		}
		return math.Inf(1)
	}
	var want []int
	for g, ones := 2, 0; g <= MaxSheets; g *= 2 {
		for most(ones+1) <= float64(g*Standard.Room) {
			ones++
		}
		want = append(want, ones)
	}
	if !slices.Equal(Standard.Gauge, want) {
		t.Errorf("the table should be %v", want)
	}
}

func TestSheets(t *testing.T) {
	for _, c := range []struct {
		shape                    *Shape
		participants, ones, want int
	}{
		{Standard, 0, 32768, 2}, {Standard, 3000, 32768, 2}, {Standard, 3001, 32768, 4}, {Standard, 500_000, 32768, 512},
		{Standard, 500_000, 0, 2}, {Standard, 500_000, 254, 2}, {Standard, 500_000, 255, 4}, {Standard, 50_000, 4597, 32},
		{Standard, 50_000, 4598, 64}, {Standard, 1e8, 32768, MaxSheets}, {Small, 40, 0, 4}, {Small, 41, 0, 8},
	} {
		if g := c.shape.Sheets(c.participants, withOnes(c.shape, c.ones)); g != c.want {
			t.Errorf("%d participants and %d ones take %d sheets, not %d", c.participants, c.ones, g, c.want)
		}
	}
	for g, want := range map[int]int{2: 184, 8: 872, 32: 2248, 64: 3528, 512: 10504} {
		if got := Standard.WideSize(g); got != want {
			t.Errorf("widening to %d sheets takes %d bytes, not %d", g, got, want)
		}
	}
}

// The gauge must never plan more posts for a sheet than it has room for.
func TestTheGaugeAsksForEnoughSheets(t *testing.T) {
	random, s := rand.New(rand.NewPCG(8, 9)), Standard
	for g := 2; g <= 256; g *= 2 {
		for range 5 {
			sheet, posts := make([]byte, s.SheetSize()), g*s.Room+1
			for _, tag := range randomTags(random, posts) {
				if bit := s.Cell(tag, GaugeLane); bit < 8*GaugeSize {
					sheet[(PayloadSize+bit/8)*s.Cells()+s.Cell(tag, 0)] ^= 1 << (bit % 8)
				}
			}
			if got := s.Sheets(1e6, sheet); got <= g || g < 256 && got > 2*g {
				t.Errorf("%d posts take %d sheets", posts, got)
			}
		}
	}
}

func TestSelect(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 5))
	for width := 8; width <= 512; width *= 2 {
		s := &Shape{Width: width}
		for _, tag := range append(randomTags(random, 20), 0, ^gf.Element(0)) {
			selectors, want := make([]byte, s.SelectorsSize()), make([]byte, s.SelectorsSize())
			s.Select(selectors, tag, 0)
			if !bytes.Equal(selectors, want) {
				t.Fatal("no post selected something")
			}
			cells := []int{5*width + int(tag>>45&63), 5*width + 64 + int(tag>>51&63)}
			for lane := range Lanes {
				cells = append(cells, lane*width+int(tag>>(9*lane)&511)%width)
			}
			for _, cell := range cells {
				want[cell/8] |= 1 << (cell % 8)
			}
			s.Select(selectors, tag, 1)
			if !bytes.Equal(selectors, want) {
				t.Fatalf("%#x selected the wrong cells at width %d", tag, width)
			}
		}
	}
}

func TestShapesThatDifferHaveOtherBytes(t *testing.T) {
	seen := map[string]bool{}
	for _, s := range []Shape{
		{8, 1, 1, nil}, {16, 1, 1, nil}, {8, 2, 1, nil}, {8, 1, 2, nil}, {8, 1, 1, []int{0}}, {8, 1, 1, []int{1}},
	} {
		if seen[string(s.Bytes())] {
			t.Errorf("%v has another shape's bytes", s)
		}
		seen[string(s.Bytes())] = true
	}
}

func FuzzText(f *testing.F) {
	text := TextOf(record.Post{Text: strings.Repeat("x", record.MaxText), Nonce: record.MaxNonce})
	f.Add(text[:])
	f.Add([]byte("\x02hi"))
	f.Add([]byte("\x01hi"))
	f.Add([]byte("\x01\xff"))
	f.Add([]byte("\xffhi"))
	f.Fuzz(func(t *testing.T, b []byte) {
		var text Text
		copy(text[:], b)
		length := int(text[0])
		valid := length <= record.MaxText && record.CheckText(string(text[1:1+length])) == nil &&
			len(bytes.Trim(text[1+length:1+record.MaxText], "\x00")) == 0
		if post, ok := text.Post(); ok != valid || ok && TextOf(post) != text {
			t.Fatalf("%x gave %v, %v", text, post, ok)
		}
	})
}

func FuzzPeel(f *testing.F) {
	f.Add(sheetOfTags(Small, randomTags(rand.New(rand.NewPCG(6, 7)), 5)...)[:TagSize*Small.Cells()])
	f.Fuzz(func(t *testing.T, b []byte) {
		sheet := make([]byte, Small.SheetSize())
		copy(sheet, b)
		const tags = TagSize * Lanes * 8
		if p := Small.Peel(sheet); p.Complete && !bytes.Equal(sheetOfTags(Small, p.Tags...)[:tags], sheet[:tags]) {
			t.Fatalf("%x are not the sheet's tags", p.Tags)
		}
	})
}

func BenchmarkPeel(b *testing.B) {
	const posts, g = 50_000, 64
	s, text := Standard, TextOf(record.Post{Text: strings.Repeat("é", 80)})
	sheets := make([]byte, s.SheetsSize(g))
	for _, tag := range randomTags(rand.New(rand.NewPCG(1, 2)), posts) {
		add(sheets[s.SheetsSize(s.Sheet(tag, g)):], s, tag, append(gf.Append(nil, tag, tag.Cube()), text[:]...))
	}
	for b.Loop() {
		s.PeelSheets(g, sheets)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*posts), "µs/post")
}
