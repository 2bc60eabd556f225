package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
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

// leaveOut has servers 6 and 7 pass nothing of some clients.
func (w *testCluster) leaveOut(out func(client uint32) bool) {
	w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
		e, ok := statement.(ledger.Answers)
		if ok && r.number >= 6 {
			r.passAllBut(e, out)
		}
		return ok && r.number >= 6
	}
}

// dealAgain restarts some clients, so that their next claims come with dealings, and need five passes.
func (w *testCluster) dealAgain(clients ...*client) {
	for _, c := range clients {
		c.restart(0)
	}
	w.runUntil(w.now)
}

// playBareAndDealing plays a script twice: with clients that have dealt, and with clients that deal in round 4.
func playBareAndDealing(t *testing.T, name string, kind federation.Tables, crowd, minCrowd int, script func(*testCluster)) {
	for _, deals := range []bool{false, true} {
		playQuiet(t, fmt.Sprint(name, ", dealing ", deals), kind, crowd, minCrowd, func(w *testCluster) {
			if deals {
				w.dealAgain(w.clients...)
			}
			script(w)
			w.require((w.sent(w.clients[0], 4).Dealing != nil) == deals, "the script has not chosen whether client 1 deals")
		})
	}
}

// awaitRound waits for a round's record.
func (w *testCluster) awaitRound(n int) record.Verdict {
	w.await("a round is out", func() bool { return len(w.bulletin) > n })
	return w.bulletin[n].Verdict
}

// The clients of server 1 miss round 4, and demote it. From then on only two servers are faulty.
// A member sends server 1 an upload that it does not take, in rounds 5 and 6, and not in round 7.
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
		w.unheard = func(c *client, _ int) bool { return slices.Contains(its, c.number) }
		w.require(w.awaitRound(4).Participants == 130-len(its), "the script has not kept %d clients out", len(its))
		w.unheard = nil
		offer := func(round uint64) {
			member.dial(empty).Send(&wire.Upload{Round: round, Claim: make([]byte, w.format(round).Claim)})
		}
		offer(5)
		w.awaitRound(5)
		w.stallOrNothing()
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
			s.noUploads = true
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
		playBareAndDealing(t, fmt.Sprint(keptOut), kind, 28, 2, func(w *testCluster) {
			w.censor(func(client uint32) bool { return client <= keptOut })
			w.wantEveryone(28)
		})
	}
}

// The third server gets no uploads and does not notice. It vouches, and then fails.
func TestCensorsGainNothingByAServerThatFailsAfterItHasVouched(t *testing.T) {
	slowtest.Mark(t)
	playBareAndDealing(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.servers[4].noClients = true
		w.drops = func(_, to int, m wire.Message) bool { return to == 5 && w.hasClientSeeds(m) }
		w.leaveOut(func(client uint32) bool { return client <= 2 })
		w.runUntil(w.rounds[4].Terms.Deadline.Add(-period / 10))
		w.servers[4].gone = true
		w.servers[4].crash(0)
		w.wantEveryone(8)
	})
}

// censorBesideLostBatches has servers 6 and 7 censor, while server 5 gets no batch. No sender can tell.
func (w *testCluster) censorBesideLostBatches() {
	w.servers[4].noClients = true
	w.drops = func(_, to int, m wire.Message) bool { _, isBatch := m.(*wire.Batch); return isBatch && to == 5 }
	w.leaveOut(func(client uint32) bool { return client <= 2 })
}

func TestCensorsGainNothingByAServerThatMissesBatches(t *testing.T) {
	slowtest.Mark(t)
	playBareAndDealing(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.censorBesideLostBatches()
		w.wantEveryone(8)
	})
}

// The censors leave two servers' votes out of their blocks. Server 5 is the fifth to vote.
func TestAServerThatMissesBatchesDoesNotCloseTheRoundForCensors(t *testing.T) {
	slowtest.Mark(t)
	playBareAndDealing(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.censorBesideLostBatches()
		w.keptFromBlocks = func(s ledger.Signed) bool {
			_, vote := s.Statement.(ledger.Close)
			return vote && (s.From == 3 || s.From == 4) && w.now.Before(w.rounds[4].Terms.Deadline.Add(period))
		}
		w.wantEveryone(8)
	})
}

// The censors keep their second Vouch from servers 3 and 4, which so name server 5 half a period later than 1 and 2 do.
// Server 4's clock is behind too.
func TestCensorsGainNothingByDelayingTwoNames(t *testing.T) {
	slowtest.Mark(t)
	playBareAndDealing(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.censorBesideLostBatches()
		w.servers[3].skew = -period / 10
		lost := w.drops
		w.drops = func(from, to int, m wire.Message) bool {
			vouch, isVouch := m.(*wire.Vouch)
			return lost(from, to, m) || isVouch && vouch.ToTheEnd && from == 7 && (to == 3 || to == 4)
		}
		w.wantEveryone(8)
	})
}

// Server 6 keeps its second Vouch from servers 1 and 2, which name it. A member's submission has four holders.
// Neither liar names anyone, or votes.
func TestLiarsCannotHoldARoundOpenByWithholdingNames(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		w.drops = func(from, to int, m wire.Message) bool {
			v, is := m.(*wire.Vouch)
			return is && v.ToTheEnd && from == 6 && to <= 2
		}
		w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
			_, vote := statement.(ledger.Close)
			return vote && r.number >= 6
		}
		u, deadline := w.forgeForFour(w.takeOver(0), 4), w.rounds[4].Terms.Deadline
		w.runUntil(deadline.Add(-period / 2))
		w.giveOnlyTo(u, 1, 2, 3, 4)
		w.wantEveryone(7)
		late := w.rounds[4].Closed.Sub(deadline)
		w.require(late > period/2, "the script has not made servers 1 and 2 wait")
		w.require(late < period, "progress: the round closes %v after its deadline", late)
		w.wantRounds("published 7", "published 7", "published 7")
	})
}

