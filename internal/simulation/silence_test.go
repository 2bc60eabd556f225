package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// censor has servers 6 and 7 keep some clients out, while server 5 is down.
func (w *testCluster) censor(down time.Duration, out func(client uint32) bool) {
	w.servers[4].crash(down)
	w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
		e, ok := statement.(ledger.Holdings)
		if !ok || r.number < 6 {
			return false
		}
		e.Submissions = slices.DeleteFunc(slices.Clone(e.Submissions), func(m receipt.SubmissionID) bool { return out(m.Client) })
		if len(e.Submissions) > 0 {
			r.submitUnchecked(e)
		}
		return true
	}
}

// awaitRound waits for a round's record.
func (w *testCluster) awaitRound(n int) record.Verdict {
	w.await("a round is out", func() bool { return len(w.bulletin) > n })
	return w.bulletin[n].Verdict
}

// The clients of server 1 miss round 4, and demote it. From then on only two servers are faulty.
// A member makes an offer to server 1 in rounds 5 and 6, and not in round 7.
func TestAMemberCannotAbortARoundAtAServerWithoutClients(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "lone-member")
	playQuiet(t, "two liars", federation.Factored, 130, 100, func(w *testCluster) {
		empty, member := w.servers[0], w.clients[0]
		w.runUntil(w.rounds[4].Terms.Deadline.Add(-period * 8 / 10))
		var its []uint32
		for _, c := range w.clients {
			if slices.ContainsFunc(c.run.conns, func(e *connEnd) bool { return !e.closed && e.other.node == &empty.node }) {
				its = append(its, c.number)
			}
		}
		w.drops = func(_, _ int, m wire.Message) bool {
			forward, ok := m.(*wire.Forward)
			return ok && slices.Contains(its, must.Get(submission.ParseHeader(forward.Header)).Client)
		}
		w.require(w.awaitRound(4).Participants == 130-len(its), "the script has not kept %d clients out", len(its))
		w.drops = nil
		offer := func(round uint64) {
			terms := w.rounds[round].Terms
			sender, table := submission.Sender{Federation: w.fed.ID(), Key: member.key}, encoder.For(w.fed.Federation, round, terms)
			sub := must.Get(sender.Build(round, member.number, table, terms.SealingKeys, new(record.Padded)))
			member.dial(empty).Send(&wire.Offer{Header: sub.Header.Bytes()})
		}
		offer(5)
		w.awaitRound(5)
		w.drops = func(from, _ int, m wire.Message) bool { _, vouch := m.(*wire.Vouch); return vouch && from >= 6 }
		w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
			e, ok := statement.(ledger.Close)
			if ok && r.number >= 6 {
				r.submitUnchecked(ledger.Stall(e))
			}
			return ok && r.number >= 6
		}
		offer(6)
		v := w.awaitRound(7)
		w.require(v.Outcome == record.Published, "progress: round 7 is %v", v.Outcome)
	})
}

func TestARoundIsNotThinnedByPortsThatGoSilentAfterItsFirstOffer(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "late-silence")
	playQuiet(t, "four ports", federation.Factored, 120, 100, func(w *testCluster) {
		w.runUntil(w.rounds[4].Terms.Deadline.Add(-period * 68 / 100))
		for _, s := range w.servers[:4] {
			s.noOffers = true
		}
		v := w.awaitRound(4)
		w.require(v.Outcome != record.Published || v.Participants == 120, "stall: round 4 is published with %d of 120", v.Participants)
	})
}

// thinRound has three servers keep some of 28 clients out of a round, after so many stalled rounds.
// The round must abort, in one of the ways given.
func thinRound(t *testing.T, stalls int, keptOut uint32, want ...record.Outcome) {
	playQuiet(t, "two censors beside a server that is down", federation.Factored, 28, 2, func(w *testCluster) {
		last := 3 + stalls
		w.drops = func(_, _ int, m wire.Message) bool { _, vouch := m.(*wire.Vouch); return vouch }
		for n := 3; n < last; n++ {
			w.awaitRound(n)
		}
		w.runUntil(latest(w.now, w.rounds[last].Terms.Deadline))
		w.censor(2*period, func(client uint32) bool { return client <= keptOut })
		w.awaitRound(last)
		w.drops = nil
		v := w.awaitRound(last + 1)
		w.require(slices.Contains(want, v.Outcome), "stall: the round is %v, with %d of 28", v.Outcome, v.Participants)
	})
}

func TestARoundThatServersHaveThinnedALittleIsNotOpened(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "thin-by-a-quarter")
	thinRound(t, 0, 6, record.Stalled, record.TooFew)
}

func TestARoundThatServersHaveThinnedIsNotCalledTooFew(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "too-few-by-servers")
	thinRound(t, 0, 24, record.Stalled)
}

func TestTheUsualCrowdOutlastsTwentyStalledRounds(t *testing.T) {
	slowtest.Mark(t)
	thinRound(t, 20, 24, record.Stalled, record.TooFew)
}
