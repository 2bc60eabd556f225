package index

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/desktest"
	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

const _ = uint(1<<postBits - 1 - record.MaxPosts)

func opened(t testing.TB, dir string) *Index {
	x := must.Get(Open(dir))
	t.Cleanup(func() { x.Close() })
	return x
}

var fewWords = []string{"port", "portal", "Café", "cafe", "the", "部", "长", "الوزير", "وزير", "NEAR"}

func someWords(r *rand.Rand, most int) string {
	words := make([]string, 1+r.IntN(most))
	for i := range words {
		words[i] = fewWords[r.IntN(len(fewWords))]
	}
	return strings.Join(words, " ")
}

func someSearch(r *rand.Rand, depth int) string {
	sign := []string{"", "", "-"}[r.IntN(3)]
	switch kind := r.IntN(3 + 2*depth); kind {
	case 0:
		return sign + someWords(r, 1)
	case 1:
		return sign + `"` + someWords(r, 3) + `"`
	case 2:
		return sign + "por*"
	default:
		return sign + "(" + someSearch(r, depth-1) + []string{" ", " OR "}[kind%2] + someSearch(r, depth-1) + ")"
	}
}

// Texts repeat within days and across them, and are taken out and put back.
func TestEveryAnswerIsThatOfAPlainScan(t *testing.T) { compareWithAScan(t, nil) }

// Wrong clocks date a round ahead of those that follow it, or behind those before it.
func TestEveryAnswerIsRightWhereDatesGoBack(t *testing.T) {
	compareWithAScan(t, map[uint64]int{1: 400, 4: 1, 7: -1, 10: -400})
}

func compareWithAScan(t *testing.T, daysWrong map[uint64]int) {
	t.Parallel()
	const rounds, posts = 12, 12
	x, r := opened(t, filepath.Join(t.TempDir(), "a b?c#d%20")), rand.New(rand.NewPCG(1, 1))
	var whole, held []Round
	for n := range uint64(rounds) {
		round := Round{Number: n, Closed: desktest.Start.Add(time.Duration(n)*8*time.Hour).AddDate(0, 0, daysWrong[n])}
		for range posts {
			round.Texts = append(round.Texts, someWords(r, 3))
		}
		whole = append(whole, round)
		round.Texts = slices.Clone(round.Texts)
		round.Texts[r.IntN(posts)] = ""
		held = append(held, round)
		must.Get(0, x.Add(round))
	}
	for range 150 {
		if n, post := r.Uint64N(rounds), r.IntN(posts); r.IntN(3) == 0 {
			copy(held[n].Texts, whole[n].Texts)
			must.Get(0, x.Add(held[n]))
		} else {
			held[n].Texts[post] = ""
			must.Get(0, x.Remove(archive.Place{Round: n, Post: post + 1}))
		}
		typed := someSearch(r, 2) + []string{"", "", " on:2027-01-02", " after:2027-01-03", " before:2027-01-04", " after:2028-01-01"}[r.IntN(6)]
		q := must.Get(query.Parse(typed))
		want := scan(rounds, func(n uint64) Round { return held[n] }, []query.Query{q}, rounds*posts)[0]
		var got []Hit
		s := Search{Query: q, Limit: 20, OldestFirst: r.IntN(2) == 0}
		for more := true; more; {
			hits := must.Get(x.Search(t.Context(), s))
			if got, more = append(got, hits...), len(hits) == s.Limit; more && s.OldestFirst {
				s.After = hits[s.Limit-1].Place
			} else if more {
				s.Until = hits[s.Limit-1].Place
			}
		}
		if s.OldestFirst {
			slices.Reverse(got)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%s:\n got %v\nwant %v", typed, got, want)
		}
	}

	var incomplete []uint64
	var copies []Copy
	for _, round := range held {
		if slices.Contains(round.Texts, "") {
			incomplete = append(incomplete, round.Number)
		}
		for i, text := range round.Texts {
			if text == "the" {
				copies = append(copies, Copy{archive.Place{Round: round.Number, Post: i + 1}, round.Closed})
			}
		}
	}
	if got := must.Get(x.Incomplete(t.Context())); !slices.Equal(got, incomplete) {
		t.Errorf("incomplete rounds: %v, want %v", got, incomplete)
	}
	if got := must.Get(x.Copies(t.Context(), "the", copies[0].Place, 2)); !slices.Equal(got, copies[1:3]) {
		t.Errorf("copies: %v, want %v", got, copies[1:3])
	}
	if got := must.Get(x.Find(t.Context(), KeyOf("the"), KeyOf("none"))); got[0].Copies != len(copies) || got[1].Copies != 0 {
		t.Errorf("found %v, want %d copies and none", got, len(copies))
	}
}

