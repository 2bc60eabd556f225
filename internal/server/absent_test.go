package server_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// Server 5 is down, and servers 6 and 7 do not pass a client's dealing. Most
// clusters let no server be named absent. This one does, for its last round.
func TestRealServersAdmitAClientBesideAnAbsentServer(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const period = 10 * time.Second
	g := createClusterWith(t, federation.Federation{Period: period, Tables: federation.Factored, Capacity: 10, MinCrowd: 1})
	g.start(allServers...)
	source := g.enrol()
	g.waitForAllKeys()
	g.stop(5)
	for tries := 0; tries < 5 && time.Until(g.terms().Deadline) < period*2/3; tries++ {
		g.finishRound()
	}

	sub := source.build("censored", nil)
	clear(sub.MACs[5:])
	source.deliver(1, sub)
	g.waitUntil("four servers have passed it", func() bool { return len(g.passers(sub)) == 4 })
	if left := time.Until(g.terms().Deadline); left < period/4 {
		t.Skipf("this machine is too slow: only %v of the round is left", left)
	}
	g.allowStalls.Store(true)
	round := g.finishRound()
	if round.Outcome == record.Stalled {
		t.Skip("this machine is too slow: the round stalled")
	}
	wantPosts(t, round, "censored")
}
