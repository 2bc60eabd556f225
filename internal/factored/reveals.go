package factored

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/record"
)

// patience is how long a server that holds five product shares, its own among them, waits for the
// other two before it begins a check. With all seven it seldom needs one.
const patience = 250 * time.Millisecond

// reveals is one server's part in all the reveals of a round: the sheet, any slices, and the wider
// sheets (docs/factored-tables.md, "Revealing a table"). One mechanism serves them all. The lock
// guards its fields.
type reveals struct {
	r         *round.Round
	kind      Kind
	firstStep int
	verdict   record.Verdict
	crowd     *tally.Crowd
	ctx       context.Context // ends with the round
	stop      context.CancelFunc

	released bool           // the verdict is witnessed, so shares may leave
	basis    ledger.Basis   // of the reveals after the sheet
	all      []*revealState // by number: those that this server can make its share of
	cores    task.Semaphore // one pass over the clients at a time, since each takes all the cores

	// This server keeps its own product shares of the reveals near the lowest that it is working on.
	lowest, window int
}

// A revealState is what a server keeps of one reveal.
type revealState struct {
	tally.Reveal
	mine      []byte // this server's product share, if it is made and near
	making    bool
	committed bool       // its hash has been submitted
	gathering *gathering // nil unless the peers' product shares are wanted
	checks    [tally.Checks]checkState
	lost      int // how many of the files that its checks read are being made again
}

// A gathering is the evidence on which a reveal is accepted. Nothing in it is ever replaced.
type gathering struct {
	shares          share.Shares // complete: the first from each server
	partial         share.Shares
	held            int  // how many are complete
	waiting, waited bool // for [patience]
	tried           int  // how much evidence there was at the last attempt that failed
	accepted        []byte
}

func (f *Table) newReveals(v record.Verdict, crowd *tally.Crowd) *reveals {
	r := f.r
	s := &reveals{r: r, kind: f.kind, firstStep: f.firstStep, verdict: v, crowd: crowd, window: 1, cores: task.Semaphore{Free: 1}}
	s.ctx, s.stop = context.WithCancel(r.Unended)
	s.gather(s.add(crowd.Sheet()))
	r.RetryEachPeer(s.ctx, new(task.Group), 2*round.Tick, s.pull) // these write no file, so erasure need not wait
	return s
}

// release lets shares leave. The verdict must have been witnessed.
func (s *reveals) release() {
	s.released = true
	s.r.Spawn(s.witnessChecks)
	s.r.Spawn(s.runChecks)
	s.r.Changed.Broadcast()
}

// add makes the next reveal known. From then on this server serves its product share, and joins its checks.
func (s *reveals) add(next tally.Reveal) *revealState {
	v := &revealState{Reveal: next}
	s.all = append(s.all, v)
	s.r.Changed.Broadcast()
	return v
}

// near reports whether peers that keep pace with this server may want its product share of reveal n.
func (s *reveals) near(n int) bool { return s.lowest-s.window <= n && n < s.horizon() }

// horizon returns the first reveal that is too far ahead for this server to keep its product share.
func (s *reveals) horizon() int { return s.lowest + (1+windowsAhead)*s.window }

// moveTo says that this server has done with the reveals before n.
func (s *reveals) moveTo(n int) {
	s.lowest = n
	for i, v := range s.all {
		if !s.near(i) {
			v.mine = nil
		}
		if i < n {
			v.gathering = nil
		}
	}
	s.r.Changed.Broadcast()
}

// compute runs a pass over the clients, without the lock. It reports false if the round ended first.
func (s *reveals) compute(pass func()) bool {
	if !s.r.Acquire(s.ctx, &s.cores) {
		return false
	}
	defer s.cores.Release()
	s.r.Unlocked(pass)
	return true
}

