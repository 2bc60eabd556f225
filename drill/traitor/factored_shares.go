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

// strategyFor rotates, so that each payload meets each strategy once in four rounds.
func strategyFor(round uint64, p tally.Payload) strategy {
	return strategy(round+2*uint64(p)) % strategies
}

// A pendingLie is a false product share, which is ready once done is closed.
type pendingLie struct {
	done  chan struct{}
	share []byte // nil if the round ended first
}

func (f *factored) observeShare(round uint64, from int, m *wire.Share) {
	if from == f.self && m.Step == tally.StepCoin && strategyFor(round, tally.Tags) == noise && f.On(Lie) {
		f.lieAbout(round, tally.Tags, [32]byte{}) // the round has closed, so the log takes hashes
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	shares := f.state(round).shares
	if shares[int(m.Step)] == nil {
		shares[int(m.Step)] = new(share.Shares)
	}
	if received := &shares[int(m.Step)][from-1]; *received == nil {
		*received = slices.Clone(m.Bytes)
		f.changed.Broadcast()
	}
}

// await returns the true shares of a step once there are enough, or false if ctx ends first.
func (f *factored) await(
	ctx context.Context, round uint64, step int, enough func(*share.Shares) bool,
) (received share.Shares, ok bool) {
	for {
		f.mu.Lock()
		more := f.changed.Next()
		if shares := f.state(round).shares[step]; shares != nil {
			received = *shares
		}
		f.mu.Unlock()
		if enough(&received) {
			return received, true
		}
		select {
		case <-more:
		case <-ctx.Done():
			return received, false
		}
	}
}

// interceptStatement keeps the hash of a true product share out of the log, if the traitor lies
// about that share.
func (f *factored) interceptStatement(e ledger.Statement) bool {
	switch e := e.(type) {
	case ledger.CommitTags:
		return f.On(Lie) && f.lieAbout(e.Round, tally.Tags, [32]byte{})
	case ledger.CommitTexts:
		return f.On(Lie) && f.lieAbout(e.Round, tally.Texts, e.Ballot)
	}
	return false
}

// lieAbout starts to make a false product share, unless it has already, and submits the share's
// hash when it is ready.
func (f *factored) lieAbout(round uint64, p tally.Payload, ballot [32]byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.state(round).lies[p] != nil {
		return true
	}
	lie := &pendingLie{done: make(chan struct{})}
	f.state(round).lies[p] = lie
	go func() {
		defer close(lie.done)
		ctx, cancel := context.WithTimeout(f.ctx, f.fed.Period)
		defer cancel()
		lie.share = f.falseProductShare(ctx, round, p)
		if lie.share == nil {
			return
		}
		hash := f.table(round, p, len(lie.share)).Hash(f.self, lie.share)
		f.log.signAndSubmit([]ledger.Statement{
			tally.Tags:  ledger.CommitTags{Round: round, Hash: hash},
			tally.Texts: ledger.CommitTexts{Round: round, Ballot: ballot, Hash: hash},
		}[p])
	}()
	return true
}

// table returns a table of size bytes, without its participants. That is enough to hash product
// shares and to derive checks.
func (f *factored) table(round uint64, p tally.Payload, size int) *tally.Table {
	w := table.Width(size / p.Size() / table.Lanes)
	return (&tally.Round{Federation: f.fed.ID(), Number: round, Width: w}).Audit(claim.Coin{}).Table(p, w, nil)
}

func (f *factored) falseProductShare(ctx context.Context, round uint64, p tally.Payload) []byte {
	chosen := strategyFor(round, p)
	if chosen == noise {
		if w, ok := f.width(ctx, round, p); ok {
			productShare := make([]byte, p.Size()*w.Cells())
			rand.Read(productShare)
			return productShare
		}
	}
	received, ok := f.await(ctx, round, p.ProductShareStep(), func(s *share.Shares) bool { return s[f.self-1] != nil })
	if !ok {
		return nil
	}
	productShare := slices.Clone(received[f.self-1])
	t := f.table(round, p, len(productShare))
	roots := f.honestFrom(f.honest[int(round/uint64(strategies))%len(f.honest)])
	roots = roots[:min(4, len(roots))]
	var checks []*reveal.Check
	switch chosen {
	case sixAgree: // any error will do
	case rightTable:
		roots[0] = 0
	case blind:
		checks = f.openedChecks(ctx, round, t)
	}
	by, miss := f.vanishing(roots), undetectableError(checks)
	for row := range slices.Chunk(productShare, t.Width.Cells()) {
		for cell, b := range miss {
			row[cell] ^= gf.Mul(b, by)
		}
	}
	return productShare
}

// width returns the width of a table without waiting for the server's own product share.
func (f *factored) width(ctx context.Context, round uint64, p tally.Payload) (table.Width, bool) {
	terms, ok := f.terms(round)
	w := table.Width(terms.Capacity)
	if !ok || p == tally.Tags {
		return w, ok
	}
	size := tally.Tags.Size() * w.Cells()
	enough := func(s *share.Shares) bool { return len(s.Senders(size)) >= share.Quorum }
	received, ok := f.await(ctx, round, tally.Tags.ProductShareStep(), enough)
	if !ok {
		return 0, false
	}
	sum, ok := (&tally.Round{Width: w}).NewSum(claim.Coin{}, received.At(received.Senders(size)[:share.Quorum], 0))
	if !ok {
		return 0, false
	}
	return sum.Plan.Width, true
}

// openedChecks waits for the coin of the first check, which the honest servers open once their own
// hashes are in the log. It returns the checks whose coins are known by then.
func (f *factored) openedChecks(ctx context.Context, round uint64, t *tally.Table) (checks []*reveal.Check) {
	const size = len(claim.Coin{})
	ctx, stop := context.WithTimeout(ctx, f.fed.Period/2)
	defer stop()
	for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
		step, _, _ := t.Payload.CheckSteps(k)
		enough := func(s *share.Shares) bool { return len(s.Senders(size)) >= 3 }
		if received, ok := f.await(ctx, round, step, enough); ok {
			checks = append(checks, t.Check(k, claim.Coin(received.At(received.Senders(size)[:3], 0))).Check)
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

// sendProductShare returns the false product share that the traitor has committed to, if there is
// one. In every third round two peers do not get it, so that they hold different evidence from the
// rest.
func (f *factored) sendProductShare(c *peerConn, p tally.Payload) ([]wire.Message, bool) {
	round := c.round.Load()
	f.mu.Lock()
	lie := f.state(round).lies[p]
	f.mu.Unlock()
	if lie == nil {
		return nil, false
	}
	<-lie.done
	if lie.share == nil || round%3 == 0 && f.rank(c.peer, round) < 2 {
		return nil, true
	}
	return list(&wire.Share{Step: uint8(p.ProductShareStep()), Bytes: lie.share}), true
}
