package server_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A tripwire is a log that calls trip when a line has the given words.
type tripwire struct {
	words string
	trip  func()
}

func (w tripwire) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.words)) {
		w.trip()
	}
	return len(line), nil
}

// No file can be opened for a second, from when the first server leaves the era. The limit is the whole
// process's, so this test is not a parallel one.
func TestAChangeOfEraOutlastsAShortageOfFiles(t *testing.T) {
	slowtest.Mark(t)
	var usual syscall.Rlimit
	must.Get(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	voted, over := make(chan struct{}), make(chan struct{})
	shortage := sync.OnceFunc(func() {
		<-voted
		must.Get(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
		time.AfterFunc(time.Second, func() { must.Get(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)); close(over) })
	})
	g := createCluster(t, federation.DefaultTables)
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		log := io.MultiWriter(&g.logs[n], tripwire{"the federation has changed", shortage})
		config.Logger = slog.New(slog.NewTextHandler(log, nil))
		return config
	}
	g.start(allServers...)
	g.waitPublished(2, allServers...)

	func() {
		defer close(voted)
		change := operator.ChangeRequest{Period: g.fed.Period + time.Second}
		for n := 1; n <= 5; n++ {
			g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
		}
	}()
	g.waitUntil("the shortage is over", func() bool {
		select {
		case <-over:
			return true
		default:
			return false
		}
	})
	for _, n := range allServers {
		g.waitUntil("it is serving in the new era", func() bool { s := g.status(n); return s.Era == 1 && s.State == health.Serving })
	}
}
