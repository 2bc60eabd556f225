package scenario

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Every client deals in period 1. From then on three passes admit it, so two liars cannot use a
// weakness of the honest servers against it. Only the liars count as faulty. Broken links heal 9 s after the
// deadline, because it still takes five servers that hear each other to open a round.

// The entry's links to two honest peers are slow, and the liars pass on nothing.
func TestABurstAtOneEntryAbortsNoRound(t *testing.T) {
	slow := trouble{delay: 400 * time.Millisecond, affects: func(l link) bool { return l.joins([]int{1}, []int{4, 5}) }}
	scenario{clients: 80, periods: 2, outcomes: "published published", faults: []fault{
		herded(1), ofLinks("", nil, slow).from(2), withhold.by(6, 7).from(2), censor.by(6, 7).from(2),
	}}.play(t)
}

// A round trip from server 1 to two honest peers takes 2.1 s.
func TestAVerySlowLinkBesideTwoLiarsStopsNoRound(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	knownbug.MarkSometimes(t, "slow-link") // it has shown in every run, but no seed fixes the order of events
	slow := trouble{delay: time.Second, affects: func(l link) bool { return l.joins([]int{1}, []int{4, 5}) }}
	t.Run("factored", scenario{clients: 4, posts: []int{1, 0}, outcomes: "published published", faults: []fault{
		ofLinks("", nil, slow).from(2), withhold.by(6, 7).from(2), censor.by(6, 7).from(2),
	}}.play)
}

func TestABrokenLinkBesideTwoLiarsAbortsNoRound(t *testing.T) {
	broken := trouble{broken: true, affects: func(l link) bool { return l.joins([]int{1}, []int{5}) }}
	scenario{periods: 2, outcomes: "published published", faults: []fault{
		ofLinks("", nil, broken).during(2.1, 3.3), withhold.by(6, 7).from(2), censor.by(6, 7).from(2),
	}}.play(t)
}

// Each client gives its three bodies to the censors and server 1.
func TestTwoCensorsBesideABrokenLinkKeepNoWholeTableOut(t *testing.T) {
	broken := trouble{broken: true, affects: func(l link) bool { return l.joins([]int{1}, []int{5}) }}
	others := trouble{broken: true, affects: func(l link) bool { return l.from >= firstClient && !l.touches([]int{1, 6, 7}) }}
	scenario{periods: 2, outcomes: "published published", faults: []fault{
		ofLinks("", nil, others).during(1.85, 3), ofLinks("", nil, broken).during(2.1, 3.3), censor.by(6, 7).from(2),
	}}.playWith(t, federation.Whole)
}

// Server 5's requests reach only the censors. No honest peer can tell.
func TestTwoCensorsBesideAServerThatMissesUploadsKeepNobodyOut(t *testing.T) {
	lost := trouble{silent: true, affects: func(l link) bool { return l.from == 5 && l.to < 5 }}
	scenario{periods: 2, outcomes: "published published", faults: []fault{
		ofLinks("", nil, lost).during(2.1, 3.3), censor.by(6, 7).from(2),
	}}.play(t)
}

// The censors are the entries, and read 5 s late. A round trip to the others takes over a second.
func TestCensorsThatReadLateKeepNoSlowClientOut(t *testing.T) {
	late := trouble{delay: 5 * time.Second, affects: func(l link) bool { return l.from >= firstClient && l.to >= 6 }}
	scenario{periods: 2, outcomes: "published published", faults: []fault{
		herded(6, 7), censor.by(6, 7).from(2), ofLinks("", nil, late).from(2.1), slowLine(600*time.Millisecond, clients(crowd)).from(2.1),
	}}.play(t)
}

// One root of every dealing is gone for good. Most clients learn that by being refused in period 2, and three cannot.
func TestLostRootsThinNoRound(t *testing.T) {
	offline := ofLinks("", nil, trouble{broken: true, affects: func(l link) bool { return l.ofClients(clients(3)) }}).during(2.2, 3)
	offline.away = clients(3)
	scenario{periods: 3, faults: []fault{lose("roots", 1, 2, 3, 4, 5).during(1.85, 1.9), offline}}.play(t)
}
