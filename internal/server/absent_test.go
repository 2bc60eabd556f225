package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// Server 5 is down, and servers 6 and 7 do not say that they hold a client's submission. Most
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

	hasSource := func(e ledger.Holdings) bool {
		return slices.ContainsFunc(e.Submissions, func(m receipt.SubmissionID) bool { return m.Client == source.id })
	}
	g.update(func() {
		g.holdBack = func(s ledger.Signed) bool {
			e, ok := s.Statement.(ledger.Holdings)
			return ok && s.From >= 6 && hasSource(e)
		}
	})
	source.deliver(1, source.build("censored", nil))
	g.waitUntil("six servers hold it", func() bool { return len(submitted(g, hasSource)) == 6 })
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
