package simulation

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Each of these scripts has a twin that demands what the servers do today. These demand what is promised.

// Five servers are rebuilt as round 4 begins, and are all back long before round 5 does.
func TestFiveLostDisksCostOnlyTheRoundThatIsUnderWay(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "lost-roots")
	playQuiet(t, "", federation.Factored, 4, 2, func(w *testCluster) {
		for _, s := range w.servers[:5] {
			s.rebuild()
		}
		w.await("round 5 is out", func() bool { return len(w.bulletin) > 5 })
		w.require(w.bulletin[5].Outcome == record.Published, "progress: round 5 is %v", w.bulletin[5].Outcome)
	})
}

// Servers 6 and 7 commit false hashes of the texts, and server 5 is lost for good. Once server 6 is
// rebuilt, five honest servers can be reached again.
func TestARoundWithFalseHashesAndALostKeyEndsByItself(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "stuck-round")
	playScript(t, 1, func(w *testCluster) {
		w.commitFalseHashes()
		w.drops = func(_, _ int, m wire.Message) bool { return w.opensTexts(m) }
		stuck := w.awaitVerdictWithPosts()
		w.loseServer5AndRebuild6()
		w.runUntil(w.now.Add(3 * period))
		w.require(len(w.bulletin) > int(stuck), "progress: round %d waits for its operators", stuck)
	})
}

// Sheets of the real size fail to peel only by a rare chance, so these are made too small.
func TestARoundThatCannotBeReadInFullIsNotPublished(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "unrecovered-post")
	playWidening(t, "", 60, func(w *testCluster, k *factoredTables) {
		k.Shape.Room, k.WidenAbove = 30, 0
		w.begin()
		v := w.awaitRound(widened)
		w.require(v.Outcome != record.Published || v.Count == len(w.clients), "promise 2: the round is published with %d of %d posts", v.Count, len(w.clients))
	})
}
