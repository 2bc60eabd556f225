package simulation

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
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
