package workload

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/record"
)

// A Plan has the posts that a workload's seed fixes in advance. Clients are indexed
// from 0, which is not the number that the ledger gives them, and times are
// counted from the start of period 1.
type Plan struct {
	Posts []Post // in order of time
}

// A Post is handed to an honest client.
type Post struct {
	Number int // from 1
	Client int
	At     time.Duration
	Text   string
}

// randFor returns the random stream for one purpose, so that changing one field
// of a workload leaves the draws for the others as they were.
func (w *Workload) randFor(purpose string, indexes ...int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, w.Seed, " ", purpose, indexes))))
}

// Plan derives the workload's plan.
func (w *Workload) Plan() *Plan {
	p, absences := new(Plan), w.Absences()
	when, writer, text := w.randFor("arrival"), w.writers(), w.texts()
	for period, count := range w.Posts {
		window := w.Period()
		if w.Arrival == "together" {
			window = min(window, time.Second)
		}
		for range count {
			at := w.Periods(period+1) - 1 - time.Duration(when.Int64N(int64(window)))
			post := Post{At: at, Client: writer(), Text: text()}
			if a, absent := absences.At(post.Client, at); absent && w.IsVisitor(post.Client) {
				post.At = a.To
			}
			// A post goes to a stopped client only if no running client can be found.
			for tries := 0; absences.Absent(post.Client, post.At) && tries < w.Clients; tries++ {
				post.Client = writer()
			}
			p.Posts = append(p.Posts, post)
		}
	}
	slices.SortStableFunc(p.Posts, func(a, b Post) int { return cmp.Compare(a.At, b.At) })
	for i := range p.Posts {
		p.Posts[i].Number = i + 1
	}
	return p
}

// writers returns a source of the clients that write. Without skew they write in rotation, so that
// each post goes to the client that has been idle for longest.
func (w *Workload) writers() func() int {
	r := w.randFor("writers")
	byRank := r.Perm(w.Clients)
	if w.Skew == 0 {
		turn := -1
		return func() int {
			turn++
			return byRank[turn%w.Clients]
		}
	}
	// rand.Zipf takes only exponents above 1.
	cumulative, total := make([]float64, w.Clients), 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -w.Skew)
		cumulative[rank] = total
	}
	return func() int { return byRank[sort.SearchFloat64s(cumulative, r.Float64()*total)] }
}

// scripts are ranges of letters of one to four bytes each.
var scripts = [][2]rune{{'a', 'z'}, {'α', 'ω'}, {'а', 'я'}, {'ا', 'غ'}, {'क', 'ह'}, {'一', '龥'}, {'🌰', '🍿'}}

// texts returns a source of texts that, unless they are all to be the same,
// are all different, so that a history shows which post a round carried.
func (w *Workload) texts() func() string {
	r, used := w.randFor("texts"), map[string]bool{}
	if w.Texts == "same" {
		text := randomText(r, 40)
		return func() string { return text }
	}
	return func() string {
		for {
			length := record.MaxText
			if w.Texts == "mixed" {
				length = 1 + r.IntN(record.MaxText)
			}
			if text := randomText(r, length); !used[text] {
				used[text] = true
				return text
			}
		}
	}
}

// randomText returns words in one script, of exactly the given number of bytes.
func randomText(r *rand.Rand, length int) string {
	var b strings.Builder
	script := scripts[r.IntN(len(scripts))]
	for b.Len() < length {
		letter := script[0] + r.Int32N(script[1]-script[0]+1)
		switch left := length - b.Len(); {
		case utf8.RuneLen(letter) > left:
			letter = '0' + r.Int32N(10)
		case b.Len() > 0 && left > 1 && r.IntN(7) == 0:
			letter = ' '
		}
		b.WriteRune(letter)
	}
	return b.String()
}

// Drops reports whether a client drops out of the run's nth round and, if so,
// after how many of its seven key shares.
func (w *Workload) Drops(client, nth int) (shares int, drops bool) {
	r := w.randFor("dropout", client, nth)
	if r.Float64() >= w.Dropout {
		return 0, false
	}
	return r.IntN(2) * (1 + r.IntN(6)), true
}

// IsSlow reports whether a client is on the thin uplink.
func (w *Workload) IsSlow(client int) bool { return w.randFor("slow", client).Float64() < w.Slow.Share }

// Reads reports whether a client is sent every round's posts.
func (w *Workload) Reads(client int) bool { return w.randFor("reads", client).Float64() < w.Readers }

// An Attacker is one of the clients that an Attack adds.
type Attacker struct {
	Attack
	Index        int // among all clients: attackers come after the honest
	Group        int // the Index of the first attacker in its group
	IndexInGroup int // from 0
}

// Attackers lists the attackers: in pairs for "cancel", in threes for "collide" and "blanket".
func (w *Workload) Attackers() []Attacker {
	var all []Attacker
	for _, a := range w.Attacks {
		size := max(map[string]int{"cancel": 2, "collide": 3, "blanket": 3}[a.Kind], 1)
		for i := range a.Clients {
			index, member := w.Clients+len(all), i%size
			all = append(all, Attacker{a, index, index - member, member})
		}
	}
	return all
}

// GroupRand returns the randomness that a group of attackers shares in a round, wherever its
// members run.
func (w *Workload) GroupRand(a Attacker, round uint64) *rand.Rand {
	return w.randFor("gang", a.Group, int(round))
}
