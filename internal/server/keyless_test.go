package server_test

import (
	"os"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// No round closes here, so the open rounds go on naming the sealing key that server 6 has lost.
// Operators take "serving" as leave to rebuild the next server.
func TestARebuiltServerIsNotServingWhileItCanOpenNoSubmission(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	g.start(allServers...)
	g.waitForAllKeys()
	g.stop(6)
	os.RemoveAll(g.dataDir(6))
	g.start(6)
	g.waitUntil("it takes part", func() bool { return g.status(6).State.TakesPart() })
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if g.status(6).State == health.Serving {
			t.Fatal("it says that it is serving, and has the key of no open round")
		}
	}
	for range 3 {
		g.finishRound()
	}
	g.waitUntil("it is serving", func() bool { return g.status(6).State == health.Serving })
}
