package server_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An operator erases a disk on what the status says.
func TestStatusSaysWhatItHasNotChecked(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	const text = "the last copy"
	s := g.enrol()
	s.save(1, s.build(text, nil))
	place := archive.Place{Round: g.finishRound().Number, Post: 1}
	g.waitPublished(g.finishRound().Number, allServers...)

	copied := t.TempDir()
	for _, name := range []string{homedir.SettingsFile, homedir.KeyFile, homedir.FederationFile} {
		must.Get(0, os.WriteFile(filepath.Join(copied, name), must.Get(os.ReadFile(filepath.Join(g.Home(1), name))), 0o600))
	}
	must.Get(operator.StatusOf(t.Context(), g.Home(1)))
	if _, err := operator.StatusOf(t.Context(), copied); !strings.Contains(fmt.Sprint(err), "another folder") {
		t.Errorf("the status of a copy of the home: %v", err)
	}

	for _, n := range allServers[1:] {
		must.Get(operator.Withhold(t.Context(), g.Home(n), place, "why"))
	}
	named := func() bool {
		status := g.status(1)
		return strings.Contains(fmt.Sprint(operator.Assess(&status).LastCopies), "only copy")
	}
	g.waitUntil("server 1 names the last copy", named)
	g.stop(1)
	g.update(func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.WantGaps); ok && from == 1 {
				return &wire.WantTexts{Round: 1 << 40} // which gets no answer
			}
			return m
		}
	})
	g.start(1)
	g.waitUntil("server 1 says that it cannot tell", func() bool { return g.advises(1, "cannot tell whether it has a last copy") })
	g.update(func() { g.intercept = nil })
	g.waitUntil("server 1 names it again", func() bool { return named() && !g.advises(1, "cannot tell") })

	g.stop(1)
	path := filepath.Join(g.dataDir(1), "archive", "rounds")
	must.Get(0, os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte(text), make([]byte, len(text)), 1), 0o600))
	g.start(1)
	g.waitUntil("server 1 has found the hole, with no reader's help", func() bool { return g.advises(1, "keep the old disk") })
}
