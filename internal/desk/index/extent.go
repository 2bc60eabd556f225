package index

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwall/lanternwall/internal/archive"
)

// Places are in the bulletin's order. No method modifies them.
type Places []archive.Place

// Compare orders places as the bulletin does.
func Compare(a, b archive.Place) int { return cmp.Compare(idOf(a), idOf(b)) }

// Has reports whether place is among them.
func (p Places) Has(place archive.Place) bool {
	_, found := slices.BinarySearchFunc(p, place, Compare)
	return found
}

// Cut returns those up to a place, and those after it.
func (p Places) Cut(at archive.Place) (upTo, after Places) {
	at.Post++
	i, _ := slices.BinarySearchFunc(p, at, Compare)
	return p[:i:i], p[i:]
}

// An Extent says which posts an index had at one moment: those of the rounds before Next, but for the Gaps.
type Extent struct {
	Next uint64
	Gaps Places
}

// Extent returns what the index has now.
func (x *Index) Extent(ctx context.Context) (e Extent, err error) {
	err = transact(ctx, x.readers, func(t *transaction) {
		t.get(into{&e.Next}, `SELECT round + 1 FROM rounds ORDER BY round DESC`)
		var id int64
		for range t.each(into{&id}, `SELECT id FROM gaps ORDER BY id`) {
			e.Gaps = append(e.Gaps, placeOf(id))
		}
	})
	return e, err
}

// Filled returns those places whose texts the index had.
func (e Extent) Filled(places Places) (filled Places) {
	for _, place := range places {
		if place.Round < e.Next && !e.Gaps.Has(place) {
			filled = append(filled, place)
		}
	}
	return filled
}
