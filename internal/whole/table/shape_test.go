package table

import (
	"flag"
	"math"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

var trials = flag.Int("trials", 40, "tables decoded for each point of TestFailureRates")

func TestShapes(t *testing.T) {
	const overhead = 13_000 // a header, seven packets, and TLS
	for capacity, most := range map[int]int{10: 50_000, 1000: 300_000} {
		if s := ShapeFor(capacity); 8*s.Len()+overhead > most {
			t.Errorf("%+v takes %d bytes", s, 8*s.Len())
		}
	}
	if ShapeFor(-1) != ShapeFor(1) || ShapeFor(math.MaxInt) != ShapeFor(MaxCapacity) {
		t.Error("capacities out of range are not clamped")
	}
}

func TestFailureBounds(t *testing.T) {
	var previous Shape
	for capacity := 1; capacity <= MaxCapacity; capacity++ {
		s := ShapeFor(capacity)
		if s.Width < previous.Width || s.Width > maxWidth || 10*s.Limit < 14*capacity {
			t.Fatalf("%+v follows %+v", s, previous)
		}
		if p := failureRate(capacity, s.Width); p >= 1e-6 {
			t.Errorf("%+v fails at its capacity with probability %.2g", s, p)
		}
		if p := failureRate(s.Limit, s.Width); p >= 1e-5 {
			t.Errorf("%+v fails at its limit with probability %.2g", s, p)
		}
		previous = s
	}
}

// TestFailureRates holds failureRate against the real decoder, at loads where
// failures are common enough to count, and at each shape's limit.
func TestFailureRates(t *testing.T) {
	slowtest.Mark(t)
	type point struct{ width, posts int }
	points := []point{{6, 12}, {34, 156}, {34, 160}, {108, 524}, {108, 528}}
	if !testing.Short() {
		points = append(points, point{287, 1410}, point{287, 1415})
	}
	for _, capacity := range []int{1, 10, 100, 160, 400, 1000} {
		points = append(points, point{ShapeFor(capacity).Width, ShapeFor(capacity).Limit})
	}
	for _, p := range points {
		s, r := Shape{Width: p.width}, newRandom(uint64(p.posts))
		failures := 0.0
		for range *trials {
			items := make([]Item, p.posts)
			for i := range items {
				items[i] = anywhere(s.Width, r)
			}
			if s.Peel(s.TagElements(sum(s, items)), p.posts).Unrecovered > 0 {
				failures++
			}
		}
		expected := failureRate(p.posts, p.width) * float64(*trials)
		t.Logf("%+v: %.0f failures in %d, calculated %.3g", p, failures, *trials, expected)
		if failures > expected+4*math.Sqrt(expected)+0.5 {
			t.Errorf("%+v fails more often than calculated", p)
		}
	}
}

// failureRate estimates, from above, the chance that some of n honest posts are
// not recovered (docs/whole-tables.md, "Shapes").
func failureRate(posts, width int) float64 {
	n, w := float64(posts), float64(width)
	collisions := n * (n - 1) / 2 / math.Pow(w, Lanes)
	rectangles := 15 * collisions * collisions // four posts with a + b = c + d in every lane

	// The core is what remains once posts alone in a cell are taken away, again
	// and again. stays is the chance that a given cell does not free a post.
	stays := 1.0
	for before := 2.0; before-stays > 1e-12; {
		before, stays = stays, 1-math.Exp(-n/w*math.Pow(stays, Lanes-1))
	}
	corePosts, load := n*math.Pow(stays, Lanes), n/w*math.Pow(stays, Lanes-1)
	if corePosts < 1 {
		return collisions + rectangles
	}
	coreCells := Lanes * w * (1 - math.Exp(-load)*(1+load))

	// Every lane has the same total, which costs four equations. The number of
	// others that are wasted, mostly on empty cells, is close to Poisson.
	spare, wasted := Lanes*w-(Lanes-1)-n, Lanes*w-coreCells-(n-corePosts)
	short := 0.0
	for k := spare + 1; k < spare+500; k++ {
		logFactorial, _ := math.Lgamma(k + 1)
		short += math.Exp(k*math.Log(wasted) - wasted - logFactorial)
	}
	return collisions + rectangles + short
}
