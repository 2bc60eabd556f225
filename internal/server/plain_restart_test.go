package server_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// No machine has rebooted, and no disk has changed. Two servers stay silent.
func TestFiveServersGoOnAfterAPlainRestart(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "wait-after-restart")
	g := startCluster(t, federation.DefaultTables)
	g.noOperators.Store(true)
	g.stop(allServers...)
	g.start(allServers[:5]...)
	g.waitUntil("server 1 takes part", func() bool {
		s := g.status(1)
		if s.Waiting != nil {
			t.Fatal("it waits for its operator's word")
		}
		return s.State.TakesPart()
	})
}
