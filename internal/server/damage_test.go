package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// warnings returns the lines in which server n has reported damage.
func (g *testCluster) warnings(n int) []string {
	return slices.DeleteFunc(strings.Split(g.logs[n].String(), "\n"), func(line string) bool {
		return !strings.Contains(line, `level=WARN msg="the data folder is damaged`)
	})
}

// wantWarning waits until server n has given that many warnings, the last about part.
func (g *testCluster) wantWarning(n, count int, part string) {
	g.t.Helper()
	g.waitUntil("a warning about data/"+part, func() bool { return len(g.warnings(n)) >= count })
	if all := g.warnings(n); len(all) != count || !strings.Contains(all[count-1], filepath.Join(g.dataDir(n), part)+" found=") {
		g.t.Fatalf("server %d should have given %d warnings, the last about data/%s: %q", n, count, part, all)
	}
}

// rewrite changes the files of server n that match a pattern.
func (g *testCluster) rewrite(n int, pattern string, change func([]byte) []byte) {
	g.t.Helper()
	paths := must.Get(filepath.Glob(filepath.Join(g.dataDir(n), pattern)))
	if len(paths) == 0 {
		g.t.Fatalf("server %d has no %s", n, pattern)
	}
	for _, path := range paths {
		os.WriteFile(path, change(must.Get(os.ReadFile(path))), 0o600)
	}
}

func flipFirst(b []byte) []byte { b[0] ^= 1; return b }
func flipLast(b []byte) []byte  { b[len(b)-1] ^= 1; return b }

func TestEachDamageGetsOneWarning(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.finishRound()
	g.waitUntil("the log knows that server 1 has every round", func() bool { return g.status(2).Peers[0].Published == g.round })
	remove := func(part string) func() { return func() { os.RemoveAll(filepath.Join(g.dataDir(1), part)) } }
	cases := []struct {
		part string
		harm func()
	}{
		{"archive", func() { g.rewrite(1, "archive/rounds", flipLast) }},
		{"archive", func() { g.rewrite(1, "archive/index", func(b []byte) []byte { return b[:len(b)/2] }) }},
		{"log", func() { g.rewrite(1, "log/*.log", flipFirst) }},
		{"log", remove("log")},
		{"keys", func() { g.rewrite(1, "keys/*", flipFirst) }}, // which leaves a valid key, but another
		{"", remove("")},
	}
	for i, test := range cases {
		g.stop(1)
		test.harm()
		g.start(1)
		g.waitServing(1)
		g.wantWarning(1, i+1, test.part)
	}
	s := g.enrol()
	s.save(2, s.build("repaired", nil))
	wantPosts(t, g.waitPublished(g.closeRound(), 1), "repaired")
}

func TestPowerCutGetsNoWarning(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testPowerCutGetsNoWarning)
}

func testPowerCutGetsNoWarning(t *testing.T, g *testCluster) {
	s := g.enrol()
	signers := s.save(1, s.build("saved", nil))
	g.stop(allServers...)
	for _, n := range signers {
		for _, pattern := range []string{"archive/*", "log/*.log", "log/engine/wal", "rounds/*/*"} {
			g.rewrite(n, pattern, func(b []byte) []byte { return append(b, b[:min(len(b), 20)]...) })
		}
		os.WriteFile(filepath.Join(g.dataDir(n), "keys", "9.v1.key.new"), []byte("torn"), 0o600)
	}
	g.start(allServers...)
	wantPosts(t, g.finishRound(), "saved")
	g.waitServing(allServers...)
	for _, n := range allServers {
		if warnings := g.warnings(n); len(warnings) > 0 {
			t.Errorf("server %d: %q", n, warnings)
		}
	}
}

// Every server loses the first record of each spool. The post is in the second,
// and must not be lost with it.
func TestDamagedRecordDoesNotTakeLaterOnesWithIt(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	s := g.enrol()
	s.save(1, s.build("saved", nil))
	g.waitUntil("all have saved their sums", func() bool {
		return !slices.ContainsFunc(allServers, func(n int) bool {
			return len(must.Get(filepath.Glob(filepath.Join(g.dataDir(n), "rounds", "*", "sums")))) == 0
		})
	})
	g.stop(allServers...)
	for _, n := range allServers {
		g.rewrite(n, fmt.Sprintf("rounds/%d/*", g.round), func(b []byte) []byte { return append(flipFirst(slices.Clone(b)), b...) })
	}
	g.start(allServers...)
	g.waitServing(allServers...)
	for _, n := range allServers {
		g.wantWarning(n, 1, fmt.Sprint("rounds/", g.round))
	}
	wantPosts(t, g.finishRound(), "saved")
}

func TestDamagedSumIsFetchedAgain(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testDamagedSumIsFetchedAgain)
}

func testDamagedSumIsFetchedAgain(t *testing.T, g *testCluster) {
	s := g.enrol()
	s.save(1, s.build("decided", nil))
	g.update(func() {
		g.intercept = func(_, _ int, m wire.Message) wire.Message {
			if g.isTexts(m) {
				return nil
			}
			return m
		}
		g.holdBack = isVote // so that the verdict overtakes nobody's audit
	})
	number := g.closeRound()
	g.waitUntil("all have saved the sum", func() bool {
		return len(submitted(g, func(v ledger.VerdictVote) bool { return v.Round == number })) == 7
	})
	g.update(func() { g.holdBack = nil })
	g.waitUntil("the verdict", func() bool {
		return slices.ContainsFunc(g.status(1).Rounds, func(r health.RoundStatus) bool { return r.Number == number && r.Stage == "decided" })
	})
	g.stop(allServers...)
	g.rewrite(1, "rounds/*/sum", flipLast)
	g.update(func() { g.intercept = nil })
	g.start(1, 2, 3, 4, 5)
	wantPosts(t, g.waitPublished(number), "decided")
	g.wantWarning(1, 1, fmt.Sprint("rounds/", number))
}
