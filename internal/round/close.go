package round

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// minPatience is the least that any wait after the deadline lasts, however short the period.
const minPatience = 2 * time.Second

// admissionBlocks is how many blocks a statement may need to get into the log. One is under way, and
// two liars may propose the next two.
const admissionBlocks = 1 + federation.Faulty + 1

// firstVouchPatience is how long after its own first Vouch a server waits for the others'. A Vouch needs a block.
// So at a real period the wait covers two liars' pause of 4 s, and a clock that is 2 s slow.
func firstVouchPatience(period time.Duration) time.Duration {
	if period < federation.LeastPeriod {
		return max(period/4, minPatience)
	}
	return max(period/4, 7*time.Second)
}

// closing leads up to this server's vote to close a round. See "Closing" in docs/protocol/round.md.
type closing struct {
	r                     *Round
	vouched, vouchedToEnd tally         // for the middle half of the round's time, and for all of it
	deadline              time.Time     // as the clock had it when the round began here
	lost                  time.Duration // for which the server has turned clients away
}

// run votes when the deadline has come by this server's own clock. The vote also says which servers
// have vouched that clients could get in, so that a stall never thins a published round.
func (c *closing) run() {
	r, period := c.r, c.r.Federation.Pace()
	// Clients learn a round's terms from the record of two rounds before. Waiting for that record
	// also keeps the ledger from running ahead of the bulletin.
	if r.Until(r.Undecided, &r.hostChanged, func() bool { return r.Archive.NextRound()+1 >= r.Number }) != nil {
		return
	}
	c.deadline = r.Now().Add(r.timeLeft())
	var crowding string
	var watching task.Group // since the first Vouch may wait for a block until long after the deadline
	r.Start(&watching, func() {
		r.timeUntilLeft(0, func(time.Duration) bool { return false })
		crowding = c.crowding()
	})
	watch, long := c.watchUploads, r.Federation.Long()
	if long {
		watch = c.awaitFit
	}
	trouble := watch()
	if r.Undecided.Err() != nil {
		return
	}
	rootless, forGood := r.rootless()
	if rootless {
		trouble = "it has lost clients' roots, and its peers have not sent them"
	}
	if forGood {
		r.Submit(ledger.Rootless{Round: r.Number})
	}
	if trouble != "" {
		r.Monitor.NotVouching(r.Number, trouble)
	}
	able, since := trouble == "", r.healthySpan().since
	c.vouch(&wire.Vouch{Able: able})
	firstOverdue, cancel := r.Timeout(r.Open, firstVouchPatience(period))
	defer cancel()
	c.lost += r.timeUntilLeft(0, func(time.Duration) bool { return r.keepsClientsOut() })
	able = able && (long || c.lost <= r.longestBreak()) // the ledger counts a long round's breaks
	r.Join(&watching)

	// Beside a server that is down, two liars choose what is in each block. So what they would like
	// to leave out goes first: every entry's rosters, and then this server's answers.
	c.logRosters(r.Open)
	longestJudging := max(period/2, minPatience)
	forPeers := longestJudging + max(period/6, minPatience)
	if long {
		longestJudging = r.Federation.Patience()
	}
	secondOverdue, cancel := context.WithCancel(r.Open)
	defer cancel()
	r.Go(func() {
		if long { // a break may be holding up the others
			patience, stop := r.Timeout(secondOverdue, longestJudging)
			r.Await(patience, func() bool { return c.vouchedToEnd.carried() || c.vouchedToEnd.failed() })
			stop()
		}
		r.Sleep(secondOverdue, forPeers)
		r.awaitBlocks(secondOverdue, admissionBlocks)
		cancel()
	})
	due := c.unjudged()
	if !c.awaitJudged(r.Open, due, max(period/4, minPatience), longestJudging) && able {
		able, r.troubleAt = false, r.Now()
		r.Monitor.NotVouching(r.Number, "it could not check the batches of five servers in time")
	}
	able = able && (long || r.healthySpan().since.Equal(since) && !r.declining && !r.Disk.Failing() && !c.cutShort() && !r.entry.heldBack)
	if able && !long && crowding != "" && c.logWasSlow() {
		able = false
		r.Monitor.NotVouching(r.Number, "the log was slow, and "+crowding)
	}
	r.answers.awaitLogged(r.Open)
	if leftOut := c.membersLeftOut(); able && leftOut != "" {
		able, r.troubleAt = false, r.Now()
		r.Monitor.NotVouching(r.Number, leftOut)
	}
	c.vouch(&wire.Vouch{ToTheEnd: true, Able: able})
	unvouched, stop := r.Timeout(secondOverdue, longestJudging) // a first Vouch waits for no batch
	defer stop()
	if able && !long && crowding != "" {
		c.admitLateUploads(secondOverdue, due)
	}

	// Two liars need only one honest server to name another as absent, so the others' word gets time to come.
	r.Await(unvouched, func() bool { return c.vouched.carried() || c.vouched.failed() })
	settled := func() bool { return !c.vouched.carried() || c.nobodyWaits() }
	r.Await(secondOverdue, func() bool { return settled() || c.vouchedToEnd.carried() })
	r.Await(firstOverdue, func() bool { return settled() || len(c.vouched) == federation.Size })
	r.Await(secondOverdue, func() bool { return settled() || c.vouchersHaveSpoken() })
	if r.Open.Err() == nil {
		r.Submit(ledger.Close{Round: r.Number, Absent: c.absent()})
	}
}

