package server_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// webStatus returns the HTTP status of an address on a server's web port, or 0.
func (g *testCluster) webStatus(n int, path string) int {
	response, err := http.Get(g.fed.Server(n).URL + path)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// Server 1 has served a round that the ledger has not yet dropped. It loses its disk, and gets back
// the log and every round but that one.
func TestAServerThatLacksOnlyTheNewestRoundHasNotCaughtUp(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	newest := g.round
	g.update(func() {
		g.holdBack = func(s ledger.Signed) bool { e, ok := s.Statement.(ledger.Published); return ok && e.Round >= newest }
	})
	g.finishRound()
	g.waitServing(allServers...)
	g.stop(1)
	must.Get(0, os.RemoveAll(g.dataDir(1)))
	g.update(func() {
		g.intercept = func(_, to int, m wire.Message) wire.Message {
			_, isSignature := m.(*wire.Cosignature)
			round, isRound := m.(*wire.Round)
			if to == 1 && (isSignature || isRound && must.Get(record.ParseRound(round.Bytes)).Number == newest) {
				return nil
			}
			return m
		}
	})
	g.start(1)
	g.waitUntil("it has the other rounds", func() bool { return g.status(1).NextRound == newest })
	g.waitBlocks(1, 5)
	if state := g.status(1).State; state.TakesPart() {
		t.Errorf("it is %s, and so tells clients that round %d is still to come", state, newest)
	}
	for _, path := range []string{"/api/v1/rounds/latest", fmt.Sprint("/api/v1/rounds/", newest)} {
		if status := g.webStatus(1, path); status != http.StatusServiceUnavailable {
			t.Errorf("%s has status %d", path, status)
		}
	}
	g.update(func() { g.holdBack, g.intercept = nil, nil })
	g.waitServing(1)
	g.waitUntil("it names the newest round", func() bool { return g.webStatus(1, "/api/v1/rounds/latest") == http.StatusOK })
}

// Five servers that hear each other know that no round can come out without them. Of four, two may lie.
func TestOnlyAServerThatHearsOthersNamesTheNewestRound(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	var held atomic.Bool
	g.adjust = func(ctx context.Context, _ int, config server.Config) server.Config {
		config.WrapOrder = func(_ int, conn net.Conn) net.Conn { return heldConn{conn, ctx, &held} }
		return config
	}
	g.start(allServers...)
	g.waitServing(allServers...)
	await := func(path string, status int) {
		t.Helper()
		g.waitUntil(fmt.Sprint(path, " has status ", status), func() bool { return g.webStatus(1, path) == status })
	}
	g.stop(6, 7)
	held.Store(true)
	g.waitUntil("the log has stalled", func() bool { return g.status(1).State == health.LogStalled })
	await("/api/v1/rounds/latest", http.StatusOK)
	await("/api/v1/rounds/99", http.StatusNotFound)
	g.stop(5)
	await("/api/v1/rounds/latest", http.StatusServiceUnavailable)
	await("/api/v1/rounds/99", http.StatusServiceUnavailable)
	await("/api/v1/removals", http.StatusServiceUnavailable)
	await("/api/v1/rounds/0", http.StatusOK)
}

// The site says 503 as soon as the peers' reports lapse, which is before the log counts as stalled.
func TestAServerThatAnswers503IsNotServing(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createClusterWith(t, federation.Federation{Period: time.Minute, Tables: federation.DefaultTables, Capacity: 10, MinCrowd: 1})
	g.start(allServers...)
	g.waitServing(allServers...)
	n := 1 + slices.IndexFunc(allServers, func(n int) bool { return g.terms().SealingKeys[n-1] != nil })
	g.stop(slices.Delete(slices.Clone(allServers), n-1, n)...)
	unsure := func() bool { return g.webStatus(n, "/api/v1/rounds/latest") == http.StatusServiceUnavailable }
	g.waitUntil("it answers 503", unsure)
	if g.status(n).State == health.Serving && unsure() {
		t.Error("it says that it is serving")
	}
}

// A heldConn keeps back what it has read, as a partition does, while held is set.
type heldConn struct {
	net.Conn
	ctx  context.Context
	held *atomic.Bool
}

func (c heldConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	for c.held.Load() && wait.Sleep(c.ctx, 10*time.Millisecond) {
	}
	return n, err
}

// When a partition heals, old blocks can come before any report does. They show nothing of where the log is now.
func TestOldBlocksDoNotMakeAServerServeAfterAPartition(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	var held atomic.Bool
	g.adjust = func(ctx context.Context, n int, config server.Config) server.Config {
		if n == 1 {
			config.WrapOrder = func(_ int, conn net.Conn) net.Conn { return heldConn{conn, ctx, &held} }
		}
		return config
	}
	g.start(allServers...)
	g.waitServing(allServers...)
	dropReports := func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.LogRequest); ok && from == 1 {
				return nil
			}
			return m
		}
	}

	g.update(dropReports)
	held.Store(true)
	g.waitUntil("its log has stalled", func() bool {
		return g.webStatus(1, "/api/v1/rounds/latest") == http.StatusServiceUnavailable && g.status(1).State == health.LogStalled
	})
	time.Sleep(time.Second) // for the server to see that too
	held.Store(false)
	g.waitUntil("it has a block again", func() bool {
		s := g.status(1)
		if s.State.TakesPart() || s.CanVote() {
			t.Fatalf("it is %s at height %d, and the log is at %d", s.State, s.Height, g.status(2).Height)
		}
		return s.State == health.CatchingUp
	})
	g.update(func() { g.intercept = nil })
	g.waitServing(1)

	// A server that was paused, or that liars feed with old blocks, never sees its log stall.
	g.update(dropReports)
	g.waitUntil("it doubts the blocks", func() bool { return g.status(1).State == health.CatchingUp })
}

