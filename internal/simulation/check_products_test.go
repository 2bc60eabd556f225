package simulation

import (
	"bytes"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A revealsModel is what the checker knows of a factored round's reveals.
type revealsModel struct {
	all     []tally.Reveal // all that it can have: their sizes and hashes
	sheets  int
	chunks  map[chunk]*share.Shares // the true product shares, as far as they have been sent
	results map[int][]byte          // by reveal, once five have been sent
	fits    bool                    // the sheet is known to need no widening
	widened bool                    // a share of a later reveal has been sent
	factors map[string]bool         // that its checks have opened
}

type chunk struct{ reveal, offset int }

func (k *factoredTables) newRevealsModel(round uint64, participants int) *revealsModel {
	crowd := (&tally.Round{Federation: k.fed.ID(), Number: round, Shape: k.Shape}).Outline(participants)
	m := &revealsModel{all: []tally.Reveal{crowd.Sheet()}, sheets: 2, chunks: map[chunk]*share.Shares{},
		results: map[int][]byte{}, factors: map[string]bool{}}
	for m.sheets*k.Shape.Room < participants { // the shape has no gauge
		m.sheets *= 2
	}
	w := crowd.WidenTo(m.sheets)
	for i := range w.Slices() {
		m.all = append(m.all, w.Slice(i))
	}
	m.all = append(m.all, w.Sheets(nil))
	k.reveals[round] = m
	return m
}

func (m *revealsModel) place(reveal int) factored.Place {
	return factored.PlaceOf(reveal, len(m.all)-2)
}

func (m *revealsModel) number(place factored.Place) int {
	return slices.IndexFunc(m.all, func(v tally.Reveal) bool { return m.place(v.Number()) == place })
}

// join returns what pick makes of each chunk of a reveal, or nil if it makes nothing of one.
func (k *factoredTables) join(m *revealsModel, n int, pick func(*share.Shares) []byte) (joined []byte) {
	for len(joined) < m.all[n].Size() {
		points := m.chunks[chunk{n, len(joined)}]
		if points == nil || pick(points) == nil {
			return nil
		}
		joined = append(joined, pick(points)...)
	}
	return joined
}

// checkMayReveal checks that a server may send any share of reveal n.
func (k *factoredTables) checkMayReveal(r *serverRun, round uint64, n int) {
	if n == 0 {
		return
	}
	m, senders := k.reveals[round], 0
	if sheet := m.chunks[chunk{0, 0}]; sheet != nil {
		senders = len(sheet.Senders(min(k.Chunk, m.all[0].Size())))
	}
	k.require(senders >= 4 && !m.fits,
		"invariant 1: server %d widens round %d without a sheet that has overflowed", r.number, round)
	k.require(r.view(round).PreviousFinal, "memory: server %d widens round %d before the round before has ended", r.number, round)
	if !m.widened {
		k.logf("widened: round %d, to %d sheets in %d slices", round, m.sheets, len(m.all)-2)
	}
	m.widened = true
}

// checkProduct checks a chunk of a product share. If the chunk is new, it returns its reveal's name.
func (k *factoredTables) checkProduct(r *serverRun, round uint64, p *wire.Product) (name string) {
	m, n, offset := k.reveals[round], int(p.Reveal), int(p.Offset)
	k.require(r.decided(round) && m != nil,
		"invariant 1: server %d's share of the texts of round %d comes before its log has a verdict to publish", r.number, round)
	if k.ownShape[r.number] != nil && n > 0 {
		return ""
	}
	k.require(n < len(m.all) && len(p.Bytes) == min(k.Chunk, m.all[n].Size()-offset),
		"invariant 1: server %d's product share %d of round %d is not of the length that the rules give", r.number, n, round)
	k.checkMayReveal(r, round, n)
	if m.chunks[chunk{n, offset}] == nil {
		m.chunks[chunk{n, offset}] = new(share.Shares)
	}
	points := m.chunks[chunk{n, offset}]
	if before := points[r.number-1]; before != nil {
		k.require(bytes.Equal(before, p.Bytes),
			"invariant 1: server %d's product share %d of round %d differs from the one that it gave before", r.number, n, round)
		return ""
	}
	others := points.Senders(len(p.Bytes))
	points[r.number-1] = slices.Clone(p.Bytes)
	k.require(len(others) < 5 || points.Fits([]int{r.number}, others[:5]),
		"invariant 1: server %d's product share %d of round %d is not of the same values as the others'", r.number, n, round)
	if len(others) == 4 && m.results[n] == nil {
		k.checkResult(round, n)
	}
	return m.place(n).String()
}

// checkResult checks that a sheet, or the wider sheets, have the participants' posts and no more.
func (k *factoredTables) checkResult(round uint64, n int) {
	m, t := k.reveals[round], k.round(round)
	m.results[n] = k.join(m, n, func(points *share.Shares) []byte {
		var senders []int
		for i, b := range points {
			if b != nil {
				senders = append(senders, i+1)
			}
		}
		if len(senders) < 5 {
			return nil
		}
		return points.At(senders[:5], 0)
	})
	if m.results[n] == nil || m.place(n) >= factored.PlaceSlice {
		return
	}
	var peeled table.Peeled
	if n == 0 {
		peeled = k.Shape.Peel(slices.Clone(m.results[n]))
	} else {
		peeled = k.Shape.PeelSheets(m.sheets, slices.Clone(m.results[n]))
	}
	k.require(!slices.ContainsFunc(peeled.Posts, func(p record.Post) bool { return !slices.Contains(t.posts, p) }) &&
		(!peeled.Complete || len(peeled.Tags) == t.counted && len(peeled.Posts) == len(t.posts)),
		"invariant 1: reveal %d of round %d has more or less than the posts", n, round)
	// A garbled table does not peel either. But from three to a dozen posts in forty cells, some do.
	k.require(peeled.Complete || len(peeled.Tags) > 0 || t.counted == 2 || t.counted > 12,
		"invariant 1: reveal %d of round %d is not of the participants", n, round)
	switch {
	case n == 0:
		m.fits = peeled.Complete && (k.WidenAbove == 0 || t.counted <= k.WidenAbove)
		k.require(!m.fits || !m.widened, "invariant 1: round %d was widened, though its sheet peels", round)
		if !peeled.Complete {
			k.logf("overflowed: round %d, with %d posts", round, t.counted)
		}
	case !peeled.Complete:
		k.logf("unrecovered: round %d, after a widening", round)
		t.posts, t.counted, t.unrecovered = slices.Clone(peeled.Posts), len(peeled.Tags), 1
		record.Sort(t.posts)
	}
}
