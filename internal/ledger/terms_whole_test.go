package ledger

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

var whole = federationtest.Options{Tables: federation.Whole}

// A load is the part of a workload that the terms depend on.
type load struct {
	Clients, Capacity int
	QuietCapacity     int `json:"quiet_capacity"`
	Posts             []int
	Arrival           string
	Dropout           float64
	Drain             int
	ceiling           int
	spammers          int // post in every round, whatever its chance
}

var growing = federationtest.Options{Tables: federation.Whole, Ceiling: 2000}

func workload(t *testing.T, name string) load {
	l := load{Capacity: 1000, Drain: 10}
	data, err := os.ReadFile("../../drill/workloads/standard/" + name + ".json")
	if err == nil {
		err = json.Unmarshal(data, &l)
	}
	if err != nil {
		t.Fatal(err)
	}
	return l
}

type played struct {
	rounds        []View
	aborted, left int
}

// play runs the ledger against a model of the clients. The model's table is
// the worst there can be: one post over its limit, and nothing decodes.
func (l load) play(t *testing.T, seed uint64) (p played) {
	w := openedLedger(t, federationtest.Options{Tables: federation.Whole, Capacity: l.Capacity, QuietCapacity: l.QuietCapacity, Ceiling: l.ceiling}, 0)
	random := rand.New(rand.NewPCG(seed, 0))
	some := func(n int, chance float64) (k int) {
		for range n {
			if random.Float64() < chance {
				k++
			}
		}
		return k
	}
	ready := make([]int, len(l.Posts)+l.Drain+2) // posts that can first be sent in each round
	for i, posts := range l.Posts {
		early := 0
		if l.Arrival != "together" {
			early = some(posts, 0.35) // before their client's moment
		}
		ready[i] += early
		ready[i+1] += posts - early
	}
	for i := range len(l.Posts) + l.Drain {
		terms := w.round(uint64(i) + 2).Terms
		sent := some(ready[i], float64(terms.Chance)/record.Certain*(1-l.Dropout))
		ready[i+1] += ready[i] - sent
		v := record.Verdict{Outcome: record.Published, Participants: l.Clients + l.spammers, Count: sent + l.spammers}
		if v.Count > table.ShapeFor(terms.Capacity).Limit {
			v.Outcome, v.Unrecovered = record.Overfull, v.Count
			ready[i+2] += sent
			p.aborted++
		}
		p.rounds = append(p.rounds, w.finish(uint64(i)+2, v))
	}
	p.left = ready[len(ready)-2] + ready[len(ready)-1]
	return p
}

func (p played) capacities() (c []int) {
	for _, r := range p.rounds {
		c = append(c, r.Terms.Capacity)
	}
	return c
}

func repeat(posts, rounds int) (list []int) {
	for range rounds {
		list = append(list, posts)
	}
	return list
}

func TestEveryCapacityHasATable(t *testing.T) {
	if got := table.ShapeFor(federation.MaxCapacity).Capacity; got != federation.MaxCapacity {
		t.Errorf("the largest table is for %d", got)
	}
}

func TestSteadyLoadKeepsTheTable(t *testing.T) {
	for seed := range uint64(20) {
		p := load{Clients: 50_000, Capacity: 1000, Posts: repeat(1000, 50), Dropout: 0.1}.play(t, seed)
		for _, r := range p.rounds {
			if r.Terms.Capacity != 1000 || r.Terms.Chance != record.Certain {
				t.Fatalf("seed %d: round %d has capacity %d and chance %d", seed, r.Number, r.Terms.Capacity, r.Terms.Chance)
			}
		}
	}
}

func TestTableGrowsOnlyForALastingBurstAndReturns(t *testing.T) {
	for length, want := range map[int][]int{
		1: repeat(1000, 10),
		2: {1000, 1000, 1000, 1000, 1400, 1400, 1050, 1000, 1000, 1000},
	} {
		posts := append(repeat(1400, length), repeat(1000, 10-length)...)
		p := load{Clients: 50_000, Capacity: 1000, ceiling: 2000, Arrival: "together", Posts: posts}.play(t, 1)
		if !slices.Equal(p.capacities(), want) {
			t.Errorf("a burst of %d rounds: capacities %v, want %v", length, p.capacities(), want)
		}
	}
}