// admitLateUploads repeats the first steps, for what a swamped server and its peers have read only since. Strangers
// can swamp a server, so the repeat is brief, and waits for no roster that was due the first time.
func (c *closing) admitLateUploads(until context.Context, wereDue []*batchState) {
	c.logRosters(until)
	waited := map[*batchState]bool{}
	for _, b := range wereDue {
		waited[b] = true
	}
	late := slices.DeleteFunc(c.unjudged(), func(b *batchState) bool { return waited[b] })
	if len(late) > 0 {
		patience := max(c.r.Federation.Pace()/8, minPatience)
		c.awaitJudged(until, late, patience, patience)
	}
	c.r.answers.awaitLogged(until)
}

// logRosters returns once the ledger has the rosters of all that this server, and each peer that replies, has taken.
func (c *closing) logRosters(until context.Context) {
	r := c.r
	r.entry.packAll()
	rosters := slices.Clone(r.entry.unlogged)
	ctx, cancel := r.Timeout(until, minPatience)
	defer cancel()
	var requests task.Group
	for _, from := range r.Others {
		r.Start(&requests, func() {
			cost := 0
			Call(ctx, r.Host, from, &wire.WantUnlogged{Round: r.Number}, wire.MaxControlMessage+ledger.MaxStatement, func(m *wire.Data) error {
				if cost += rosterCost(m.Bytes); cost > r.ledgerScale()*maxBacklog {
					return errUnexpected
				}
				signed := signedStatement{bytes: m.Bytes}
				r.Unlocked(func() { signed.Signed, _ = ledger.Parse(r.Federation, m.Bytes) })
				if roster, ok := signed.Statement.(ledger.Roster); !ok || roster.Round != r.Number || signed.From != from {
					return r.ReportLie(from, LieBatch, r.Number)
				}
				rosters = append(rosters, signed)
				r.Unlocked(func() { r.Log.Submit(m.Bytes) })
				return nil
			})
		})
	}
	r.Join(&requests)
	r.awaitLogged(until, rosters)
}

// unjudged returns the batches in the ledger that may yet need judging.
func (c *closing) unjudged() []*batchState {
	r := c.r
	for _, view := range r.ledgerRounds() {
		if view.Number == r.Number && r.Open.Err() == nil {
			r.update(view) // the ledger may be a block ahead of the round
		}
	}
	return slices.Clone(r.batches.active)
}

// awaitJudged waits until this server has judged all that is pending in the due batches. Two entries may lie, so
// it waits only so long for the last two. It reports whether no more than those are lacking.
func (c *closing) awaitJudged(until context.Context, due []*batchState, forLastTwo, longest time.Duration) bool {
	r, began := c.r, c.r.Now()
	waiting, cancel := context.WithCancel(until)
	defer cancel()
	for {
		r.bypasses.start(waiting)
		lacking, limit := r.batches.lacking(due), longest
		if lacking <= federation.Faulty {
			limit = forLastTwo
		}
		if lacking == 0 && !r.bypasses.areUnderWay() || r.Since(began) >= limit || c.vouched.failed() || !r.Sleep(until, Tick/4) {
			return lacking <= federation.Faulty
		}
	}
}

// nobodyWaits reports whether five servers could take uploads while clients sent them, and this one was there to
// the end, and saw none go unadmitted. The others' last quarter does not matter then, unless a slow log may have swamped them.
func (c *closing) nobodyWaits() bool {
	waits := true
	if c.vouched.carried() && c.vouchedToEnd[c.r.Self] && (!c.logWasSlow() || c.vouchedToEnd.carried()) {
		c.r.Log.View(func(l *ledger.Ledger) { waits = l.PassedPending(c.r.Number, c.r.Self) })
	}
	return !waits
}

// vouchersHaveSpoken reports whether all that vouched for the middle half have spoken for the end too.
func (c *closing) vouchersHaveSpoken() bool {
	for server, able := range c.vouched {
		if _, spoken := c.vouchedToEnd[server]; able && !spoken {
			return false
		}
	}
	return true
}

// absent returns the servers that the vote names.
func (c *closing) absent() (servers uint8) {
	if c.nobodyWaits() {
		return 0
	}
	for server := 1; server <= federation.Size; server++ {
		if !c.vouched.carried() || !c.vouchedToEnd[server] {
			servers |= 1 << (server - 1)
		}
	}
	return servers
}
