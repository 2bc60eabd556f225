package table

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/record"
)

var trials = flag.Int("trials", 10, "rounds for each size in TestHowOftenDecodingFails")

// add puts a payload in the four cells that a tag names.
func add(table []byte, w Width, tag gf.Element, payload []byte) {
	for lane := range Lanes {
		cell := int(uint16(tag>>(16*lane))) % int(w)
		for row, b := range payload {
			table[row*w.Cells()+lane*int(w)+cell] ^= b
		}
	}
}

func tableOfTags(w Width, tags []gf.Element) []byte {
	table := make([]byte, TagSize*w.Cells())
	for _, tag := range tags {
		add(table, w, tag, gf.Append(nil, tag, tag.Cube()))
	}
	return table
}

func randomTags(random *rand.Rand, n int) (tags []gf.Element) {
	for range n {
		tags = append(tags, gf.Element(random.Uint64()))
	}
	slices.Sort(tags)
	return tags
}

func TestTagsAndTextsComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n, want := range map[int]Width{0: 8, 1: 8, 1000: 512, 1400: 512, 4000: 2048} {
		tags := randomTags(random, n)
		got, ok := Peel(2048, tableOfTags(2048, tags))
		plan, planned := NarrowestPlan(got, 2048)
		if !ok || !planned || !slices.Equal(got, tags) || plan.Width != want {
			t.Fatalf("%d tags came back as %d, with the plan %v", n, len(got), plan)
		}
		if _, ok := Peel(want/2, tableOfTags(want/2, tags)); ok && want > MinWidth {
			t.Errorf("%d tags fit a narrower table than %d", n, want)
		}
		var sent []record.Post
		table := make([]byte, TextSize*want.Cells())
		for i, tag := range tags {
			sent = append(sent,
				record.Post{Text: strings.Repeat("é", 1+i%80), Nonce: random.Uint64() & record.MaxNonce})
			text := TextOf(sent[i])
			add(table, want, tag, text[:])
		}
		record.Sort(sent)
		if posts, complete := plan.Texts(table); !complete || !slices.Equal(posts, sent) {
			t.Errorf("%d of %d posts came back", len(posts), n)
		}
	}
}

// Run it with -v and more -trials for the figures in the journal.
func TestHowOftenDecodingFails(t *testing.T) {
	for _, c := range []struct {
		w           Width
		posts       int
		least, most float64 // the share of rounds that may fail
	}{{2048, 1000, 0, 0}, {2048, 4000, 0, 0}, {2048, 6000, 0, 0}, {2048, 6144, 0, 0.1}, {2048, 6300, 0.1, 0.9}, {2048,
		6600, 1, 1}, {16384, 50000, 0, 0.1}} {
		t.Run(fmt.Sprint(c.posts), func(t *testing.T) {
			t.Parallel()
			random, failed := rand.New(rand.NewPCG(3, uint64(c.posts))), 0
			for range *trials {
				if _, ok := Peel(c.w, tableOfTags(c.w, randomTags(random, c.posts))); !ok {
					failed++
				}
			}
			t.Logf("width %d: %d of %d rounds failed", c.w, failed, *trials)
			if share := float64(failed) / float64(*trials); share < c.least || share > c.most {
				t.Errorf("that is not between %v and %v", c.least, c.most)
			}
		})
	}
}

func TestPeelRefusesWhatIsNotASetOfTags(t *testing.T) {
	const tag = 0x0001000200030004
	short := tableOfTags(8, []gf.Element{tag})
	short[4], short[8*32+4] = 0, 0 // in one lane it is something else
	endless := tableOfTags(8, []gf.Element{tag})
	for row := range TagSize {
		endless[row*32+4] = 0 // peeling three cells fills the fourth, and so on for ever
	}
	for name, table := range map[string][]byte{
		"a damaged cell": short, "a missing cell": endless,
		"two tags in the same cells": tableOfTags(8, []gf.Element{tag, tag | 1<<63}),
	} {
		if tags, ok := Peel(8, table); ok {
			t.Errorf("%s gave %x", name, tags)
		}
	}
	for _, tags := range [][]gf.Element{{0}, {2, 1}, {1, 1}, {tag, tag | 1<<63}} {
		if _, ok := NarrowestPlan(tags, MaxWidth); ok {
			t.Errorf("%x has a plan", tags)
		}
	}
}

func TestTextsOfEqualTagsAreMissed(t *testing.T) {
	table := make([]byte, TextSize*MinWidth.Cells())
	for i, tag := range []gf.Element{0x0001000100010001, 0x0002000200020002, 0x0002000200020002} {
		text := TextOf(record.Post{Text: "abc"[i:]})
		add(table, MinWidth, tag, text[:])
	}
	plan, _ := NarrowestPlan([]gf.Element{0x0001000100010001}, MinWidth)
	if posts, complete := plan.Texts(table); complete || len(posts) != 1 {
		t.Fatalf("got %v, complete: %v", posts, complete)
	}
}

func TestSelect(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 5))
	for w := MinWidth; w <= MaxWidth; w *= 2 {
		for _, tag := range append(randomTags(random, 20), 0, ^gf.Element(0)) {
			selectors, want := make([]byte, w.SelectorsSize()), make([]byte, w.SelectorsSize())
			w.Select(selectors, tag, 0)
			if !bytes.Equal(selectors, want) {
				t.Fatal("no post selected something")
			}
			for lane := range Lanes {
				cell := lane*int(w) + int(uint16(tag>>(16*lane)))%int(w)
				want[cell/8] |= 1 << (cell % 8)
			}
			w.Select(selectors, tag, 1)
			if !bytes.Equal(selectors, want) {
				t.Fatalf("%#x selected the wrong cells at width %d", tag, w)
			}
		}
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
	f.Add(tableOfTags(MinWidth, randomTags(rand.New(rand.NewPCG(6, 7)), 5)))
	f.Fuzz(func(t *testing.T, b []byte) {
		table := make([]byte, TagSize*MinWidth.Cells())
		copy(table, b)
		if tags, ok := Peel(MinWidth, table); ok && !bytes.Equal(tableOfTags(MinWidth, tags), table) {
			t.Fatalf("%x are not the table's tags", tags)
		}
	})
}
