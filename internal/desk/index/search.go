package index

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/query"
)

// A Copy is one post of a text.
type Copy struct {
	archive.Place
	Closed time.Time // when its round did
}

// A Hit is a text that was found.
type Hit struct {
	Text   string
	Copy       // the first, in the last stretch within the search's dates that has one
	Copies int // within those dates
}

// A Search asks for one page of hits.
type Search struct {
	query.Query
	After, Until archive.Place   // if not zero, only the hits between these, and not at them
	Among        []archive.Place // if not nil, only the hits at these, which are in order
	OldestFirst  bool
	Skip         func(Key) bool // if set, says which texts to leave out
	Limit        int
}

var errAltered = errors.New("the index is damaged")

// Search returns each text that matches once, newest first.
func (x *Index) Search(ctx context.Context, s Search) (hits []Hit, err error) {
	from, before := int64(math.MinInt64), int64(math.MaxInt64)
	if !s.From.IsZero() {
		from = dayOf(s.From)
	}
	if !s.Before.IsZero() {
		before = dayOf(s.Before)
	}
	order := "DESC"
	if s.OldestFirst {
		order = "ASC"
	}
	err = transact(ctx, x.readers, func(t *transaction) {
		low, high := idOf(s.After), int64(math.MaxInt64)
		if s.Until != (archive.Place{}) {
			high = idOf(s.Until)
		}
		var id int64
		var text string
		for _, span := range s.spans(t.dated(from, before)) {
			for range t.each(into{&id, &text}, `SELECT id, text FROM search CROSS JOIN lines ON id = search.rowid
				WHERE search MATCH ? AND search.rowid > ? AND search.rowid < ? ORDER BY search.rowid `+order,
				match(s.Expr), max(low, span.after), min(high, span.before)) {
				key := KeyOf(text)
				if s.Skip != nil && s.Skip(key) {
					continue
				}
				if hit := t.hit(key, from, before); idOf(hit.Place) < id {
					// A text's hash leads to this line, or to a later stretch's.
					t.err = cmp.Or(t.err, errAltered)
				} else if idOf(hit.Place) == id {
					if hits = append(hits, hit); len(hits) == s.Limit {
						return
					}
				}
			}
		}
	})
	return hits, err
}

// A span is the lines between two numbers.
type span struct{ after, before int64 }

// spans returns the parts of some spans that Among allows, in the order of the search.
func (s Search) spans(within []span) (spans []span) {
	if s.Among == nil {
		spans = within
	}
	for _, place := range s.Among {
		id := idOf(place)
		if !slices.ContainsFunc(within, func(w span) bool { return w.after < id && id < w.before }) {
			continue
		}
		if last := len(spans) - 1; last >= 0 && spans[last].before == id {
			spans[last].before++
		} else {
			spans = append(spans, span{id - 1, id + 1})
		}
	}
	if !s.OldestFirst {
		slices.Reverse(spans)
	}
	return spans
}

// dated returns the spans that have the posts of a range of days, in order.
func (t *transaction) dated(from, before int64) (spans []span) {
	var first archive.Place
	var day int64
	inside := false
	for range t.each(into{&first.Round, &day}, `SELECT stretch, day FROM stretches ORDER BY stretch`) {
		was := inside
		if inside = from <= day && day < before; inside && !was {
			spans = append(spans, span{idOf(first), math.MaxInt64})
		} else if was && !inside {
			spans[len(spans)-1].before = idOf(first)
		}
	}
	return spans
}

// hit folds a text's lines in a range of days.
func (t *transaction) hit(key Key, from, before int64) (hit Hit) {
	var id, closed int64
	var copies int
	var text string
	for range t.each(into{&id, &closed, &copies, &text}, `SELECT id, closed, copies, text
		FROM stretches CROSS JOIN lines USING (stretch) CROSS JOIN rounds ON rounds.round = id >> ?
		WHERE day >= ? AND day < ? AND hash = ? ORDER BY stretches.stretch`, postBits, from, before, key.short()) {
		if KeyOf(text) == key {
			hit = Hit{text, copyAt(id, closed), hit.Copies + copies}
		}
	}
	return hit
}

func copyAt(id, closed int64) Copy { return Copy{placeOf(id), time.Unix(closed, 0).UTC()} }

// Find returns a hit for each key. It has no copies if the index lacks that text.
func (x *Index) Find(ctx context.Context, keys ...Key) (hits []Hit, err error) {
	err = transact(ctx, x.readers, func(t *transaction) {
		for _, key := range keys {
			hits = append(hits, t.hit(key, math.MinInt64, math.MaxInt64))
		}
	})
	return hits, err
}

// Copies lists the posts of a text that come after a place, oldest first.
func (x *Index) Copies(ctx context.Context, text string, after archive.Place, limit int) (copies []Copy, err error) {
	err = transact(ctx, x.readers, func(t *transaction) {
		var line, id, closed int64
		for range t.each(into{&line}, `SELECT id FROM stretches CROSS JOIN lines USING (stretch) WHERE hash = ? AND text = ? ORDER BY stretches.stretch`,
			KeyOf(text).short(), []byte(text)) {
			for range t.each(into{&id}, `SELECT ?1 AS id WHERE ?1 > ?2 UNION ALL SELECT id FROM repeats WHERE line = ?1 AND id > ?2
				ORDER BY id LIMIT ?3`, line, idOf(after), limit-len(copies)) {
				t.get(into{&closed}, `SELECT closed FROM rounds WHERE round = ?`, placeOf(id).Round)
				copies = append(copies, copyAt(id, closed))
			}
		}
	})
	return copies, err
}

// Next returns the first round that the index lacks, and when the one before it closed.
func (x *Index) Next(ctx context.Context) (next uint64, closed time.Time, err error) {
	var seconds int64
	err = transact(ctx, x.readers, func(t *transaction) {
		t.get(into{&next, &seconds}, `SELECT round + 1, closed FROM rounds ORDER BY round DESC`)
	})
	return next, time.Unix(seconds, 0).UTC(), err
}

// Incomplete lists the rounds of which the index lacks a text.
func (x *Index) Incomplete(ctx context.Context) (rounds []uint64, err error) {
	err = transact(ctx, x.readers, func(t *transaction) {
		var round uint64
		for range t.each(into{&round}, `SELECT DISTINCT id >> ? FROM gaps`, postBits) {
			rounds = append(rounds, round)
		}
	})
	return rounds, err
}
