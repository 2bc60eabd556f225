package server_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Nobody lies. Three servers cannot save uploads for most of a round, while their log runs on. After
// the deadline their operators make room, and restart them one at a time. Only four servers could
// take part, so the round must abort, or else have every client that uploaded in time.
func TestThreeFailingDisksDoNotThinAPublishedRound(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const period = 20 * time.Second
	g := createClusterWith(t, federation.Federation{Period: period, Tables: federation.Factored, Capacity: 10, MinCrowd: 1})
	g.allowStalls.Store(true)
	g.update(func() { g.closable = math.MaxUint64 })
	g.start(allServers...)
	early, later := g.enrol(), []*manualClient{g.enrol(), g.enrol(), g.enrol(), g.enrol()}
	g.waitForAllKeys()
	g.finishRound() // so that the next round has only just begun
	g.update(func() { g.closable = math.MaxUint64 })
	deadline := g.terms().Deadline

	early.save(1, early.build("sent early", nil))
	failing := []int{5, 6, 7}
	for _, n := range failing {
		rounds := filepath.Join(g.dataDir(n), "rounds")
		os.Rename(rounds, rounds+".aside")
		if err := os.Symlink(filepath.Join(t.TempDir(), "no", "such"), rounds); err != nil {
			t.Skip(err)
		}
	}
	for _, s := range later {
		sub := s.build("", nil)
		for entry := 1; entry <= 3; entry++ { // all the uploads that a client may make
			if _, reply := s.upload(entry, sub); reply != wire.Send {
				t.Fatalf("server %d answered %d", entry, reply)
			}
		}
	}
	for _, n := range failing {
		g.waitUntil("the server says so", func() bool { return strings.Contains(g.logs[n].String(), "cannot write to disk") })
	}
	if left := time.Until(deadline); left < period/2 {
		t.Skipf("this machine is too slow: only %v of the round is left", left)
	}

	time.Sleep(time.Until(deadline) + time.Second)
	for _, n := range failing {
		g.stop(n)
		rounds := filepath.Join(g.dataDir(n), "rounds")
		os.Remove(rounds)
		os.Rename(rounds+".aside", rounds)
		g.start(n)
	}
	if r := g.waitPublished(g.round); r.Outcome == record.Published && r.Participants < 1+len(later) {
		t.Errorf("round %d was published with %d of %d clients, and the posts %v", r.Number, r.Participants, 1+len(later), r.Posts)
	}
}