func TestOverfullWorkload(t *testing.T) {
	l := workload(t, "overfull")
	for seed := range uint64(100) {
		p := l.play(t, seed)
		burst := p.rounds[2]
		if burst.Verdict.Count != 1400 || burst.Verdict.Outcome != record.Published || burst.Terms.Capacity != 1000 || p.aborted > 1 || p.left > 0 {
			t.Fatalf("seed %d: %d aborted, %d posts left, capacities %v", seed, p.aborted, p.left, p.capacities())
		}
	}
}

func TestQuietWorkload(t *testing.T) {
	l := workload(t, "quiet")
	for _, l.Arrival = range []string{"spread", "together"} {
		for seed := range uint64(100) {
			if p := l.play(t, seed); p.rounds[19].Terms.Capacity != 10 || p.aborted > 3 || p.left > 0 {
				t.Fatalf("seed %d: %d aborted, %d posts left, capacities %v", seed, p.aborted, p.left, p.capacities())
			}
		}
	}
}

func TestTrapSpammersCannotDriveTheChanceToNothing(t *testing.T) {
	p := load{Clients: 5000, Capacity: 1000, ceiling: 2000, Posts: repeat(10, 100), spammers: 2500}.play(t, 1)
	if chance := p.rounds[99].Terms.Chance; chance < record.Certain*2000/7500 {
		t.Errorf("the chance fell to %d in %d", chance, record.Certain)
	}
}

func TestRoundWithoutACountRepeatsTheDemand(t *testing.T) {
	w := openedLedger(t, growing, 0)
	w.finish(2, record.Verdict{Outcome: record.Overfull, Participants: 9000, Count: 8000, Unrecovered: 8000})
	for n := uint64(3); n < 8; n++ {
		if next := w.finish(n, record.Verdict{Outcome: record.TooFew}).Next; next.Capacity != 2000 || next.Chance != record.Certain/4 {
			t.Fatalf("after round %d: capacity %d, chance %d", n, next.Capacity, next.Chance)
		}
	}
}

func TestJamGrowsTheTable(t *testing.T) {
	w := openedLedger(t, growing, 0)
	if next := w.finish(2, record.Verdict{Outcome: record.Published, Participants: 9000, Count: 1000, Unrecovered: 600}).Next; next.Capacity != 1600 {
		t.Errorf("capacity %d", next.Capacity)
	}
}

func TestOnlyACleanlyCarriedBurstIsIgnored(t *testing.T) {
	for _, c := range []struct{ count, unrecovered, want int }{{1400, 0, 1000}, {1401, 0, 1401}, {1300, 50, 1350}} {
		w := openedLedger(t, growing, 0)
		v := record.Verdict{Outcome: record.Published, Participants: 9000, Count: c.count, Unrecovered: c.unrecovered}
		if got := w.finish(2, v).Next.Capacity; got != c.want {
			t.Errorf("%d posts, %d unrecovered: capacity %d, want %d", c.count, c.unrecovered, got, c.want)
		}
	}
}

// TestTermsReport prints the figures on a table's size in journal/whole-tables.md.
func TestTermsReport(t *testing.T) {
	for _, c := range []struct {
		name string
		load load
	}{
		{"full", workload(t, "full")}, {"overfull", workload(t, "overfull")}, {"quiet", workload(t, "quiet")},
		{"one burst, then 900", load{Clients: 50_000, Capacity: 1000, ceiling: 2000, Arrival: "together", Posts: append([]int{1400}, repeat(900, 99)...)}},
		{"1,900 every tenth", load{Clients: 50_000, Capacity: 1000, ceiling: 2000, Arrival: "together", Posts: slices.Repeat(append([]int{1300, 1900}, repeat(900, 8)...), 10)}},
	} {
		p, words := c.load.play(t, 1), 0
		for _, r := range p.rounds[:len(c.load.Posts)] {
			words += table.ShapeFor(r.Terms.Capacity).Len()
		}
		t.Logf("%s: mean table %d KB, %d aborted, capacities %v", c.name, 8*words/len(c.load.Posts)/1000, p.aborted, p.capacities()[:min(len(p.rounds), 40)])
	}
}

// At full size the links carry no larger table.
func TestByDefaultPostsTakeTurnsInATide(t *testing.T) {
	p := workload(t, "tide").play(t, 1)
	for _, r := range p.rounds {
		if r.Terms.Capacity > 1000 {
			t.Errorf("round %d has capacity %d", r.Number, r.Terms.Capacity)
		}
	}
	if p.left > 0 {
		t.Errorf("%d posts never came out", p.left)
	}
}
