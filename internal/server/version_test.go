package server_test

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/version"
)

func TestStatusHasEachPeersVersion(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.waitUntil("server 3 has heard every version", func() bool {
		s := g.status(3)
		return s.Build == version.String() && len(s.Peers) == federation.Size-1 &&
			!slices.ContainsFunc(s.Peers, func(p health.PeerStatus) bool { return p.Build != s.Build })
	})
}
