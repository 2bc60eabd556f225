package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// "Whoever makes room on a full disk may delete the folder." The log and the rounds make theirs again.
func TestARunningServerOutlivesTheDeletionOfItsKeysFolder(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	must.Get(0, os.RemoveAll(filepath.Join(g.dataDir(1), "keys")))
	for g.round < 13 { // a key lasts ten rounds
		g.finishRound()
	}
	g.waitBlocks(1, 20)
	if status := g.status(1); status.State == health.DiskFailing {
		t.Errorf("on a sound disk with room, it is %s: %s", status.State, status.Problem)
	}
}
