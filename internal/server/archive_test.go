package server_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A start reads only the newest round, so it is a reader who meets damage to
// an older one. The operator must hear of it, and the advice must work.
func TestDamagedArchiveIsReported(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.waitPublished(1, 1)
	reported := func() bool {
		status := g.status(1)
		return strings.Contains(strings.Join(operator.Assess(&status).Advice, " "), "delete data/archive")
	}
	archive := filepath.Join(g.dataDir(1), "archive")

	for _, name := range []string{"rounds", "index"} {
		g.stop(1)
		b := must.Get(os.ReadFile(filepath.Join(archive, name)))
		b[100] ^= 1
		os.WriteFile(filepath.Join(archive, name), b, 0o600)
		g.start(1)
		g.waitServing(1)
		reply := must.Get(http.Get(g.fed.Server(1).URL + "/api/v1/rounds/0"))
		reply.Body.Close()
		if reply.StatusCode != http.StatusInternalServerError || !reported() {
			t.Fatalf("with %s damaged a reader got %s, and reported is %v", name, reply.Status, reported())
		}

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
