package submission

import (
	"math/bits"
	"slices"
	"testing"
)

// sharedAt returns what one server sends another of a draft's dealing at a round.
func sharedAt(d *Draft, round uint64, from, to int) *Shared {
	kept := Kept{d.Dealing.Context(), d.Roots.Of(from)}
	kept.Roots.Step(round - d.Dealing.First)
	return &Share(d.Dealing.Federation, []Kept{kept}, round, from, to)[0]
}

func collectorOf(d *Draft, round uint64, server int) *RootCollector {
	return &RootCollector{Federation: d.Dealing.Federation, Hash: d.Dealing.Hash(), Round: round, Self: server}
}

func TestAnyThreePeersSuffice(t *testing.T) {
	d := fixedDraft()
	last := d.Dealing.First + life - 1
	for set := range uint(1 << Servers) {
		for to := 1; to <= Servers; to++ {
			if set>>(to-1)&1 == 1 {
				continue
			}
			var got, want []Kept
			if bits.OnesCount(set) >= 3 {
				want = []Kept{{d.Dealing.Context(), d.Roots.Of(to)}}
				want[0].Roots.Step(life - 1)
			}
			c := collectorOf(d, last, to)
			for from := 1; from <= Servers; from++ {
				if set>>(from-1)&1 == 0 {
					continue
				}
				if kept, liars := c.Add(from, sharedAt(d, last, from, to)); liars != nil {
					t.Fatalf("server %d refuses the true roots of servers %v", to, liars)
				} else if kept != nil {
					got = append(got, *kept)
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("server %d, helped by %07b, has %v", to, set, got)
			}
		}
	}
}

// The dealings end in different rounds, in no order.
func TestOnlyTheRequestersOwnRootsAreServed(t *testing.T) {
	var roots [11]Roots
	var dealings [len(roots)]Dealing
	const round = 3
	for i := range roots {
		roots[i].generate()
		dealings[i] = Dealing{Client: uint32(i), First: uint64(i * i % round), Life: 5 + i/10}
		dealings[i].Commit(dealings[i].First, &roots[i])
		roots[i].Step(round - dealings[i].First)
	}
	for pair := range Pair(2 * Pairs) {
		from, to := (pair / 2).Servers()
		if pair%2 == 1 {
			from, to = to, from
		}
		var kept []Kept
		for i := range roots {
			kept = append(kept, Kept{dealings[i].Context(), roots[i].Of(from)})
		}
		for i, shared := range Share([32]byte{}, kept, round, from, to) {
			for k, pair := range PairsOf(from) {
				want := roots[i][pair]
				if pair.Has(to) {
					want = dealings[i].Ends[pair]
				}
				if shared.Roots[k] != want {
					t.Fatalf("server %d gives server %d what was not dealt to it", from, to)
				}
			}
		}
	}
}

// Four other servers hold each root, and two of them may lie. A vote could not settle that.
func TestTrapOneHonestHolderOutweighsAnyLiars(t *testing.T) {
	d := fixedDraft()
	round := d.Dealing.First + life - 2
	lies := []func(s *Shared, liar int){
		func(s *Shared, _ int) { *s = Shared{} },
		func(s *Shared, _ int) { s.Dealing.Client++ },
		func(s *Shared, _ int) { s.Dealing.Key[0]++ },
	}
	for pair := range Pair(Pairs) { // both tell the same lie
		lies = append(lies, func(s *Shared, liar int) {
			s.Roots[max(0, slices.Index(pairsOf[liar-1][:], pair))][0] ^= 1
		})
	}
	for k, lie := range lies {
		for _, order := range [][]int{{2, 3, 4, 5, 6}, {4, 5, 2, 3, 6}, {4, 2, 5, 6, 3}} {
			c := collectorOf(d, round, 1)
			want := Kept{d.Dealing.Context(), d.Roots.Of(1)}
			want.Roots.Step(life - 2)
			var named []int
			for _, from := range order {
				shared := sharedAt(d, round, from, 1)
				if from <= 3 {
					lie(shared, from)
				}
				kept, liars := c.Add(from, shared)
				if named = append(named, liars...); (kept != nil) != (from == 6) || kept != nil && *kept != want {
					t.Errorf("lie %d was believed, or the truth was not", k)
				}
			}
			if !slices.Equal(named, []int{2, 3}) {
				t.Errorf("for lie %d it names servers %v", k, named)
			}
		}
	}
}

// Otherwise a false first round could also make a server step a chain without end.
func TestNoRootsAreTakenForARoundThatTheDealingDoesNotCover(t *testing.T) {
	d := fixedDraft()
	c := collectorOf(d, d.Dealing.First+life, 1)
	for from := 2; from <= Servers; from++ {
		if kept, _ := c.Add(from, sharedAt(d, c.Round, from, 1)); kept != nil {
			t.Error("they are taken")
		}
	}
}
