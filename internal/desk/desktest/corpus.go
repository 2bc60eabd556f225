// Package desktest makes posts and searches for the desk's tests and benchmark, and has the plain scan
// that the index is compared with.
package desktest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/record"
)

// Start is when round 0 closes.
var Start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A language has made-up words, the commonest first.
type language struct {
	percent int // of the posts
	space   string
	words   []string
}

const vocabulary = 200_000

// zipf draws a rank below n, with a chance that falls as 1/rank. The first of 200,000 gets 5.7%, much like "the".
func zipf(r *rand.Rand, n int) int { return int(math.Pow(float64(n+1), r.Float64())) - 1 }

var languages = sync.OnceValue(func() (all []language) {
	r := rand.New(rand.NewPCG(0, 0))
	add := func(percent int, space string, letters []rune, longest float64) {
		l := language{percent, space, make([]string, vocabulary)}
		for rank := range l.words {
			word := make([]rune, 1+len(space)+int(longest*(0.5+r.Float64()/2)*math.Log(float64(rank+1))/math.Log(vocabulary)))
			for i := range word {
				word[i] = letters[zipf(r, len(letters))]
			}
			l.words[rank] = string(word)
		}
		all = append(all, l)
	}
	han := make([]rune, 5000)
	for i := range han {
		han[i] = '一' + rune(i)
	}
	add(45, " ", []rune("etaoinshrdlcumwfgypbvkjxqz"), 10)
	add(15, " ", []rune("aeosrnidlctumpéábgvyóqhíñfzçjè"), 10)
	add(15, " ", []rune("оеаинтсрвлкмдпуяыьгзбчйхжшюцщэфё"), 10)
	add(12, " ", []rune("اليمونرتبةعدسفهكقأحجشطصىخإضزثذغظ"), 7)
	add(13, "", han, 3)
	return all
})

func pick(r *rand.Rand) language {
	n, all := r.IntN(100), languages()
	for ; n >= all[0].percent; all = all[1:] {
		n -= all[0].percent
	}
	return all[0]
}

func (l language) word(r *rand.Rand) string { return l.words[zipf(r, vocabulary)] }

func sentence(r *rand.Rand, room int) string {
	l, length := pick(r), room-r.IntN(room/2)
	for text := l.word(r); ; {
		longer := text + l.space + l.word(r)
		if r.IntN(40) == 0 {
			longer = fmt.Sprintf("%s, %d", text, zipf(r, 1e7))
		}
		if len(longer) > length {
			return text
		}
		text = longer
	}
}

// spam is one of 1,000 texts, of which a few are most of the spam.
func spam(r *rand.Rand) string {
	return "!!! " + sentence(rand.New(rand.NewPCG(1, uint64(zipf(r, 1000)))), record.MaxText-20)
}

// Round returns the same texts for the same arguments. Of 100, 15 are spam that repeats exactly, and
// 15 are spam with a random ending.
func Round(seed, number uint64, posts int) []string {
	r, texts := rand.New(rand.NewPCG(seed+2, number)), make([]string, posts)
	for i := range texts {
		switch n := r.IntN(100); {
		case n < 15:
			texts[i] = spam(r)
		case n < 30:
			texts[i] = fmt.Sprintf("%s %x", spam(r), r.Uint32())
		default:
			texts[i] = sentence(r, record.MaxText)
		}
	}
	slices.Sort(texts)
	return texts
}

// Kinds are the kinds of [Search].
var Kinds = []string{"common word", "rare word", "two words", "three words", "phrase", "phrase of common words", "OR", "exclusion", "without spam", "dates", "prefix"}

// Search makes up a search of one kind, for a bulletin of so many days.
func Search(r *rand.Rand, kind string, days int) string {
	l := pick(r)
	common := func() string { return l.words[r.IntN(30)] }
	switch kind {
	case "common word":
		return common()
	case "rare word":
		return l.words[r.IntN(vocabulary)]
	case "two words":
		return l.word(r) + " " + l.word(r)
	case "three words":
		return l.word(r) + " " + l.word(r) + " " + l.word(r)
	case "phrase":
		return `"` + l.word(r) + l.space + l.word(r) + `"`
	case "phrase of common words":
		return `"` + common() + l.space + common() + l.space + common() + `"`
	case "OR":
		return l.word(r) + " " + l.word(r) + " OR " + l.word(r) + " OR " + pick(r).word(r)
	case "exclusion":
		return l.word(r) + " -" + common() + " -" + l.word(r)
	case "without spam":
		words := query.Words(spam(r))
		return words[r.IntN(len(words))] + ` -"` + words[0] + " " + words[1] + `"`
	case "dates":
		day := Start.AddDate(0, 0, r.IntN(days))
		return fmt.Sprintf("%s %s after:%s before:%s", l.word(r), common(), day.Format(time.DateOnly), day.AddDate(0, 0, 1+r.IntN(2)).Format(time.DateOnly))
	}
	for {
		if word := []rune(query.Words(pick(r).word(r))[0]); len(word) > 6 {
			return string(word[:len(word)-2]) + "*"
		}
	}
}

// Matches says, the slow and obvious way, whether a post with these words is one that q asks for.
func Matches(q query.Query, words []string, closed time.Time) bool {
	return !closed.Before(q.From) && (q.Before.IsZero() || closed.Before(q.Before)) && holds(q.Expr, words)
}

func holds(e query.Expr, words []string) bool {
	found := false
	switch {
	case e.Prefix:
		found = slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, e.Words[0]) })
	case e.Words != nil:
		for i := 0; i+len(e.Words) <= len(words) && !found; i++ {
			found = slices.Equal(words[i:i+len(e.Words)], e.Words)
		}
	case e.Any != nil:
		found = slices.ContainsFunc(e.Any, func(e query.Expr) bool { return holds(e, words) })
	default:
		found = !slices.ContainsFunc(e.All, func(e query.Expr) bool { return !holds(e, words) })
	}
	return found != e.Not
}
