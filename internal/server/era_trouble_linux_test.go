package server_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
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

// Server 3 cannot replace its federation's file, and its disk is put back to just after it erased the old log. So would all seven, if they were set up alike.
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
	must.Get(0, os.MkdirAll(filepath.Join(g.Home(3), homedir.FederationFile+".new", "x"), 0o700))
	for n := 1; n <= 5; n++ {
		g.waitUntil("a vote is cast", func() bool {
			_, err := operator.VoteForChange(t.Context(), g.Home(n), operator.ChangeRequest{MinCrowd: 2})
			return err == nil
		})
	}
	g.waitUntil("server 3 is in the new era", func() bool { return g.status(3).Era == 1 })
	g.stop(3)
	must.Get(0, os.Remove(filepath.Join(g.dataDir(3), homedir.EraFile)))
	if era := must.Get(must.Get(homedir.Load(g.Home(3))).NewestFederation()).Era(); era != 1 {
		t.Errorf("it would start in era %d", era)
	}
}