func TestARemovedTextLeavesTheDisk(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	x := opened(t, dir)
	for n := range uint64(30) { // enough for FTS5 to merge, and so to copy, what it has written
		round := Round{n, desktest.Start, desktest.Round(0, n, 60)}
		if n == 2 {
			round.Texts[0] = "Qxzebediah lives here"
		}
		must.Get(0, x.Add(round))
	}
	onDisk := func() bool {
		return slices.ContainsFunc(must.Get(os.ReadDir(dir)), func(f os.DirEntry) bool {
			return bytes.Contains(must.Get(os.ReadFile(filepath.Join(dir, f.Name()))), []byte("ebediah"))
		})
	}
	before := onDisk()
	must.Get(0, opened(t, dir).Remove(archive.Place{Round: 2, Post: 1}))
	if !before || onDisk() {
		t.Errorf("on the disk before: %v; after: %v", before, onDisk())
	}
}

func TestAnUnreadableIndexStartsAgain(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"sound":        func(b []byte) []byte { return b },
		"overwritten":  func(b []byte) []byte { return bytes.Repeat([]byte("x"), len(b)) },
		"cut short":    func(b []byte) []byte { return b[:5000] },
		"other format": func(b []byte) []byte { return bytes.ReplaceAll(b, []byte(format), []byte("0"+format[1:])) },
	} {
		dir := t.TempDir()
		x, file := opened(t, dir), filepath.Join(dir, "index.db")
		must.Get(0, errors.Join(x.Add(Round{0, desktest.Start, []string{"a"}}), x.Close()))
		must.Get(0, os.WriteFile(file, spoil(must.Get(os.ReadFile(file))), 0o600))
		if next, _, err := opened(t, dir).Next(t.Context()); err != nil || (next == 1) != (name == "sound") {
			t.Errorf("%s: the next round is %d; %v", name, next, err)
		}
	}
}

// FTS5 removes a text by being told its terms again, so other terms would corrupt an old index.
func TestTheFormatChangesWithTheTerms(t *testing.T) {
	t.Parallel()
	var text strings.Builder
	for r := range rune(0x20000) {
		text.WriteString("a" + string(r))
	}
	got := fmt.Sprintf("%s: %.8x", format, sha256.Sum256([]byte(document(text.String()+" والوزير للوزير"))))
	if want := "5, Unicode 15.0.0 and 15.0.0: f17258faf4fe2629"; got != want {
		t.Errorf("got %q: if only the hash has changed, raise the number in format", got)
	}
}

func TestASearchEndsWithItsContext(t *testing.T) {
	x := opened(t, t.TempDir())
	must.Get(0, x.Add(Round{0, desktest.Start, []string{"a", "b"}}))
	ctx, cancel := context.WithCancel(t.Context())
	if hits, err := x.Search(ctx, Search{Limit: 2, Skip: func(Key) bool { cancel(); return false }}); !errors.Is(err, context.Canceled) {
		t.Errorf("%v, %v", hits, err)
	}
	if hits, err := x.Search(t.Context(), Search{Limit: 2}); len(hits) != 2 {
		t.Errorf("the next search: %v, %v", hits, err)
	}
}

// No search that parses is an error to FTS5, or means something else to it.
func FuzzSearch(f *testing.F) {
	round := Round{0, desktest.Start, []string{"a b c", "terms: NEAR(a b) ^c", "\x00'; --\"", everyText + "\U000f0000 部长", "!!!"}}
	x := opened(f, f.TempDir())
	must.Get(0, x.Add(round))
	for _, typed := range []string{"", "terms:a", "NEAR(a b)", "^c", `a"b`, "a+b {c}", "a\x00b", strings.Repeat("-a ", 166), strings.Repeat("部", 500), strings.Repeat("-a OR ", 83) + "b", "-(-(-(-(-(-a OR -b)))))"} {
		f.Add(typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		if q, err := query.Parse(typed); err == nil {
			got, err := x.Search(t.Context(), Search{Query: q, Limit: 9})
			if want := scan(1, func(uint64) Round { return round }, []query.Query{q}, 9)[0]; err != nil || !slices.Equal(got, want) {
				t.Errorf("%v\n got %v\nwant %v", err, got, want)
			}
		}
	})
}
