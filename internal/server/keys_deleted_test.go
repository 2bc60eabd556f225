package server_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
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

func TestAServerDoesNotStartIfItCannotListItsSealingKeys(t *testing.T) {
	g := createCluster(t, federation.DefaultTables)
	must.Get(0, os.WriteFile(filepath.Join(g.dataDir(1), "keys"), nil, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // for a server that does start
	if server.Run(ctx, must.Get(server.Load(g.Home(1)))) == nil {
		t.Error("it started")
	}
}