// Two clients' uploads reach only server 1, whose batches do not reach server 5. One entry may be a liar, so server 5 vouches.
func TestCensorsGainNothingByLossesThatNobodyNotices(t *testing.T) {
	slowtest.Mark(t)
	for _, deals := range []bool{false, true} {
		t.Run(fmt.Sprint("dealing ", deals), func(t *testing.T) {
			playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
				if deals {
					w.dealAgain(w.clients[:2]...)
				}
				w.unheard = func(c *client, server int) bool { return c.number <= 2 && server != 1 }
				w.drops = func(from, to int, m wire.Message) bool { _, is := m.(*wire.Batch); return is && from == 1 && to == 5 }
				w.leaveOut(func(client uint32) bool { return client <= 2 })
				w.wantEveryone(8)
			})
		})
	}
}

// Server 5 gets no batch or fragment from the only entry of two clients. Roots come from only some of its peers.
func TestCensorsGainNothingByAServerThatIsCutOffFromAnEntry(t *testing.T) {
	slowtest.Mark(t)
	for name, c := range map[string]struct {
		kind    federation.Tables
		reaches []int
	}{
		"three holders": {federation.Factored, []int{2, 3, 4}},
		"two holders":   {federation.Factored, []int{3, 4}},
		"whole tables":  {federation.Whole, []int{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			if len(c.reaches) <= federation.Faulty {
				knownbug.Mark(t, "unnoticed-loss")
			}
			playQuiet(t, "", c.kind, 8, 2, func(w *testCluster) {
				w.dealAgain(w.clients[:2]...)
				w.unheard = func(sender *client, server int) bool {
					return sender.number <= 2 && server != 1
				}
				w.drops = func(from, to int, m wire.Message) bool {
					switch m.(type) {
					case *wire.Batch, *wire.Fragment:
						return to == 5 && from == 1
					case *wire.Roots:
						return to == 5 && !slices.Contains(c.reaches, from) && w.rounds[4].Closed.IsZero()
					}
					return false
				}
				w.leaveOut(func(client uint32) bool { return client <= 2 })
				w.wantEveryone(8)
			})
		})
	}
}

// The log needs the censors' votes, so they can leave any statement out of its blocks.
func TestCensorsWhoChooseTheBlocksKeepNobodyOut(t *testing.T) {
	slowtest.Mark(t)
	isTarget := func(i batch.Item) bool { return i.Client == 1 }
	for name, refuses := range map[string]func(w *testCluster, from int, e ledger.Statement) bool{
		"one server's passes": func(w *testCluster, from int, e ledger.Statement) bool {
			answers, _ := e.(ledger.Answers)
			return from == 4 && slices.ContainsFunc(passedIn(answers), func(i item) bool { return isTarget(w.rosters[i.batch].Items[i.place]) })
		},
		"every roster": func(_ *testCluster, _ int, e ledger.Statement) bool {
			roster, _ := e.(ledger.Roster)
			return slices.ContainsFunc(roster.Items, isTarget)
		},
		"who is absent": func(_ *testCluster, from int, e ledger.Statement) bool {
			vote, _ := e.(ledger.Close)
			return vote.Absent != 0 && from > 2
		},
	} {
		playBareAndDealing(t, name, federation.Factored, 8, 2, func(w *testCluster) {
			w.censor(func(client uint32) bool { return client == 1 })
			until := w.rounds[4].Terms.Deadline.Add(period)
			w.keptFromBlocks = func(s ledger.Signed) bool { return w.now.Before(until) && refuses(w, s.From, s.Statement) }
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
		var late time.Duration
		playQuiet(t, name, federation.Factored, 10, 2, func(w *testCluster) {
			w.drops = func(from, _ int, m wire.Message) bool {
				vouch, isVouch := m.(*wire.Vouch)
				_, isSeeds := m.(*wire.Roots)
				return isVouch && silent(from, vouch) || isSeeds && from >= 6
			}
			terms := w.rounds[4].Terms
			w.servers[4].skew = -period / 5
			for _, liar := range w.servers[5:] {
				liar.run.submitUnchecked(ledger.Close{Round: 4, Absent: 0b11111})
			}
			for i, member := range w.clients[:4] { // its packets are good for 1 to 4 honest servers
				member.restart(2 * period)
				member.hostile = true
				u := w.forge(&upload{client: member}, 4, false)
				spoilt := []int{1, 2, 3, 4}[i:]
				w.at(terms.Deadline.Add(-time.Second), func() { member.uploadAt(oneOf(w, w.servers[:]...), u, "packet", spoilt...) })
			}
			w.wantEveryone(6)
			late = w.now.Sub(terms.Deadline)
			w.require(late < period, "progress: the round is out %v after its deadline", late)
		})
		t.Run(name+", in time", func(t *testing.T) {
			if late < period*2/3 {
				return
			}
			if name == "one is silent" {
				knownbug.MarkShown(t, "slow-close")
			}
			t.Errorf("the round is out %v after its deadline", late)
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
