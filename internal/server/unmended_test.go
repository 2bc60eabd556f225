package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// "If a server that starts finds anything worse, it mends that by itself." Each case harms one
// small file of server 1, whose six peers are sound.
func TestAServerStartsWithOneDamagedFile(t *testing.T) {
	slowtest.Mark(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc/self/mem")
	}
	g := startCluster(t, federation.DefaultTables)
	s := g.enrol()
	s.save(1, s.build("an unlawful text", nil))
	withheld := g.finishRound().Number
	g.waitPublished(g.finishRound().Number, 1)
	must.Get(operator.Withhold(t.Context(), g.Home(1), archive.Place{Round: withheld, Post: 1}, "a court order"))
	g.stop(1)
	sound := t.TempDir()
	must.Get(0, os.CopyFS(sound, os.DirFS(g.dataDir(1))))

	flip := func(pattern string) func() { return func() { g.rewrite(1, pattern, flipLast) } }
	// A disk reports a bad sector with EIO. So does a read at the start of /proc/self/mem.
	badSector := func(pattern string) func() {
		return func() {
			path := must.Get(filepath.Glob(filepath.Join(g.dataDir(1), pattern)))[0]
			must.Get(0, os.Remove(path))
			must.Get(0, os.Symlink("/proc/self/mem", path))
		}
	}
	for _, c := range []struct {
		name string
		harm func()
	}{
		{"no damage", func() {}},
		{"a bit of an old round with a withheld post", flip(fmt.Sprint("archive/apart/", withheld))},
		{"a bit of the owner file", flip("owner")},
		{"a bad sector in a sealing key", badSector("keys/*")},
		{"a bad sector in the record of its votes", badSector("log/engine/wal")},
	} {
		must.Get(0, os.RemoveAll(g.dataDir(1)))
		must.Get(0, os.CopyFS(g.dataDir(1), os.DirFS(sound)))
		c.harm()
		config := must.Get(server.Load(g.Home(1)))
		config.Logger = slog.New(slog.DiscardHandler)
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error, 1)
		go func() { done <- server.Run(ctx, config) }()
		var status health.Status
		for began := time.Now(); len(done) == 0 && time.Since(began) < 30*time.Second && !status.State.TakesPart(); {
			time.Sleep(100 * time.Millisecond)
			status = g.status(1)
		}
		cancel()
		if err := <-done; err != nil {
			t.Errorf("%s: it does not start: %v", c.name, err)
		} else if !status.State.TakesPart() {
			t.Errorf("%s: after 30 s it is %s: %s", c.name, status.State, status.Problem)
		}
	}
}
