package simulation

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// takeOver stops a client for good, so that a script can upload in its name.
func (w *testCluster) takeOver(index int) *client {
	member := w.clients[index]
	member.restart(100 * period)
	return member
}

// Two copies of a folder have the same post waiting. One sends it in round 4, and the other in round 5.
// Both upload at a liar, before round 4 has closed. The liars give each header to two honest servers, and to server 5.
func playTwoCopiesBesideLiars(t *testing.T, thirdIsDown bool, atClose func(*testCluster)) {
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		if thirdIsDown {
			w.servers[4].gone = true
			w.servers[4].crash(0)
		}
		member, post := w.takeOver(0), record.Post{Text: "sent by both copies"}
		common := submission.NameOf(w.sent(member, 3).member.Header)
		first := w.forge(&upload{client: member, post: post, counts: true, previous: common}, 4, false)
		second := w.forge(&upload{client: member, post: post, counts: true, previous: common}, 5, false)
		w.runUntil(w.rounds[4].Terms.Deadline.Add(-period / 2))
		w.giveOnlyTo(first, 1, 2, 5, 6, 7)
		w.runUntil(w.now.Add(period / 4))
		logged := w.giveOnlyTo(second, 3, 4, 5)
		for _, liar := range w.servers[5:] {
			liar.passUnseen(5, logged)
			liar.run.submitUnchecked(ledger.Close{Round: 5, Absent: 1 << 4})
		}
		w.await("round 5 has closed", func() bool { return !w.rounds[5].Closed.IsZero() })
		atClose(w)
		w.runUntil(w.now.Add(period / 10))
		w.giveOnlyTo(second, 6, 7) // the simulation's liars hold it only once it is admitted
		v := w.awaitRound(5)
		w.require(v.Outcome == record.Published, "progress: round 5 is %v", v.Outcome)
		isPost := func(p record.Post) bool { return p.Text == post.Text }
		w.require(slices.ContainsFunc(w.bulletin[4].Posts, isPost), "the script has not got the post into round 4")
		w.require(!slices.ContainsFunc(w.bulletin[5].Posts, isPost), "the post is in rounds 4 and 5")
	})
}

func TestTwoLiarsCannotRepeatACopysPost(t *testing.T) {
	slowtest.Mark(t)
	playTwoCopiesBesideLiars(t, false, func(*testCluster) {})
}

func TestTwoLiarsBesideAServerThatIsDownCannotRepeatACopysPost(t *testing.T) {
	slowtest.Mark(t)
	playTwoCopiesBesideLiars(t, true, func(*testCluster) {})
}

func TestARestartDoesNotLetTwoLiarsRepeatACopysPost(t *testing.T) {
	slowtest.Mark(t)
	playTwoCopiesBesideLiars(t, true, func(w *testCluster) {
		w.require(len(w.bulletin) > 4, "the script has not got round 4 published")
		for _, s := range w.servers { // the simulation's liars too, or their honest code would remember
			s.crash(0)
		}
	})
}

// Only server 7 lies. Server 5 is away at the end of round 4, and server 1 at the end of round 5.
// So each round has two faulty servers, and the two sets of holders share only the liar.
func TestOneLiarBesideAbsenteesInTurnCannotRepeatACopysPost(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		member, post := w.takeOver(0), record.Post{Text: "sent by both copies"}
		common := submission.NameOf(w.sent(member, 3).member.Header)
		first := w.forge(&upload{client: member, post: post, counts: true, previous: common}, 4, false)
		second := w.forge(&upload{client: member, post: post, counts: true, previous: common}, 5, false)
		w.runUntil(w.rounds[4].Terms.Deadline.Add(-period / 2))
		w.giveOnlyTo(first, 1, 2, 3, 7)
		logged := w.giveOnlyTo(second, 4, 5, 6, 7)
		for i, away := range []int{5, 1} {
			w.runUntil(w.rounds[4+i].Terms.Deadline.Add(-period / 3))
			w.servers[away-1].crash(0)
		}
		w.await("round 5 has closed", func() bool { return !w.rounds[5].Closed.IsZero() })
		w.require(w.admits(4, first) && len(w.round(5).voters[item{logged.Hash, 0}]) == 4, "the script has not got four passes for each")
		for _, s := range w.servers {
			s.crash(0)
		}
		w.require(w.awaitRound(5).Outcome == record.Published, "progress: round 5 is not published")
		isPost := func(p record.Post) bool { return p.Text == post.Text }
		w.require(slices.ContainsFunc(w.bulletin[4].Posts, isPost), "the script has not got the post into round 4")
		w.require(!slices.ContainsFunc(w.bulletin[5].Posts, isPost), "the post is in rounds 4 and 5")
	})
}

