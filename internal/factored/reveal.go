package factored

import (
	"context"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
)

// commit computes this server's product share of a table, and submits its hash.
func (f *factoredTable) commit(t *tally.Table, statement func(hash [32]byte) ledger.Statement) (productShare []byte) {
	var hash [32]byte
	f.Unlocked(func() { productShare = t.ProductShare(); hash = t.Hash(f.Self, productShare) })
	f.Submit(statement(hash))
	return productShare
}

// A tableReveal is a server's work on one table (docs/factored-tables.md, "Revealing a table").
type tableReveal struct {
	*factoredTable
	table     *tally.Table
	committed func() []ledger.Commitment // the table's hashes in this server's ledger

	evidence
	result []byte // the table, once it is accepted
}

// evidence is what a table is accepted on. Nothing in it is ever replaced.
type evidence struct {
	productShares share.Shares  // the first from each server
	checks        []openedCheck // the checks that have been run
}

// An openedCheck is a check whose three steps are opened.
type openedCheck struct {
	check       *tally.Check
	commitments []ledger.Commitment
	sketch      gf.Element
}

// reveal releases this server's product share, and returns the table. Until ctx ends, the server
// goes on helping the peers that do not have the table yet.
func (f *factoredTable) reveal(
	ctx context.Context, t *tally.Table, productShare []byte, committed func() []ledger.Commitment,
) ([]byte, error) {
	v := &tableReveal{factoredTable: f, table: t, committed: committed}
	name := tally.Steps(f.width)[t.Payload.ProductShareStep()].Name
	f.MarkStage(name + "_work")
	defer f.MarkStage(name + "_open")
	f.ReleaseShare(t.Payload.ProductShareStep(), productShare)
	for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
		f.Spawn(func() { v.check(ctx, k) })
	}
	tried := 0
	err := f.Await(ctx, func() bool {
		if have := v.collect() + len(v.checks); have > tried {
			var result []byte
			e := v.evidence
			f.Unlocked(func() { result = e.accept(t) })
			v.result, tried = result, have
		}
		return v.result != nil
	})
	if err == nil {
		f.Spawn(v.reportLiars)
	}
	return v.result, err
}

// collect takes in the product shares that have come, and returns how many there are.
func (v *tableReveal) collect() int {
	for i, productShare := range v.Shares(v.table.Payload.ProductShareStep()) {
		if v.productShares[i] == nil && len(productShare) == v.table.Size() {
			v.productShares[i] = productShare
		}
	}
	return len(v.productShares.Senders(v.table.Size()))
}

// accept returns the table, or nil if the evidence does not determine the table.
func (e evidence) accept(t *tally.Table) []byte {
	if table, ok := reveal.Unanimous(&e.productShares, t.Size()); ok {
		return table
	}
	for _, opened := range e.checks {
		var committed share.Shares
		for _, c := range opened.commitments {
			if productShare := e.productShares[c.Server-1]; t.Hash(c.Server, productShare) == c.Hash {
				committed[c.Server-1] = productShare
			}
		}
		if table, ok := opened.check.Accept(&committed, opened.sketch); ok {
			return table
		}
	}
	return nil
}

// check takes each step of check k, if and when shouldRelease allows.
func (v *tableReveal) check(ctx context.Context, k int) {
	open := func(step int, work func() []byte) ([]byte, error) {
		var mine []byte
		err := v.Await(ctx, func() bool {
			if mine == nil && v.shouldRelease(k, step) {
				v.Unlocked(func() { mine = work() })
			}
			return mine != nil && v.shouldRelease(k, step) // the last product shares may have come meanwhile
		})
		if err != nil {
			return nil, err
		}
		return v.open(ctx, step, func() []byte { return mine })
	}
	coinStep, blindedStep, sketchStep := v.table.Payload.CheckSteps(k)
	coin, err := open(coinStep, func() []byte { return v.table.Coin(k) })
	if err != nil {
		return
	}
	var check *tally.Check
	blinded, err := open(blindedStep, func() []byte {
		check = v.table.Check(k, claim.Coin(coin))
		return check.Blinded()
	})
	if err != nil {
		return
	}
	if sketch, err := open(sketchStep, func() []byte { return check.SketchShare(blinded) }); err == nil {
		v.checks = append(v.checks, openedCheck{check, v.committed()[:k], gf.At(sketch, 0)})
		v.Changed.Broadcast()
	}
}

// shouldRelease reports whether this server is to release its share of a step of check k.
func (v *tableReveal) shouldRelease(k, step int) bool {
	// A liar who learned the coin before its hash was in the log could commit to an error that the
	// check cannot see. So this server's own ledger must have the hashes, and no fork may lack them.
	hashes, fact := len(v.committed()), ledger.FactTags
	if v.table.Payload == tally.Texts {
		fact = ledger.FactTexts
	}
	if !v.Witnessed(fact + ledger.Fact(k-tally.FirstCheck)) {
		return false
	}
	peerShares := v.Shares(step)
	return v.result == nil && hashes == k ||
		slices.ContainsFunc(peerShares[:], func(share []byte) bool { return share != nil })
}

// reportLiars tells the operator whose product shares were false, once that can be known.
func (v *tableReveal) reportLiars() {
	if v.Await(v.Alive, func() bool { return v.collect() == len(v.productShares) }) != nil {
		return
	}
	var liars []int
	v.Unlocked(func() { liars = reveal.Liars(&v.productShares, v.result) })
	for _, server := range liars {
		v.ReportLie(server, round.LieShare, v.Number)
	}
}
