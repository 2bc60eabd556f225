package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// The way of an upload: from its client, between the servers, and into a round.

func TestAllIsWell(t *testing.T) {
	scenario{periods: 2, outcomes: "published published"}.playBoth(t)
}

// Each of the five servers that are left needs every upload.
func TestBrokenConnectionsBetweenServersLoseNoUpload(t *testing.T) {
	scenario{periods: 2, faults: []fault{
		kill(6, 7).from(1.9),
		resets(localnet.Peers, 2*time.Second).during(2.2, 2.8),
	}}.playBoth(t)
}

func TestBrokenConnectionsToClientsLoseNoUpload(t *testing.T) {
	scenario{periods: 2, faults: []fault{resets(localnet.Clients, 3*time.Second).during(2, 2.8)}}.play(t)
}

func TestEntriesThatReachFewPeersKeepNobodyOut(t *testing.T) {
	scenario{periods: 3, faults: []fault{
		cutLinks([]int{1, 2}, []int{3, 4, 5}).during(1.9, 2.9),
		slowLinks(3*time.Second, []int{1, 2}, all).from(2.9),
	}}.play(t)
}

// The round has closed, and is not out. All that the servers know of it is on their disks.
func TestSavedPostsOutliveACrashOfAllServers(t *testing.T) {
	scenario{periods: 2, outcomes: "published published", faults: []fault{kill(all...).during(3.03, 3.1)}}.playBoth(t)
}

// Two of the servers that have the uploads never come back, so the round needs the two that missed them.
func TestServersThatMissedTheUploadsFinishTheRound(t *testing.T) {
	scenario{periods: 2, outcomes: "published published", faults: []fault{
		kill(1, 2).during(2.1, 3.04),
		kill(6, 7).from(3.03),
	}}.playBoth(t)
}

func TestAnOutageDuringTheUploadsAbortsTheRound(t *testing.T) {
	scenario{periods: 2, outcomes: "published stalled", faults: []fault{kill(1, 2, 3).during(2.3, 2.99)}}.play(t)
}

func TestFourServersSaveAndPublishNothing(t *testing.T) {
	scenario{posts: []int{10, 10, 10, 0}, faults: []fault{cutPeers(1, 2, 3).during(2.9, 4.1)}}.play(t)
}

func TestLostKeysBesideACrashThinNoRound(t *testing.T) {
	scenario{periods: 2, faults: []fault{wipe(1, 2).during(1.95, 2), kill(3).during(2.5, 3.2)}}.play(t)
}

// Each client loses a turn or two to the silent ports, and two servers want to close 20 s early.
func TestLateUploadsPrecedeTheClose(t *testing.T) {
	scenario{periods: 2, faults: []fault{
		herded(1, 2), silentPorts(1, 2).from(2.1), wrongClock(20*time.Second, 1, 2).from(2.1), obstruct.by(1, 2).from(2.1),
		slowLine(400*time.Millisecond, clients(crowd)).from(2.1),
	}}.play(t)
}

func TestTwoCensorsKeepNobodyOut(t *testing.T) {
	scenario{periods: 2, faults: []fault{herded(1, 7), censor.by(1, 7).from(2), withhold.by(1, 7).from(2)}}.playBoth(t)
}

func TestTwoCensorsBesideADeadServerKeepNobodyOut(t *testing.T) {
	scenario{periods: 2, outcomes: "published published", faults: []fault{censor.by(1, 7), kill(4).from(1.9)}}.playBoth(t)
}

// Every client starts again, and so must deal.
func TestTwoCensorsBesideADeadServerKeepNoDealerOut(t *testing.T) {
	scenario{periods: 2, outcomes: "published published", faults: []fault{
		censor.by(1, 7), kill(4).from(1.9), stopped(clients(crowd)).during(1.95, 2),
	}}.play(t)
}

func TestAFallenCrowdIsNotPublished(t *testing.T) {
	scenario{clients: 40, posts: []int{10, 10, 0, 0}, outcomes: "published published too_few published", faults: []fault{
		besieged(clients(25)).during(3, 4.15), // past the close, since uploads that were held back count until then
	}}.play(t)
}

func TestOnePortThatAnswersIsEnough(t *testing.T) {
	scenario{periods: 2, outcomes: "published published", faults: []fault{silentPorts(1, 2, 3, 4, 5, 6).from(1.9)}}.playBoth(t)
}

// The liars mislead their clients about the others for two rounds, and then answer nobody.
func TestLiarsCannotHerdClients(t *testing.T) {
	scenario{periods: 3, faults: []fault{equivocate.by(3, 4), frame.by(3, 4), silentPorts(3, 4).from(3)}}.play(t)
}

// The copies start with posts that a round has just closed on, before its record is out.
// A round admits one of each pair. The other must find that out, and keep its post. No round
// may lack a member, and once the owners have closed the copies every post must come out, once.
func TestCopiedFoldersRepeatNoPost(t *testing.T) {
	t.Parallel()
	for _, end := range []float64{7.3, 9.1} {
		t.Run(fmt.Sprint(end), scenario{posts: []int{3 * crowd, 0, 0, 0, 0, 0, 0, 0, 0}, faults: []fault{copied(clients(5), 2.9).during(4.01, end)}}.play)
	}
}

// The folders come back with waiting posts that have been published since.
func TestRestoredFoldersRepeatNoPost(t *testing.T) {
	scenario{posts: []int{3 * crowd, 0, 0, 0, 0, 0}, faults: []fault{restored(clients(crowd), 2.9).during(4.2, 4.21)}}.play(t)
}

// Some clients stop before their upload, some with their receipts, and all hear what became of their posts.
func TestRestartedClientsLoseAndRepeatNoPost(t *testing.T) {
	scenario{posts: []int{crowd, 0, 0}, faults: []fault{
		stopped([]int{0, 1}).during(2.2, 2.3), stopped([]int{2, 3}).during(2.9, 3.2),
	}}.play(t)
}

func TestWrongClocksKeepNobodyOut(t *testing.T) {
	scenario{periods: 3, faults: []fault{
		wrongClock(time.Hour, 1).from(1.5), wrongClock(-time.Hour, 2).from(1.5),
		wrongClientClock(time.Hour, []int{0, 1, 2}).from(1.9), wrongClientClock(-time.Hour, []int{3, 4, 5}).from(1.9),
	}}.play(t)
}
