package server_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A reader meets damage to an old round. The operator must hear of it, and the round must come back.
func TestDamagedArchiveIsReported(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.waitPublished(1, 1)
	reported := func() bool {
		status := g.status(1)
		return strings.Contains(strings.Join(operator.Assess(&status).Advice, " "), "rounds are damaged")
	}
	get := func() int {
		reply := must.Get(http.Get(g.fed.Server(1).URL + "/api/v1/rounds/0"))
		reply.Body.Close()
		return reply.StatusCode
	}
	archive := filepath.Join(g.dataDir(1), "archive")
	damage := func(name string) {
		file := must.Get(os.OpenFile(filepath.Join(archive, name), os.O_RDWR, 0))
		must.Get(file.WriteAt([]byte{must.Get(io.ReadAll(file))[100] ^ 1}, 100))
		file.Close()
	}
	awaitMended := func(name string) {
		g.waitServing(allServers...)
		for began := time.Now(); reported() || get() != http.StatusOK; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("with %s damaged, the round is not mended", name)
			}
		}
	}

	for _, name := range []string{"rounds", "index"} {
		g.stop(1) // so that no round is in memory
		g.start(1)
		g.waitServing(1)
		for _, peer := range allServers[1:] { // or they would mend it at once
			g.stop(peer)
		}
		damage(name)
		if status := get(); status != http.StatusInternalServerError || !reported() {
			t.Fatalf("with %s damaged a reader got %d, and reported is %v", name, status, reported())
		}
		for _, peer := range allServers[1:] {
			g.start(peer)
		}
		awaitMended(name)

		g.stop(1)
		damage(name)
		g.start(1)
		awaitMended(name)

		g.stop(1)
		os.RemoveAll(archive)
		g.start(1)
		g.waitPublished(0, 1)
		g.waitPublished(1, 1)
		if reported() {
			t.Fatal("a repaired archive is still reported")
		}
	}
}
