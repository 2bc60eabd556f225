package traitor

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

type points = share.Shares

// A ruse is one way to lie about a point. The hash in the log is always that of the
// false point, so only a check can tell that it is false.
type ruse uint64

const (
	// noise is committed before any honest point can be, so the first checks find no table.
	noise ruse = iota
	// sixAgree lies on a wrong quartic through four honest points.
	sixAgree
	// blind does too. It is committed last, with an error that no check opened so far can see.
	blind
	// rightTable lies on a wrong quartic through three honest points and the true table,
	// to get the other two named as liars.
	rightTable
	ruses
)

// ruseOf gives each payload each ruse in four rounds.
func ruseOf(round uint64, p tally.Payload) ruse { return ruse(round+2*uint64(p)) % ruses }

// A falsePoint is a lie that is being made.
type falsePoint struct {
	made  chan struct{}
	point []byte // nil if the round ended first
}

func (f *factored) overhear(round uint64, from int, m *wire.Share) {
	if from == f.self && m.Step == tally.StepCoin && ruseOf(round, tally.Tags) == noise && f.On(Lie) {
		f.lieAbout(round, tally.Tags, [32]byte{}) // the round has closed, so the log takes hashes
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	shares := f.scheme(round).shares
	if shares[int(m.Step)] == nil {
		shares[int(m.Step)] = new(points)
	}
	if heard := &shares[int(m.Step)][from-1]; *heard == nil {
		*heard = slices.Clone(m.Bytes)
		f.news.Broadcast()
	}
}

// await returns the true shares of a step once there are enough, or false if ctx ends first.
func (f *factored) await(ctx context.Context, round uint64, step int, enough func(*points) bool) (heard points, ok bool) {
	for {
		f.mu.Lock()
		more := f.news.Next()
		if shares := f.scheme(round).shares[step]; shares != nil {
			heard = *shares
		}
		if f.mu.Unlock(); enough(&heard) {
			return heard, true
		}
		select {
		case <-more:
		case <-ctx.Done():
			return heard, false
		}
	}
}

// bendStatement keeps the hash of a true point from the log, if the traitor lies about it.
func (f *factored) bendStatement(e ledger.Statement) bool {
	switch e := e.(type) {
	case ledger.CommitTags:
		return f.On(Lie) && f.lieAbout(e.Round, tally.Tags, [32]byte{})
	case ledger.CommitTexts:
		return f.On(Lie) && f.lieAbout(e.Round, tally.Texts, e.Ballot)
	}
	return false
}

// lieAbout starts on a false point, unless it has, and posts its hash when it is made.
func (f *factored) lieAbout(round uint64, p tally.Payload, ballot [32]byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.scheme(round).lies[p] != nil {
		return true
	}
	lie := &falsePoint{made: make(chan struct{})}
	f.scheme(round).lies[p] = lie
	go func() {
		defer close(lie.made)
		ctx, cancel := context.WithTimeout(f.ctx, f.fed.Period)
		defer cancel()
		if lie.point = f.falsePoint(ctx, round, p); lie.point == nil {
			return
		}
		hash := f.table(round, p, len(lie.point)).Hash(f.self, lie.point)
		f.log.post([]ledger.Statement{
			tally.Tags:  ledger.CommitTags{Round: round, Hash: hash},
			tally.Texts: ledger.CommitTexts{Round: round, Ballot: ballot, Hash: hash},
		}[p])
	}()
	return true
}

// table returns a table of so many bytes, without its participants. That is enough to
// hash points and to derive checks.
func (f *factored) table(round uint64, p tally.Payload, size int) *tally.Table {
	w := table.Width(size / p.Size() / table.Lanes)
	return (&tally.Round{Federation: f.fed.ID(), Number: round, Width: w}).Audit(claim.Coin{}).Table(p, w, nil)
}

func (f *factored) falsePoint(ctx context.Context, round uint64, p tally.Payload) []byte {
	ruse := ruseOf(round, p)
	if ruse == noise {
		if w, ok := f.width(ctx, round, p); ok {
			point := make([]byte, p.Size()*w.Cells())
			rand.Read(point)
			return point
		}
	}
	heard, ok := f.await(ctx, round, p.ProductShareStep(), func(p *points) bool { return p[f.self-1] != nil })
	if !ok {
		return nil
	}
	point := slices.Clone(heard[f.self-1])
	t := f.table(round, p, len(point))
	roots := f.honestFrom(f.honest[int(round/uint64(ruses))%len(f.honest)])
	roots = roots[:min(4, len(roots))]
	var checks []*reveal.Check
	switch ruse {
	case sixAgree: // any error will do
	case rightTable:
		roots[0] = 0
	case blind:
		checks = f.openedChecks(ctx, round, t)
	}
	by, miss := f.vanishing(roots), unseen(checks)
	for row := range slices.Chunk(point, t.Width.Cells()) {
		for cell, b := range miss {
			row[cell] ^= gf.Mul(b, by)
		}
	}
	return point
}

// width returns the width of a table without waiting for the server's own point.
func (f *factored) width(ctx context.Context, round uint64, p tally.Payload) (table.Width, bool) {
	terms, ok := f.terms(round)
	w := table.Width(terms.Capacity)
	if !ok || p == tally.Tags {
		return w, ok
	}
	size := tally.Tags.Size() * w.Cells()
	heard, ok := f.await(ctx, round, tally.Tags.ProductShareStep(), func(p *points) bool { return len(p.Senders(size)) >= share.Quorum })
	if !ok {
		return 0, false
	}
	sum, ok := (&tally.Round{Width: w}).NewSum(claim.Coin{}, heard.At(heard.Senders(size)[:share.Quorum], 0))
	if !ok {
		return 0, false
	}
	return sum.Plan.Width, true
}

// openedChecks waits for the coin of the first check, which the honest servers open once
// their own hashes are in. It returns the checks whose coins are known by then.
func (f *factored) openedChecks(ctx context.Context, round uint64, t *tally.Table) (checks []*reveal.Check) {
	const size = len(claim.Coin{})
	ctx, stop := context.WithTimeout(ctx, f.fed.Period/2)
	defer stop()
	for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
		step, _, _ := t.Payload.CheckSteps(k)
		if heard, ok := f.await(ctx, round, step, func(p *points) bool { return len(p.Senders(size)) >= 3 }); ok {
			checks = append(checks, t.Check(k, claim.Coin(heard.At(heard.Senders(size)[:3], 0))).Check)
		}
		stop()
	}
	return checks
}

// unseen returns bytes, not all zero, that can be added to the first cells of any row
// without changing a table's fingerprint under any of the checks. A check weighs each cell
// by a word, which is eight equations over bytes. So one cell more than that has a solution.
func unseen(checks []*reveal.Check) []byte {
	equations := gf.ElementSize * len(checks)
	var basis [][]byte // each is some cells' weights added up, and then how many times each cell was taken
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

// sendPoint returns the false point that the traitor has committed to, if it has. In every
// third round it keeps that from two peers, so that they hold other evidence than the rest.
func (f *factored) sendPoint(c *peerConn, p tally.Payload) ([]wire.Message, bool) {
	round := c.round.Load()
	f.mu.Lock()
	lie := f.scheme(round).lies[p]
	if f.mu.Unlock(); lie == nil {
		return nil, false
	}
	if <-lie.made; lie.point == nil || round%3 == 0 && f.rank(c.peer, round) < 2 {
		return nil, true
	}
	return just(&wire.Share{Step: uint8(p.ProductShareStep()), Bytes: lie.point}), true
}