// productShare returns this server's product share of a reveal, or nil if the round has ended. It
// also returns the time spent on making it again. The first making in each run submits its hash.
func (s *reveals) productShare(v *revealState) (mine []byte, again time.Duration) {
	r := s.r
	if r.Await(s.ctx, func() bool { return !v.making }) != nil || v.mine != nil {
		return v.mine, 0
	}
	v.making = true
	var hash [32]byte
	first := !v.committed
	s.compute(func() {
		began := r.Now()
		if mine = v.ProductShare(); first {
			hash = v.Hash(r.Self, mine)
		} else {
			again = r.Since(began)
		}
	})
	if v.making, v.committed = false, true; s.near(v.Number()) {
		v.mine = mine
	}
	r.Changed.Broadcast()
	if first && mine != nil {
		r.Submit(ledger.Commit{Round: r.Number, Reveal: v.Number(), Hash: hash})
	}
	return mine, again
}

// gather begins to collect the seven product shares of a reveal.
func (s *reveals) gather(v *revealState) {
	g := new(gathering)
	v.gathering = g
	s.r.Changed.Broadcast()
	s.r.Spawn(func() {
		if mine, _ := s.productShare(v); mine != nil {
			s.hold(g, s.r.Self, mine)
		}
	})
}

// hold adds a server's complete product share to the evidence.
func (s *reveals) hold(g *gathering, server int, productShare []byte) {
	g.shares[server-1], g.partial[server-1] = productShare, nil
	if g.held++; g.held >= federation.Quorum && g.shares[s.r.Self-1] != nil && !g.waiting {
		g.waiting = true
		s.r.Go(func() {
			g.waited = s.r.Sleep(s.ctx, patience)
			s.r.Changed.Broadcast()
		})
	}
	s.r.Changed.Broadcast()
}

// evidence counts what a reveal can be accepted on. It only grows.
func (v *revealState) evidence() int { return v.gathering.held + len(v.openedChecks()) }

// needsCheck reports whether this server has product shares enough, and cannot accept the reveal on them.
func (v *revealState) needsCheck() bool {
	g := v.gathering
	return g != nil && g.accepted == nil && g.tried == v.evidence() && (g.held == federation.Size || g.waited)
}

// accept returns the result of reveal n, once the evidence determines it.
func (s *reveals) accept(n int) ([]byte, error) {
	r, v := s.r, s.all[n]
	if v.gathering == nil {
		s.gather(v)
	}
	g := v.gathering
	err := r.Await(s.ctx, func() bool {
		if have := v.evidence(); g.accepted == nil && g.held >= federation.Quorum && have > g.tried {
			var result []byte
			shares, checks := g.shares, v.openedChecks()
			r.Unlocked(func() { result = determine(v.Reveal, &shares, checks) })
			g.accepted, g.tried = result, have
			r.Changed.Broadcast()
		}
		// Peers that lack the result may need this server's hash, whether or not they ask for its share.
		return g.accepted != nil && g.shares[r.Self-1] != nil
	})
	if err != nil {
		return nil, err
	}
	r.NoteTexts()
	r.Spawn(func() { s.reportLiars(v, g) })
	return g.accepted, nil
}

// determine returns the result of a reveal, or nil if the product shares and the checks do not determine it.
func determine(v tally.Reveal, shares *share.Shares, checks []checkState) []byte {
	if result, ok := reveal.Unanimous(shares, v.Size()); ok || len(checks) == 0 {
		return result
	}
	var hashes [federation.Size][32]byte
	for _, server := range shares.Senders(v.Size()) {
		hashes[server-1] = v.Hash(server, shares[server-1])
	}
	for _, c := range checks {
		var committed share.Shares
		for _, commitment := range c.commitments {
			if i := commitment.Server - 1; hashes[i] == commitment.Hash {
				committed[i] = shares[i]
			}
		}
		if result, ok := c.of(v).Accept(&committed, c.opened[PartSketch]); ok {
			return result
		}
	}
	return nil
}

// reportLiars tells the operator whose product shares were false, if all seven come before this server moves on.
func (s *reveals) reportLiars(v *revealState, g *gathering) {
	s.r.Await(s.ctx, func() bool { return g.held == federation.Size || v.gathering != g })
	if g.held < federation.Size || !slices.ContainsFunc(v.checks[:], checkState.done) {
		return // without a check, the seven were unanimous
	}
	var liars []int
	s.r.Unlocked(func() { liars = reveal.Liars(&g.shares, g.accepted) })
	for _, server := range liars {
		s.r.ReportLie(server, round.LieShare, s.r.Number)
	}
}
