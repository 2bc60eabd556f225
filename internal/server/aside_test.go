package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// newLogOf returns a folder with server 2's log of an era, which has no block.
func newLogOf(t *testing.T, era *federation.Federation, key *federation.ServerKey) string {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cfg := order.Config{Dir: t.TempDir(), Permit: filepath.Join(t.TempDir(), "permit"), ID: era.EraID(), Self: 2, Key: key.Order}
	cfg.Request = func(context.Context, int, []byte) ([]byte, error) { return make([]byte, 4), nil } // at height 0
	cfg.Dial = func(context.Context, int) (net.Conn, error) { cancel(); return nil, net.ErrClosed }
	for i, card := range era.Servers {
		cfg.Keys[i] = card.Order
	}
	must.Get(0, os.WriteFile(cfg.Permit, nil, 0o600))
	must.Get(0, must.Get(order.New(cfg, replica.New(era))).Run(ctx))
	return cfg.Dir
}

// Any other ledger could seem to prove a second history.
func TestOnlyAWholeLedgerOfAnEarlierEraIsCompared(t *testing.T) {
	t.Parallel()
	founding, foreign := federationtest.New(federationtest.Options{}), federationtest.New(federationtest.Options{Name: "another"})
	first := founding.Replaced(1, 10)
	second, key := first.Replaced(3, 20).Federation, founding.Key(2)
	for name, c := range map[string]struct {
		dir      string
		fed      *federation.Federation
		compared bool
	}{
		"the founding era's":        {newLogOf(t, founding.Federation, key), second, true},
		"without its first ledger":  {newLogOf(t, first.Federation, key), second, false},
		"the present era's":         {newLogOf(t, founding.Federation, key), founding.Federation, false},
		"another federation's":      {newLogOf(t, foreign.Federation, foreign.Key(2)), second, false},
		"a folder that has nothing": {t.TempDir(), second, false},
	} {
		s := &seatedServer{fed: c.fed, self: 2, logger: slog.New(slog.DiscardHandler)}
		s.Key, s.Found = key, func(*ledger.Ledger) error { return nil }
		if got, err := s.ledgerIn(c.dir); (got != nil) != c.compared {
			t.Errorf("%s: compared: %v, %v", name, got != nil, err)
		}
	}
}

// leftAside returns server 2 in fed's era. It was given that file by hand, when its data folder had this log and these files.
func leftAside(t *testing.T, fed *federation.Federation, key *federation.ServerKey, moveLog func(to string) error, files map[string][]byte) *seatedServer {
	data := t.TempDir()
	must.Get(0, moveLog(filepath.Join(data, datadir.LogDir)))
	for name, content := range files {
		must.Get(0, os.WriteFile(filepath.Join(data, name), content, 0o600))
	}
	s := &seatedServer{fed: fed, self: 2, logger: slog.New(slog.DiscardHandler)}
	s.Key, s.Found, s.data = key, func(*ledger.Ledger) error { return nil }, must.Get(datadir.Open(data, fed, 2, s.logger))
	t.Cleanup(s.data.Close)
	return s
}

// The log of era 1 has no snapshot of its own yet. The second history has lost the newsroom.
func TestAYoungLogThatWasSetAsideIsCompared(t *testing.T) {
	t.Parallel()
	founding := federationtest.New(federationtest.Options{})
	founded, key := ledger.New(founding.Federation), founding.Key(2)
	whole := founded.Snapshot()
	size := 0 // a ledger's snapshot begins with an era's
	for _, err := ledger.NewEra(founding.Federation, nil); err != nil; _, err = ledger.NewEra(founding.Federation, whole[:size]) {
		size++
	}
	newcomer, change := founding.Newcomer(1, federationtest.Addresses{})
	first := founding.Succeeded(federation.Succession{Change: change, First: 10, SnapshotHash: sha256.Sum256(whole[:size])}, newcomer)
	emptied := *founding.Federation
	emptied.Newsrooms = nil
	for name, move := range map[string]func(from, to string) error{"a folder": os.Rename, "a link": os.Symlink} {
		log := newLogOf(t, first.Federation, key)
		s := leftAside(t, first.Replaced(3, 20).Federation, key, func(to string) error { return move(log, to) },
			map[string][]byte{"bequest-1": whole[:size]})
		if err := s.compareWithLogsSetAside(founded); err != nil {
			t.Errorf("%s, and one history: %v", name, err)
		}
		if err := s.compareWithLogsSetAside(ledger.New(&emptied)); !errors.Is(err, order.ErrForked) {
			t.Errorf("%s, and two histories: %v", name, err)
		}
		kept := datadir.SnapshotAside(s.data.Path(""), 1)
		must.Get(0, errors.Join(os.Remove(kept), os.Mkdir(kept, 0o700)))
		if s.compareWithLogsSetAside(founded) == nil {
			t.Errorf("%s: it goes on, though it cannot read that log's first ledger", name)
		}
	}
}

// The server missed an upgrade. The second history has lost the newsroom.
func TestAnOlderProgramsLogIsCompared(t *testing.T) {
	knownbug.Mark(t, "old-log-uncompared")
	founding := federationtest.New(federationtest.Options{Seed: "upgrade"})
	s := leftAside(t, founding.Replaced(7, 10).Federation, founding.Key(2), func(to string) error { return os.Mkdir(to, 0o700) },
		map[string][]byte{"log/0000000000000000.log": must.Get(os.ReadFile("../upgrade/testdata/segment.bin"))})
	emptied := *founding.Federation
	emptied.Newsrooms = nil
	if err := s.compareWithLogsSetAside(ledger.New(&emptied)); !errors.Is(err, order.ErrForked) {
		t.Errorf("it finds no second history: %v", err)
	}
}
