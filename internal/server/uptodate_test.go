package server_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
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

// Three servers that hear each other know that no round can come out without them. One alone does not.
func TestOnlyAServerThatHearsOthersNamesTheNewestRound(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.waitServing(allServers...)
	await := func(path string, status int) {
		t.Helper()
		g.waitUntil(fmt.Sprint(path, " has status ", status), func() bool { return g.webStatus(1, path) == status })
	}
	g.stop(4, 5, 6, 7)
	g.waitUntil("the log has stalled", func() bool { return g.status(1).State == health.LogStalled })
	await("/api/v1/rounds/latest", http.StatusOK)
	await("/api/v1/rounds/99", http.StatusNotFound)
	g.stop(3)
	await("/api/v1/rounds/latest", http.StatusServiceUnavailable)
	await("/api/v1/rounds/99", http.StatusServiceUnavailable)
	await("/api/v1/removals", http.StatusServiceUnavailable)
	await("/api/v1/rounds/0", http.StatusOK)
}
