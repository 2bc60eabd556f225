package server_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestAServerWhoseFilesAreMovedStopsAndSaysSo(t *testing.T) {
	slowtest.Mark(t)
	g := createCluster(t, federation.DefaultTables)
	for _, name := range []string{"archive", "archive/rounds", "archive/index", "lock"} {
		config := must.Get(server.Load(g.Home(1)))
		config.Logger = slog.New(slog.DiscardHandler)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		done := make(chan error, 1)
		go func() { done <- server.Run(ctx, config) }()
		g.waitUntil("it runs", func() bool { return g.status(1).Server == 1 })

		path, aside := filepath.Join(g.dataDir(1), name), filepath.Join(g.Home(1), "aside")
		must.Get(0, os.Rename(path, aside))
		if err := <-done; !errors.Is(err, durable.ErrGone) {
			t.Fatalf("without data/%s it ended with %v", name, err)
		}
		must.Get(0, os.Rename(aside, path))
	}
}