// All seven servers are up. No batch gets from server 1 to server 5, and the liars give it none. A member deals good
// packets to two honest servers, at some entries. The liars pass it, serve no root, and name every honest server.
func TestABrokenLinkDoesNotLetLiarsAbortARound(t *testing.T) {
	slowtest.Mark(t)
	for name, entries := range map[string][]int{"at a liar": {7}, "at both liars and server 1": {1, 6, 7}} {
		t.Run(name, func(t *testing.T) {
			if len(entries) > federation.Faulty {
				knownbug.Mark(t, "broken-link")
			}
			playQuiet(t, "", federation.Factored, 10, 2, func(w *testCluster) {
				w.drops = func(from, to int, m wire.Message) bool {
					_, isRoots := m.(*wire.Roots)
					_, isBatch := m.(*wire.Batch)
					return isRoots && from >= 6 || isBatch && to == 5 && (from == 1 || from >= 6)
				}
				for _, liar := range w.servers[5:] {
					liar.run.submitUnchecked(ledger.Close{Round: 4, Absent: 0b11111})
				}
				u := w.forge(&upload{client: w.takeOver(0)}, 4, false)
				w.runUntil(w.rounds[4].Terms.Deadline.Add(-period / 2))
				for _, entry := range entries {
					u.client.uploadAt(w.servers[entry-1], u, "packet", 2, 3, 4)
				}
				w.wantEveryone(9)
			})
		})
	}
}

// One copy of a folder sends a post in round 4. Another sends it in round 5, where honest servers refuse it.
// That copy goes on, and takes part in round 6. Server 7 alone lies. With a member it puts off
// round 5's close, and then offers the refused upload again.
func TestAnAdmissionToTheNextRoundDoesNotLetACopyRepeatAPost(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		all := []int{1, 2, 3, 4, 5, 6, 7}
		source, member, post := w.takeOver(0), w.takeOver(1), record.Post{Text: "sent by both copies"}
		common := submission.NameOf(w.sent(source, 3).member.Header)
		w.giveOnlyTo(w.forge(&upload{client: source, post: post, counts: true, previous: common}, 4, false), all...)
		w.require(w.awaitRound(4).Count == 1, "the script has not got the post into round 4")

		refused := w.forge(&upload{client: source, post: post, counts: true, previous: common}, 5, false)
		w.giveOnlyTo(refused, all...)
		w.giveOnlyTo(w.forgeForFour(member, 5), 1, 2, 3, 4)
		w.drops = func(from, _ int, m wire.Message) bool { v, is := m.(*wire.Vouch); return is && v.ToTheEnd && from == 7 }
		w.runUntil(w.rounds[5].Terms.Deadline.Add(period * 3 / 10))

		next := w.forge(&upload{client: source, previous: submission.NameOf(refused.member.Header)}, 6, false)
		w.giveOnlyTo(next, all...)
		w.await("the copy is in round 6", func() bool { return w.admits(6, next) })
		w.require(w.rounds[5].Closed.IsZero(), "the script has not kept round 5 open")
		w.giveOnlyTo(refused, all...)
		v := w.awaitRound(5)
		w.require(v.Outcome == record.Published && v.Count == 0, "round 5 is %v, with %d posts", v.Outcome, v.Count)
	})
}

// A single folder's upload is held up until the round after has admitted its next one.
func TestAFolderIsAdmittedToTwoRoundsInEitherOrder(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		source := w.takeOver(0)
		first := w.forge(&upload{client: source, previous: submission.NameOf(w.sent(source, 3).member.Header)}, 4, false)
		second := w.forge(&upload{client: source, previous: submission.NameOf(first.member.Header)}, 5, false)
		w.giveOnlyTo(second, 1, 2, 3, 4, 5, 6, 7)
		w.await("the folder is in round 5", func() bool { return w.admits(5, second) })
		w.giveOnlyTo(first, 1, 2, 3, 4, 5, 6, 7)
		w.wantEveryone(8)
	})
}

// forgeForFour returns an upload whose MACs are right only for servers 1 to 4. No other passes it, even with its roots.
func (w *testCluster) forgeForFour(member *client, round uint64) *upload {
	u := w.forge(&upload{client: member}, round, false)
	for i := 4; i < federation.Size; i++ {
		u.MACs[i][0]++
	}
	return u
}
