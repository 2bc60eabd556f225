package server

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/replica"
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
