package server_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Five machines go back to old copies, get a wrong word, and change the federation. Then server 7 returns with the true history.
func TestASecondHistoryIsNoticedAcrossAnEra(t *testing.T) {
	slowtest.Mark(t)
	for name, c := range map[string]struct{ member, unseated, byHand bool }{
		"a round is lost": {}, "only a member is lost": {member: true}, "the server is replaced": {unseated: true},
		"a member is lost, and the file is copied in": {member: true, byHand: true},
	} {
		t.Run(name, func(t *testing.T) {
			g, five := startCluster(t, federation.DefaultTables), allServers[:5]
			g.mayEndWith = order.ErrForked
			g.waitServing(allServers...)
			g.stop(allServers...)
			backups := t.TempDir()
			backup := func(n int) string { return filepath.Join(backups, filepath.Base(g.Home(n))) }
			for _, n := range five {
				copyFolder(t, g.Home(n), backup(n))
			}
			g.start(allServers...)
			g.waitServing(allServers...)
			if c.member {
				g.enrol()
				g.waitUntil("server 7 has the member", func() bool { return g.status(7).Enrolled == 1 })
			} else {
				g.waitPublished(g.closeRound(), 7)
			}
			g.stop(allServers...)
			for _, n := range five {
				copyFolder(t, backup(n), g.Home(n))
			}
			g.update(func() { g.heldBack = nil })
			g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
				config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
				return config
			}
			g.start(five...)
			change := operator.ChangeRequest{MinCrowd: 2}
			if c.unseated {
				home := filepath.Join(g.Dir, "newcomer")
				must.Get(0, operator.Init(home, operator.Site{Name: "Newcomer", Host: "127.0.0.1", Port: g.Addresses.Number(7, localnet.Spare)}))
				card := must.Get(operator.Apply(io.Discard, home, g.fed, g.fed.Fingerprint()))
				change = operator.ChangeRequest{Seat: 7, Card: filepath.Join(home, operator.CardFile), Fingerprint: card.Fingerprint()}
			}
			for _, n := range five {
				g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
			}
			for _, n := range five {
				g.waitUntil("a server serves in the new era", func() bool { s := g.status(n); return s.Era == 1 && s.State == health.Serving })
			}

			before := g.historyAndSecrets(7)
			if c.byHand {
				g.copyFederationFile(1, 7)
			}
			g.start(7)
			g.waitUntil("server 7 stops", func() bool {
				if s := g.status(7); s.Era == 1 && s.State.TakesPart() {
					t.Fatal("server 7 has joined the second history")
				}
				return !homedir.Missing(filepath.Join(g.Home(7), homedir.ForkedFile))
			})
			g.stop(7)
			if c.byHand { // which has erased the secrets of its era
				if logs := must.Get(filepath.Glob(filepath.Join(g.dataDir(7), "aside-1", "*.log"))); len(logs) == 0 {
					t.Error("the true history is gone")
				}
			} else if !slices.Equal(g.historyAndSecrets(7), before) {
				t.Error("the files of server 7 have changed")
			}
		})
	}
}

func (g *testCluster) copyFederationFile(from, to int) {
	file := must.Get(os.ReadFile(filepath.Join(g.Home(from), homedir.FederationFile)))
	must.Get(0, os.WriteFile(filepath.Join(g.Home(to), homedir.FederationFile), file, 0o600))
}

// Server 7 is away for two changes of era, and is given the later file each time. There is one history.
func TestALogThatWasSetAsideProvesNoSecondHistoryWhereThereIsNone(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		return config
	}
	g.start(allServers...)
	takesPart := func(n, era int) {
		g.waitUntil("a server takes part", func() bool {
			if !homedir.Missing(filepath.Join(g.Home(n), homedir.ForkedFile)) {
				t.Fatal("it has stopped for a second history")
			}
			s := g.status(n)
			return s.Era == era && s.State.TakesPart()
		})
	}
	takesPart(7, 0)
	for era := 1; era <= 2; era++ {
		g.waitPublished(g.status(7).NextRound, 7)
		g.stop(7)
		for _, n := range allServers[:5] {
			g.waitUntil("a vote is cast", func() bool {
				_, err := operator.VoteForChange(t.Context(), g.Home(n), operator.ChangeRequest{MinCrowd: 1 + era})
				return err == nil
			})
		}
		for _, n := range allServers[:6] {
			takesPart(n, era)
		}
		g.copyFederationFile(1, 7)
		g.start(7)
		takesPart(7, era)
	}
}

func TestAServerDoesNotStartUnlessItKnowsThatItHasNotForked(t *testing.T) {
	g := createCluster(t, federation.DefaultTables)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // for a server that does start
	defer cancel()
	for n, name := range []string{homedir.ForkedFile, homedir.DataDir} {
		config := must.Get(server.Load(g.Home(n + 1)))
		must.Get(0, os.RemoveAll(config.Path(name)))
		must.Get(0, os.Symlink(name, config.Path(name))) // a loop
		if err := server.Run(ctx, config); !strings.Contains(fmt.Sprint(err), "histor") {
			t.Errorf("when it cannot look into %s: %v", name, err)
		}
	}
}
