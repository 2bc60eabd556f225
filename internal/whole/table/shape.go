package table

import "sort"

const (
	// maxWidth keeps tags below 2⁵⁶, far from wrapping around the field.
	maxWidth = 2351
	// MaxCapacity is the largest capacity that [ShapeFor] accepts.
	MaxCapacity = 8000
)

// A Shape is the size of a round's table.
type Shape struct {
	// Capacity is the number of honest posts that all decode, but for one round
	// in a million.
	Capacity int
	// Width is the number of cells in a lane, not counting the idle one.
	Width int
	// Limit, at least 1.4 times Capacity, is the number of honest posts that all
	// decode, but for one round in 100,000.
	Limit int
}

// ShapeFor returns the narrowest table for a capacity of 1 to MaxCapacity
// (docs/whole-tables.md, "Shapes"). Other capacities get the nearest of those.
func ShapeFor(capacity int) Shape {
	capacity = min(max(capacity, 1), MaxCapacity)
	width := 1 + sort.Search(maxWidth, func(i int) bool {
		return collisionsAreRare(capacity, i+1, 1_000_000) && 10*limit(i+1) >= 14*capacity
	})
	return Shape{Capacity: capacity, Width: width, Limit: limit(width)}
}

// limit returns the most posts for which neither cause of failure matters.
func limit(width int) int {
	return sort.Search(Lanes*width, func(n int) bool {
		return !collisionsAreRare(n+1, width, 100_000) || !cellsSuffice(n+1, width)
	})
}

// collisionsAreRare reports whether the chance that two of n posts draw the same five
// cells, at most C(n,2)/w⁵, is within nine tenths of 1/odds. The last tenth is
// left for every other way to fail.
func collisionsAreRare(n, width int, odds int64) bool {
	w, pairs := int64(width), int64(n)*int64(n-1)/2
	return 10*pairs*odds <= 9*w*w*w*w*w
}

// cellsSuffice reports whether n posts are very likely to leave as many
// independent equations as texts. The line is fitted to simulations, and
// TestFailureBounds checks it by calculation at every capacity.
func cellsSuffice(n, width int) bool { return 100*(n+17) <= 494*width }