// A final round cannot be co-signed. A server that restarts cannot tell that from a round that it has lost,
// but its operator must be able to vote, since a vote may be the remedy.
func TestAServerThatAwaitsARoundCanVote(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	s := g.enrol()
	s.save(2, s.build("never signed", nil))
	g.update(func() {
		g.intercept = func(_, _ int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Cosignature); ok {
				return nil
			}
			return m
		}
	})
	number := g.closeRound()
	g.waitUntil("the round is final", func() bool {
		rounds := g.status(1).Rounds
		return len(rounds) > 0 && rounds[0].Number == number && rounds[0].Stage == health.Confirmed
	})
	// Five others may have co-signed it, for all that this server knows.
	if status := g.webStatus(1, "/api/v1/rounds/latest"); status != http.StatusServiceUnavailable || g.status(1).State == health.Serving {
		t.Errorf("it answers %d, and is %s", status, g.status(1).State)
	}
	g.stop(1)
	g.start(1)
	// A pause of three seconds makes its peers' reports stale, and it then rightly refuses for a moment.
	g.waitUntil("it has voted", func() bool {
		if !g.status(1).CanVote() {
			return false
		}
		_, err := operator.VoteToRemove(t.Context(), g.Home(1), g.fed.Newsrooms[0].Name, g.invited)
		if err != nil && !strings.Contains(err.Error(), "cannot vote while") {
			t.Fatal(err)
		}
		return err == nil
	})
	var status health.Status
	g.waitUntil("its log is running", func() bool {
		status = g.status(1)
		return status.State != health.LogStalled
	})
	if status.State != health.CatchingUp || status.NextRound != number {
		t.Errorf("it is %s, and round %d is next", status.State, status.NextRound)
	}
}

// Others may have gone on to the next era, and published there, while five still hear each other in this one.
func TestAServerNamesNoNewestRoundAfterItsErasLast(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.update(func() {
		g.holdBack = func(s ledger.Signed) bool { _, ok := s.Statement.(ledger.SuccessionSignature); return ok }
	})
	change := operator.ChangeRequest{MinCrowd: 2}
	for n := 3; n <= 7; n++ {
		g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
	}
	g.waitUntil("the change has carried", func() bool { c := g.status(1).Changes; return len(c) == 1 && c[0].FirstRound != 0 })
	g.waitUntil("it names the newest round", func() bool { return g.webStatus(1, "/api/v1/rounds/latest") == http.StatusOK })
	for first := g.status(1).Changes[0].FirstRound; g.round < first; {
		g.waitPublished(g.closeRound(), 1)
	}
	g.waitBlocks(1, 2)
	if status := g.webStatus(1, fmt.Sprint("/api/v1/rounds/", g.round)); status != http.StatusServiceUnavailable {
		t.Errorf("the next era's first round has status %d", status)
	}
}
