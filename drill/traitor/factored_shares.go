package traitor

import (
	"context"
	"crypto/rand"
	"slices"

	tables "github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A strategy is one way to lie about a product share. The hash in the log is always that of the
// false share, so only a check can tell that the share is false.
type strategy uint64

const (
	// noise is committed before any honest share can be, so the first checks find no table.
	noise strategy = iota
	// sixAgree lies on a wrong quartic through four honest shares.
	sixAgree
	// blind also lies on such a quartic. It is committed last, with an error that no check opened
	// so far can detect.
	blind
	// rightTable lies on a wrong quartic through three honest shares and the true table, to get the
	// other two honest servers named as liars.
	rightTable
	strategies
)

// strategyFor rotates, so that each reveal meets each strategy once in four rounds.
func strategyFor(round uint64, number int) strategy {
	return strategy(round+uint64(number)) % strategies
}

// A pendingLie is a false product share, which is ready once done is closed.
type pendingLie struct {
	sized chan struct{} // is closed first, once size is set
	size  int           // 0 if the traitor could not work it out
	done  chan struct{}
	share []byte // nil if the round ended first
}

func (f *factored) observe(round uint64, from int, m wire.Message) {
	if m, ok := m.(*wire.Share); ok && from == f.self && int(m.Step) == f.firstStep+tables.StepCoin && strategyFor(round, 0) == noise && f.On(Lie) {
		f.lieAbout(round, 0) // the round has closed, so the log takes hashes
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.changed.Broadcast()
	switch m := m.(type) {
	case *wire.Share:
		if _, _, part, ok := tables.ParseStep(int(m.Step) - f.firstStep); ok && part == tables.PartCoin {
			extend(f.state(round).coins, int(m.Step)-f.firstStep, from, 0, m.Bytes)
		}
	case *wire.Product:
		if f.On(Lie) && (from == f.self || m.Reveal == 0) {
			extend(f.state(round).products, int(m.Reveal), from, int(m.Offset), m.Bytes)
		}
	}
}

// extend adds a chunk to what is known of a server's share, if it is the next.
func extend(known map[int]*share.Shares, key, from, offset int, chunk []byte) {
	if known[key] == nil {
		known[key] = new(share.Shares)
	}
	if have := &known[key][from-1]; len(*have) == offset {
		*have = append(*have, chunk...)
	}
}

// await waits until found, which is called with a round's state under the lock, returns true. It reports
// false if ctx ends first.
func (f *factored) await(ctx context.Context, round uint64, found func(*roundState) bool) bool {
	for {
		f.mu.Lock()
		more, ok := f.changed.Next(), found(f.state(round))
		f.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-more:
		case <-ctx.Done():
			return false
		}
	}
}

// interpolate returns what some shares of a size give, or nil if there are fewer than that many.
func interpolate(shares *share.Shares, size, many int) []byte {
	if shares == nil || len(shares.Senders(size)) < many {
		return nil
	}
	return shares.At(shares.Senders(size)[:many], 0)
}

// interceptStatement keeps the hash of a true product share out of the log, if the traitor lies
// about that share.
func (f *factored) interceptStatement(e ledger.Statement) bool {
	switch e := e.(type) {
	case ledger.Roster: // a liar's own contribution makes way for one with a post in it
		return f.On(Lie) && len(e.Items) == 1 && e.Items[0].Client == submission.Contributor(f.self)
	case ledger.VerdictVote:
		f.mu.Lock()
		defer f.mu.Unlock()
		f.state(e.Round).participants = e.Verdict.Participants
		f.changed.Broadcast()
	case ledger.Commit:
		return f.On(Lie) && f.lieAbout(e.Round, e.Reveal)
	}
	return false
}

// lieAbout starts to make a false product share, unless it has already, and submits the share's
// hash when it is ready.
func (f *factored) lieAbout(round uint64, number int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.state(round).lies[number] != nil {
		return true
	}
	lie := &pendingLie{sized: make(chan struct{}), done: make(chan struct{})}
	f.state(round).lies[number] = lie
	go func() {
		defer close(lie.done)
		ctx, cancel := context.WithTimeout(f.ctx, f.fed.Period)
		defer cancel()
		v, place := f.outline(ctx, round, number)
		if v != nil {
			lie.size = v.Size()
		}
		if close(lie.sized); v == nil {
			return
		}
		if lie.share = f.falseProductShare(ctx, round, v, place); lie.share != nil {
			f.log.signAndSubmit(ledger.Commit{Round: round, Reveal: number, Hash: v.Hash(f.self, lie.share)})
		}
	}()
	return true
}

// outline returns a reveal without its shares, or nil if ctx ends first. That is enough to hash
// product shares and to derive checks.
func (f *factored) outline(ctx context.Context, round uint64, number int) (tally.Reveal, tables.Place) {
	r := &tally.Round{Federation: f.fed.ID(), Number: round, Shape: table.Standard}
	if number == 0 {
		return r.Outline(0).Sheet(), tables.PlaceSheet
	}
	var w *tally.Widening
	if !f.await(ctx, round, func(s *roundState) bool {
		if sheet := interpolate(s.products[0], r.Shape.SheetSize(), share.Quorum); sheet != nil && s.participants > 0 {
			w = r.Outline(s.participants).Widen(sheet)
		}
		return w != nil
	}) {
		return nil, 0
	}
	if number > w.Slices() {
		return w.Sheets(nil), tables.PlaceSheets
	}
	return w.Slice(number - 1), tables.PlaceOf(number, w.Slices())
}

func (f *factored) falseProductShare(ctx context.Context, round uint64, v tally.Reveal, place tables.Place) []byte {
	chosen, productShare := strategyFor(round, v.Number()), make([]byte, v.Size())
	if chosen == noise {
		rand.Read(productShare)
		return productShare
	}
	if !f.await(ctx, round, func(s *roundState) bool {
		known := s.products[v.Number()]
		return known != nil && len(known[f.self-1]) == v.Size() && copy(productShare, known[f.self-1]) > 0
	}) {
		return nil
	}
	roots := f.honestFrom(f.honest[int(round/uint64(strategies))%len(f.honest)])
	roots = roots[:min(4, len(roots))]
	var checks []*reveal.Check
	switch chosen {
	case sixAgree: // any error will do
	case rightTable:
		roots[0] = 0
	case blind:
		checks = f.openedChecks(ctx, round, v, place)
	}
	by, miss := share.Vanishing(f.self, roots...), undetectableError(checks)
	unopened := v.Check(tally.FirstCheck, tally.Coin{}).Map()
	for row := range slices.Chunk(productShare[:unopened.Cells*len(unopened.Gamma)], unopened.Cells) {
		for cell, b := range miss {
			row[cell] ^= gf.Mul(b, by)
		}
	}
	return productShare
}

// openedChecks waits for the coin of the first check, which the honest servers open once their own
// hashes are in the log. It returns the checks whose coins are known by then.
func (f *factored) openedChecks(ctx context.Context, round uint64, v tally.Reveal, place tables.Place) (checks []*reveal.Check) {
	ctx, stop := context.WithTimeout(ctx, f.fed.Period/2)
	defer stop()
	for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
		var coin []byte
		if f.await(ctx, round, func(s *roundState) bool {
			coin = interpolate(s.coins[tables.CheckStep(place, k, tables.PartCoin)], tally.CoinSize, 3)
			return coin != nil
		}) {
			checks = append(checks, v.Check(k, tally.Coin(coin)).Map())
		}
		stop()
	}
	return checks
}

