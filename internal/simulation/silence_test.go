package simulation

import (
	"fmt"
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

// censor has servers 6 and 7 try to keep some clients out, while server 5 is down.
func (w *testCluster) censor(out func(client uint32) bool) {
	w.servers[4].gone = true
	w.servers[4].crash(0)
	w.leaveOut(out)
}

// leaveOut has servers 6 and 7 leave some clients out of their holdings.
func (w *testCluster) leaveOut(out func(client uint32) bool) {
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
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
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
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	playQuiet(t, "four ports", federation.Factored, 120, 100, func(w *testCluster) {
		w.runUntil(w.rounds[4].Terms.Deadline.Add(-period * 68 / 100))
		for _, s := range w.servers[:4] {
			s.noOffers = true
		}
		v := w.awaitRound(4)
		w.require(v.Outcome != record.Published || v.Participants == 120, "stall: round 4 is published with %d of 120", v.Participants)
	})
}

// stallRounds has so many rounds stall, from round 4 on. It calls then at the deadline of the last,
// or else of round 3, and returns the verdict on the round after.
func (w *testCluster) stallRounds(stalls int, then func()) record.Verdict {
	last := 3 + stalls
	w.drops = func(_, _ int, m wire.Message) bool { _, vouch := m.(*wire.Vouch); return vouch }
	for n := 3; n < last; n++ {
		w.awaitRound(n)
	}
	w.runUntil(latest(w.now, w.rounds[last].Terms.Deadline))
	then()
	w.awaitRound(last)
	w.drops = nil
	return w.awaitRound(last + 1)
}

// wantEveryone waits for round 4, which must be published with all the honest clients.
func (w *testCluster) wantEveryone(honest int) {
	v := w.awaitRound(4)
	w.require(v.Outcome == record.Published && v.Participants >= honest, "stall: the round is %v, with %d of %d", v.Outcome, v.Participants, honest)
}

func TestTwoCensorsBesideAServerThatIsDownKeepNobodyOut(t *testing.T) {
	slowtest.Mark(t)
	for keptOut, kind := range map[uint32]federation.Tables{6: federation.Whole, 24: federation.Factored} {
		playQuiet(t, fmt.Sprint(keptOut), kind, 28, 2, func(w *testCluster) {
			w.censor(func(client uint32) bool { return client <= keptOut })
			w.wantEveryone(28)
		})
	}
}

// The third server gets no uploads and does not notice. It vouches, and then fails.
func TestCensorsGainNothingByAServerThatFailsAfterItHasVouched(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.servers[4].noClients = true
		w.drops = func(_, to int, m wire.Message) bool { return to == 5 && hasClientSeeds(m) }
		w.leaveOut(func(client uint32) bool { return client <= 2 })
		w.runUntil(w.rounds[4].Terms.Deadline.Add(-period / 10))
		w.servers[4].gone = true
		w.servers[4].crash(0)
		w.wantEveryone(8)
	})
}

// censorBesideLostForwards has servers 6 and 7 censor, while server 5 gets no forward. Only the senders know that.
func (w *testCluster) censorBesideLostForwards() {
	w.servers[4].noClients = true
	w.drops = func(_, to int, m wire.Message) bool { _, forward := m.(*wire.Forward); return forward && to == 5 }
	w.lostTo = map[int][]int{1: {5}, 2: {5}, 3: {5}, 4: {5}}
	w.leaveOut(func(client uint32) bool { return client <= 2 })
}

func TestCensorsGainNothingByAServerThatMissesForwards(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.censorBesideLostForwards()
		w.wantEveryone(8)
	})
}

// The censors leave two servers' Absents out of their blocks. Server 5 is the fifth to vote.
func TestAServerThatMissesForwardsDoesNotCloseTheRoundForCensors(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.censorBesideLostForwards()
		w.keptFromBlocks = func(s ledger.Signed) bool {
			_, absent := s.Statement.(ledger.Absent)
			return absent && s.From > 2 && w.now.Before(w.rounds[4].Terms.Deadline.Add(4*time.Second))
		}
		w.wantEveryone(8)
	})
}

// The censors keep their second Vouch from servers 3 and 4, which so name server 5 half a period later than 1 and 2 do.
// Server 4's clock is behind too.
func TestCensorsGainNothingByDelayingTwoNames(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.censorBesideLostForwards()
		w.servers[3].skew = -period / 10
		lost := w.drops
		w.drops = func(from, to int, m wire.Message) bool {
			vouch, isVouch := m.(*wire.Vouch)
			return lost(from, to, m) || isVouch && vouch.ToTheEnd && from == 7 && (to == 3 || to == 4)
		}
		w.wantEveryone(8)
	})
}

