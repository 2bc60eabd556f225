package simulation

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// Two censors keep a source out, beside a third server that can open no packet and does not know it. The text shows
// that the post was written before round 4, so it would point to the client that they let back in last.
// After 20 rounds that no longer works, unless the source is told and sends the post all the same.
func TestASourceThatIsKeptOutForLongIsAskedBeforeItsPostGoes(t *testing.T) {
	slowtest.Mark(t)
	const text, crowd, minCrowd = "written before round 4", 8, 4
	playQuiet(t, "", federation.Factored, crowd, minCrowd, func(w *testCluster) {
		source, keptOut := w.clients[0], true
		w.servers[4].noClients, source.undecided = true, true
		w.servers[4].noUploads = true // it may be the source's entry already
		w.spoilPackets(func(to int, _ uint64, _ uint32) bool { return to == 5 })
		w.dealAgain(source)
		w.leaveOut(func(client uint32) bool { return keptOut && client == source.number })
		must.Get(0, source.run.outbox.Add(1, text, outbox.Guards{Crowd: outbox.AnyCrowd, NoWait: true}, source.time().Wall.Add(-period)))

		n := 4
		for missed := 0; missed < outbox.MaxMissed; n++ {
			w.require(n < 3*outbox.MaxMissed, "the rounds are not being published")
			if w.awaitRound(n).Outcome == record.Published {
				missed++
				w.require(w.bulletin[n].Participants < crowd, "the script has not kept the source out of round %d", n)
			}
		}
		keptOut = false
		w.awaitRound(n + 3)
		u := w.sent(source, uint64(n+3))
		w.require(w.admits(uint64(n+3), u), "the source is not back")
		posts := source.run.outbox.Posts()
		w.require(!w.published[text] && len(posts) == 1 && posts[0].Kept() == outbox.Missed, "promise 4: the old post is not kept")

		source.undecided = false
		w.awaitRound(n + 6)
		w.require(w.published[text], "promise 2: the post does not go on its owner's word")
	})
}

// Two censors try to keep a quarter of the crowd out, beside a third faulty server. They let one more client in
// every second round. The text shows that the post was written before round 4. So its sender is among
// those who are in its round, and were in none that was published since.
func TestACrowdThatGrowsSlowlyDoesNotPointToAnOldPostsSender(t *testing.T) {
	slowtest.Mark(t)
	t.Run("the third server gets no batch", func(t *testing.T) { countSuspects(t, (*testCluster).censorBesideLostBatches) })
	t.Run("it can open no packet", func(t *testing.T) {
		knownbug.Mark(t, "growing-crowd")
		countSuspects(t, func(w *testCluster) {
			w.servers[4].noClients, w.servers[4].noUploads = true, true
			w.spoilPackets(func(to int, _ uint64, _ uint32) bool { return to == 5 })
		})
	})
}

func countSuspects(t *testing.T, thirdFault func(*testCluster)) {
	const text, crowd, minCrowd = "written before round 4", 8, 4
	playQuiet(t, "", federation.Factored, crowd, minCrowd, func(w *testCluster) {
		source, keptOut := w.clients[0], uint32(crowd/4)
		thirdFault(w)
		w.dealAgain(w.clients[:keptOut]...)
		w.leaveOut(func(client uint32) bool { return client <= keptOut })
		must.Get(0, source.run.outbox.Add(1, text, outbox.Guards{Crowd: outbox.AnyCrowd, NoWait: true}, source.time().Wall.Add(-period)))

		cleared := map[uint32]bool{}
		for n := 4; ; n++ {
			w.require(n < outbox.MaxMissed, "promise 2: the post is not published")
			v := w.awaitRound(n)
			suspects := slices.DeleteFunc(slices.Concat(w.rounds[n].Buckets...), func(m submission.Ref) bool {
				_, contributor := submission.ContributorOf(m.Client)
				return contributor || cleared[m.Client]
			})
			if w.published[text] {
				w.require(len(suspects) >= minCrowd, "promise 4: round %d has %d members, but only %d can have sent the post", n, v.Participants, len(suspects))
				return
			}
			for _, m := range suspects {
				cleared[m.Client] = v.Outcome == record.Published
			}
			if n%2 == 1 && keptOut > 0 {
				keptOut--
			}
		}
	})
}
