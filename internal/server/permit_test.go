package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Each operator has run init, and then unpacked the backup of a home over it.
func TestABackupOverANewHomeBeginsNoBulletin(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	for _, n := range allServers {
		made := t.TempDir()
		must.Get(0, operator.Init(made, operator.Site{Name: "New", Host: "127.0.0.1", Port: 7000}))
		must.Get(0, os.RemoveAll(g.dataDir(n)))
		must.Get(0, os.CopyFS(g.dataDir(n), os.DirFS(filepath.Join(made, homedir.DataDir))))
	}
	g.start(allServers...)
	for _, n := range allServers {
		g.waitUntil("a server waits", func() bool {
			s := g.status(n)
			if s.Height > 0 {
				t.Fatal("the servers have begun a log")
			}
			return s.Waiting != nil && s.Waiting.Cause == health.WaitsForSound
		})
	}
}
