package server_test

import (
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The old server.key is made longer than this process may write, so that only its overwriting fails.
// That limit is the whole process's, so the test is not parallel.
func TestAFailedOverwriteOfAKeyIsReported(t *testing.T) {
	limit := int64(16 << 20)
	if log, err := os.Stat(flag.Lookup("test.testlogfile").Value.String()); err == nil {
		limit += log.Size() >> 20 << 20 // go test notes there each file that is opened, and fails the package if it cannot
	}
	for size, want := range map[int64]string{limit: "and overwritten its keys", limit + 1: "could NOT overwrite"} {
		g := createCluster(t, federation.DefaultTables)
		var usual syscall.Rlimit
		must.Get(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
		run := func(prepare func()) (says string) {
			g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
				config.Federation = g.Secrets.Replaced(1, 10).Federation
				config.Restart = func() error { return errors.ErrUnsupported }
				prepare()
				return config
			}
			defer syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)
			g.start(1)
			defer g.stop(1)
			g.waitUntil("it answers", func() bool { says = string(g.getPrivate(1, "/status")); return says != "" })
			return says
		}
		says := run(func() {
			must.Get(0, os.Truncate(filepath.Join(g.Home(1), homedir.KeyFile), size))
			must.Get(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(limit), Max: usual.Max}))
		})
		if !strings.Contains(says, "still in its memory") {
			t.Errorf("before its restart it says: %s", says)
		}
		if says := run(func() {}); !strings.Contains(says, want) {
			t.Errorf("want %q, but it says: %s", want, says)
		}
	}
}
