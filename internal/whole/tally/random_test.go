package tally

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
)

// A sum decodes just as well when part of it was never masked, so no other test
// would notice. These take the view of two colluding servers: the post and 20
// seeds stay as they are, and only the seed that those two lack is drawn again.

const samples = 128

// looksRandom checks samples of a vector that should be uniform. Uniform
// vectors fail less than once in ten million times.
func looksRandom(vectors []field.Vector) error {
	// Every bit of every element is about as often 0 as 1.
	for i := range vectors[0] {
		var ones [64]int
		for _, v := range vectors {
			for bit := range ones {
				ones[bit] += int(v[i] >> bit & 1)
			}
		}
		if slices.Min(ones[:]) < samples/8 || slices.Max(ones[:]) > samples-samples/8 {
			return fmt.Errorf("element %d has a bit that hardly changes", i)
		}
	}
	// Each of an element's bytes takes all its values about equally often.
	for shift := 0; shift < 64; shift += 8 {
		var counts [256]float64
		for _, v := range vectors {
			for _, x := range v {
				counts[byte(x>>shift)]++
			}
		}
		chi, mean := 0.0, float64(len(vectors)*len(vectors[0]))/256
		for _, n := range counts {
			chi += math.Pow(n-mean, 2) / mean
		}
		if chi > 500 {
			return fmt.Errorf("byte %d of the elements has χ² = %.0f", shift/8, chi)
		}
	}
	// No two elements have the same mask, give or take a pad's noise.
	change := slices.Clone(vectors[0])
	change.Sub(vectors[1])
	slices.Sort(change)
	for i := range change[1:] {
		if change[i+1]-change[i] < 64 {
			return errors.New("two elements share a mask")
		}
	}
	return nil
}

func (c *client) redraw(pair submission.Pair) {
	rand.Read(c.Seeds[pair][:])
	c.build()
}

func TestSubmissionLooksRandom(t *testing.T) {
	skipIfShort(t)
	for pair, text := range map[submission.Pair]string{0: "", submission.Pairs - 1: "a post"} {
		c := newTestCluster(t, 1000).honest(text)
		var vectors []field.Vector
		for range samples {
			c.redraw(pair)
			vectors = append(vectors, slices.Concat(c.Declaration.Claim[:], c.Ciphertext))
		}
		if err := looksRandom(vectors); err != nil {
			t.Errorf("claim and ciphertext of %q: %v", text, err)
		}
	}
}

// A culprit makes the servers test the honest client alone.
func TestOpenedValuesLookRandom(t *testing.T) {
	slowtest.Mark(t)
	skipIfShort(t)
	for _, text := range []string{"", "a post"} {
		w := newTestCluster(t, 2)
		c, culprit := w.honest(text), w.honest("")
		w.buckets = [][]*client{{c, culprit}}
		vectors := map[Step][]field.Vector{}
		for range samples {
			c.redraw(7)
			culprit.redraw(7)
			culprit.change(0, 1)
			res := w.audit()
			res.expectSteps(Coin, Claims, Buckets, Groups, Ciphertext, Tags)
			for _, step := range res.steps() {
				vectors[step] = append(vectors[step], res.opened[step].Secret())
			}
		}
		for step, vectors := range vectors {
			if err := looksRandom(vectors); err != nil {
				t.Errorf("%v of %q: %v", step, text, err)
			}
		}
	}
}

func TestLooksRandomCanFail(t *testing.T) {
	skipIfShort(t)
	for name, corrupt := range map[string]func(field.Vector){
		"only the first block is masked": func(v field.Vector) { clear(v[pad.Degree:]) },
		"one element has only noise":     func(v field.Vector) { v[len(v)-1] %= 256 },
		"one bit is stuck":               func(v field.Vector) { v[1234] &^= 1 << 17 },
		"one mask is used twice":         func(v field.Vector) { v[pad.Degree] = field.Add(v[0], 1<<40+v[1]%16) },
		"a byte is never zero": func(v field.Vector) {
			for i := range v {
				if byte(v[i]) == 0 {
					v[i]++
				}
			}
		},
	} {
		vectors := make([]field.Vector, samples)
		for i := range vectors {
			vectors[i] = noise(pad.Degree + 100)
			corrupt(vectors[i])
		}
		if looksRandom(vectors) == nil {
			t.Errorf("%s, and that looks random", name)
		}
	}
}
