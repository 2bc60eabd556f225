package server_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// As the era changes, each of four servers has another trouble with its folder.
func TestAChangeOfEraOutlastsALockedOrFullFolder(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		return config
	}
	g.start(allServers...)
	g.waitPublished(2, allServers...)

	// A command takes server 1's folder as soon as it is free, as `withhold` does.
	lock, released := flock.New(filepath.Join(g.dataDir(1), "lock")), make(chan struct{})
	go func() {
		lock.Lock()
		time.Sleep(time.Second)
		lock.Unlock()
		close(released)
	}()
	defer func() { g.stop(1); <-released }()
	// Server 2's disk is full for one write. Servers 3 and 7 each cannot write one file until further notice.
	must.Get(0, os.Symlink("/dev/full", filepath.Join(g.dataDir(2), homedir.EraFile+".new")))
	file := filepath.Join(g.Home(3), homedir.FederationFile)
	obstacles := []string{file + ".new", filepath.Join(g.dataDir(7), "bequest-1.new")}
	for _, path := range obstacles {
		must.Get(0, os.MkdirAll(filepath.Join(path, "x"), 0o700))
	}

	change := operator.ChangeRequest{Period: g.fed.Period + time.Second}
	for n := 1; n <= 5; n++ {
		g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
	}
	inNewEra := func(n int) {
		g.waitUntil("it is serving in the new era", func() bool { s := g.status(n); return s.Era == 1 && s.State == health.Serving })
	}
	for n := 1; n <= 6; n++ {
		inNewEra(n)
	}
	g.waitUntil("server 7 says what it waits for", func() bool { return bytes.Contains(g.getPrivate(7, "/status"), []byte("cannot write")) })
	g.waitUntil("server 3 can vote", func() bool {
		_, err := operator.VoteOnNewsroom(t.Context(), g.Home(3), g.fed.Newsrooms[0].Name, func(v *ledger.NewsroomVote) { v.Suspended = true })
		return err == nil
	})

	for _, path := range obstacles {
		must.Get(0, os.RemoveAll(path))
	}
	inNewEra(7)
	g.waitUntil("server 3's file has the new era", func() bool { return must.Get(federation.Load(file)).Era() == 1 })
}

// Servers 3 and 4 cannot replace their federation's file. Server 3 exits just after it has erased the old log, and server 4
// where it would save the succession. So would all seven, if they were set up alike.
func TestTheSuccessionIsOnDiskBeforeTheLogIsErased(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		return config
	}
	g.start(allServers...)
	g.waitPublished(0, allServers...)
	g.mayEndWith = syscall.EISDIR
	for n, file := range map[int]string{3: homedir.EraFile, 4: homedir.NextEraFile} {
		must.Get(0, os.MkdirAll(filepath.Join(g.Home(n), homedir.FederationFile+".new", "x"), 0o700))
		must.Get(0, os.MkdirAll(filepath.Join(g.dataDir(n), file+".new", "x"), 0o700))
	}
	for n := 1; n <= 5; n++ {
		g.waitUntil("a vote is cast", func() bool {
			_, err := operator.VoteForChange(t.Context(), g.Home(n), operator.ChangeRequest{MinCrowd: 2})
			return err == nil
		})
	}
	for n, wantEra := range map[int]int{3: 1, 4: 0} {
		g.waitUntil("it has left its era", func() bool { return strings.Contains(g.logs[n].String(), "cannot keep the change") })
		g.stop(n) // which waits for the work on its data folder
		era := must.Get(must.Get(homedir.Load(g.Home(n))).NewestFederation()).Era()
		hasLog := len(must.Get(filepath.Glob(filepath.Join(g.dataDir(n), "log", "*.log")))) > 0
		if era != wantEra || hasLog != (era == 0) {
			t.Errorf("server %d would start in era %d, and has the old log: %v", n, era, hasLog)
		}
	}
}
