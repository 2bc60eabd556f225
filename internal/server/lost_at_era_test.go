package server_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Two servers are away. Server 5 has entered a new era, and loses its data before its log has run. Its home is whole.
func TestADiskThatIsLostAsAnEraBeginsNeedsNoWord(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g, five := createCluster(t, federation.DefaultTables), allServers[:5]
	var entered atomic.Bool
	g.adjust = func(ctx context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { // which is called once in each era, before its log runs
			if n == 5 && !homedir.Missing(filepath.Join(g.dataDir(5), homedir.EraFile)) && !entered.Swap(true) {
				<-ctx.Done()
			}
			return submit // rounds run by the clock
		}
		return config
	}
	g.start(five...)
	for _, n := range five {
		g.waitUntil("a vote is cast", func() bool {
			_, err := operator.VoteForChange(t.Context(), g.Home(n), operator.ChangeRequest{MinCrowd: 2})
			return err == nil
		})
	}
	g.noOperators.Store(true)
	g.waitUntil("server 5 has entered the new era", entered.Load)
	g.stop(5)
	must.Get(0, os.RemoveAll(g.dataDir(5)))
	g.start(5)
	g.waitUntil("the new log has a block", func() bool {
		s := g.status(5)
		if s.Waiting != nil && s.Waiting.Cause == health.WaitsForVotes {
			t.Fatal("server 5 waits for its operator's word")
		}
		return s.Era == 1 && s.Height > 0
	})
}

// Server 5 votes in a new era. Its data and its federation's file then come back from the era before. Its home is otherwise whole.
func TestOldDataAndAnOldFederationFileLeaveTheMarkAlone(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	var restored, reentered atomic.Bool
	markFile, fedFile := filepath.Join(g.Home(5), homedir.ProgressFile), filepath.Join(g.Home(5), homedir.FederationFile)
	var mark []byte
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) {
			if n == 5 && restored.Load() && !homedir.Missing(filepath.Join(g.dataDir(5), homedir.EraFile)) {
				if !reentered.Swap(true) && !bytes.Equal(must.Get(os.ReadFile(markFile)), mark) {
					t.Error("it enters the era again without the mark of what it has signed there")
				}
			}
			return submit
		}
		return config
	}
	g.start(allServers...)
	g.waitPublished(0, 5)
	g.stop(5)
	backup, oldFile := filepath.Join(t.TempDir(), "data"), must.Get(os.ReadFile(fedFile))
	copyFolder(t, g.dataDir(5), backup)
	g.start(5)
	for _, n := range allServers[:5] {
		g.waitUntil("a vote is cast", func() bool {
			_, err := operator.VoteForChange(t.Context(), g.Home(n), operator.ChangeRequest{MinCrowd: 2})
			return err == nil
		})
	}
	takesPart := func() bool { s := g.status(5); return s.Era == 1 && s.State.TakesPart() }
	g.waitUntil("server 5 takes part in the new era", takesPart)
	g.stop(5)
	mark = must.Get(os.ReadFile(markFile))
	copyFolder(t, backup, g.dataDir(5))
	must.Get(0, os.WriteFile(fedFile, oldFile, 0o600))
	restored.Store(true)
	g.start(5)
	g.waitUntil("server 5 takes part again", takesPart)
	if !reentered.Load() {
		t.Error("the test has missed the change of era")
	}
}