// undetectableError returns bytes, not all zero, that can be added to the first cells of any row
// without changing a table's sketch under any of the checks. A check weighs each cell by a field
// element, which gives eight linear equations over bytes. With one more cell than there are
// equations, Gaussian elimination finds a solution.
func undetectableError(checks []*reveal.Check) []byte {
	equations := gf.ElementSize * len(checks)
	var basis [][]byte // each vector is a sum of cells' weights, followed by each cell's coefficient in it
	for cell := 0; ; cell++ {
		var v []byte
		for _, c := range checks {
			v = gf.Append(v, c.R[cell])
		}
		v = append(v, make([]byte, equations+1)...)
		v[equations+cell] = 1
		for _, b := range basis {
			lead := slices.IndexFunc(b, func(x byte) bool { return x != 0 })
			factor := gf.Mul(v[lead], gf.Inv(b[lead]))
			for i := range v {
				v[i] ^= gf.Mul(factor, b[i])
			}
		}
		if !slices.ContainsFunc(v[:equations], func(x byte) bool { return x != 0 }) {
			return v[equations:]
		}
		basis = append(basis, v)
	}
}

// sendProductShare keeps back the chunks of a true product share until the last, and then returns those of
// the false one that the traitor has committed to, if there is one. In every third round two peers do not
// get it, so that they hold different evidence from the rest.
func (f *factored) sendProductShare(c *peerConn, m *wire.Product) (messages []wire.Message, handled bool) {
	round := c.round.Load()
	f.mu.Lock()
	lie := f.state(round).lies[int(m.Reveal)]
	f.mu.Unlock()
	if lie == nil {
		return nil, false
	}
	end := int(m.Offset) + len(m.Bytes)
	if <-lie.sized; 0 < lie.size && lie.size < end {
		return nil, false // an equivocator has put it under another reveal's number
	}
	chunks := []wire.Product{*m}
	if earlier := c.keptBack.Swap(nil); earlier != nil {
		chunks = append(*earlier, *m)
	}
	if end < lie.size {
		c.keptBack.Store(&chunks)
		return nil, true
	}
	if <-lie.done; lie.share == nil || round%3 == 0 && f.rank(c.peer, round) < 2 {
		return nil, true
	}
	for _, chunk := range chunks {
		chunk.Bytes = lie.share[chunk.Offset:][:len(chunk.Bytes)]
		messages = append(messages, &chunk)
	}
	return messages, true
}