// Server 6 takes no forward from servers 1 and 2, which name it. A member's submission has four holders.
// Neither liar names anyone, or votes.
func TestLiarsCannotHoldARoundOpenByWithholdingNames(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.lostTo = map[int][]int{1: {6}, 2: {6}}
		w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
			_, vote := statement.(ledger.Close)
			return vote && r.number >= 6
		}
		u, deadline := w.forgeSound(&upload{client: w.takeOver(0)}, 4), w.rounds[4].Terms.Deadline
		w.runUntil(deadline.Add(-period / 2))
		w.forwardOnlyTo(u, 1, 2, 3, 4)
		w.wantEveryone(7)
		late := w.rounds[4].Closed.Sub(deadline)
		w.require(late > period/2, "the script has not made servers 1 and 2 wait")
		w.require(late < period, "progress: the round closes %v after its deadline", late)
		w.wantRounds("published 7", "published 7", "published 7")
	})
}

// No forward reaches server 5, and no server can tell.
func TestCensorsGainNothingByLossesThatNobodyNotices(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "unnoticed-loss")
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.censorBesideLostForwards()
		w.lostTo = nil
		w.wantEveryone(8)
	})
}

// The log needs the censors' votes, so they can leave any statement out of its blocks.
func TestCensorsWhoChooseTheBlocksKeepNobodyOut(t *testing.T) {
	slowtest.Mark(t)
	isTarget := func(m receipt.SubmissionID) bool { return m.Client == 1 }
	for name, refuses := range map[string]func(from int, e ledger.Statement) bool{
		"one server's holdings": func(from int, e ledger.Statement) bool {
			h, ok := e.(ledger.Holdings)
			return ok && from == 4 && slices.ContainsFunc(h.Submissions, isTarget)
		},
		"who is absent": func(from int, e ledger.Statement) bool { _, ok := e.(ledger.Absent); return ok && from > 2 },
	} {
		playQuiet(t, name, federation.Factored, 8, 2, func(w *testCluster) {
			w.censor(func(client uint32) bool { return client == 1 })
			until := w.rounds[4].Terms.Deadline.Add(period)
			w.keptFromBlocks = func(s ledger.Signed) bool { return w.now.Before(until) && refuses(s.From, s.Statement) }
			w.wantEveryone(8)
		})
	}
}

// Members deal good packets to only some servers. Two liars say that they hold those, serve no seed,
// and name honest servers as absent. One honest server is slow to vouch.
func TestLiarsAndMembersCannotAbortARoundByWhoIsAbsent(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	for name, silent := range map[string]func(from int, m *wire.Vouch) bool{
		"both vouch":    func(int, *wire.Vouch) bool { return false },
		"one is silent": func(from int, m *wire.Vouch) bool { return from == 7 && m.ToTheEnd },
		"both are":      func(from int, _ *wire.Vouch) bool { return from >= 6 },
	} {
		playQuiet(t, name, federation.Factored, 10, 2, func(w *testCluster) {
			w.drops = func(from, _ int, m wire.Message) bool {
				vouch, isVouch := m.(*wire.Vouch)
				_, isSeeds := m.(*wire.Held)
				return isVouch && silent(from, vouch) || isSeeds && from >= 6
			}
			terms := w.rounds[4].Terms
			w.servers[4].skew = -period / 5
			for _, liar := range w.servers[5:] {
				liar.run.submitUnchecked(ledger.Absent{Round: 4, Servers: 0b11111})
			}
			for i, member := range w.clients[:4] { // its packets are good for 1 to 4 honest servers
				member.restart(2 * period)
				member.hostile = true
				u := &upload{client: member}
				draft := w.kind.forge(u, 4, terms, false)
				u.Submission, u.roots, u.seeds = draft.Seal(terms.SealingKeys), draft.Roots, draft.Seeds
				w.recordUpload(u)
				spoilt := []int{1, 2, 3, 4}[i:]
				w.at(terms.Deadline.Add(-time.Second), func() { member.upload(u, spoilt, federation.Size) })
			}
			w.wantEveryone(6)
			w.require(w.now.Sub(terms.Deadline) < period*2/3, "progress: the round is out %v after its deadline", w.now.Sub(terms.Deadline))
		})
	}
}

func TestTheUsualCrowdOutlastsTwentyStalledRounds(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	playQuiet(t, "the network keeps 24 out", federation.Factored, 28, 2, func(w *testCluster) {
		v := w.stallRounds(20, func() {
			for _, c := range w.clients[:24] {
				c.restart(2 * period)
			}
		})
		w.require(v.Outcome == record.TooFew && v.Participants == 4, "stall: the round is %v, with %d of 28", v.Outcome, v.Participants)
	})
}

// The servers' clocks were slow, and are put right together while clients upload.
func TestARoundThatAStepOfTheClocksCutsShortIsNotOpened(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	for _, left := range []time.Duration{54, 63} {
		playQuiet(t, fmt.Sprint(int(left), "% left"), federation.Factored, 28, 2, func(w *testCluster) {
			w.runUntil(w.rounds[4].Terms.Deadline.Add(-period * left / 100))
			for _, s := range w.servers {
				s.skew = 2 * period
			}
			w.await("the rounds are out", func() bool { return len(w.bulletin) > 5 })
			for _, r := range w.bulletin[4:6] {
				w.require(r.Outcome == record.Stalled || r.Participants == 28, "stall: round %d is %v with %d", r.Number, r.Outcome, r.Participants)
			}
		})
	}
}
