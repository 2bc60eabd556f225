package simulation

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Two censors keep a quarter of the crowd out, beside a third server that misses forwards and does not know it.
// They let one more client in every second round. The text shows that the post was written before round 4.
// So its sender is among those who are in its round, and were in none that was published since.
func TestACrowdThatGrowsSlowlyDoesNotPointToAnOldPostsSender(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "growing-crowd")
	const text, crowd, minCrowd = "written before round 4", 8, 4
	playQuiet(t, "", federation.Factored, crowd, minCrowd, func(w *testCluster) {
		keptOut := uint32(crowd / 4)
		w.servers[4].noClients = true
		w.drops = func(_, to int, m wire.Message) bool { _, forward := m.(*wire.Forward); return forward && to == 5 }
		w.leaveOut(func(client uint32) bool { return client <= keptOut })
		source := w.clients[0]
		must.Get(0, source.run.outbox.Add(1, text, outbox.Guards{Crowd: outbox.AnyCrowd, NoWait: true}, source.time().Wall.Add(-period)))

		seen := map[uint32]bool{}
		for n := 4; ; n++ {
			v := w.awaitRound(n)
			suspects := slices.DeleteFunc(slices.Concat(w.rounds[n].Buckets...), func(m receipt.SubmissionID) bool {
				_, contributor := receipt.ContributorOf(m.Client)
				return contributor || seen[m.Client]
			})
			if w.published[text] {
				w.require(len(suspects) >= minCrowd, "promise 4: round %d has %d members, but only %d can have sent the post", n, v.Participants, len(suspects))
				return
			}
			for _, m := range suspects {
				seen[m.Client] = len(w.bulletin[n].Posts) == 0 && v.Participants >= minCrowd
			}
			if n%2 == 1 && keptOut > 0 {
				keptOut--
			}
		}
	})
}
