package order

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/faulttest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Whichever call fails as a server starts, it never passes for sound with fewer blocks or votes. Nor does it after a restart.
func TestNoFailedCallHidesALossAtAStart(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.freeze(all...)
	c.firstPrevote(7)
	c.stop(all...)
	model := c.configs[7-1]
	whole := c.reload(model).chain
	height, signed := whole.head().height, whole.wal.lastSigned()
	for _, harm := range []string{"none", "no mark", "no folder"} {
		faulttest.Each(t, func(t *testing.T, run faulttest.Run) {
			home, cfg := t.TempDir(), model
			cfg.Dir, cfg.Mark, cfg.Permit, cfg.Damaged = filepath.Join(home, "log"), filepath.Join(home, "mark"), filepath.Join(home, "permit"), nil
			if harm != "no folder" {
				must.Get(0, os.CopyFS(cfg.Dir, os.DirFS(model.Dir)))
			}
			if harm != "no mark" {
				must.Get(0, errors.Join(os.WriteFile(cfg.Mark, must.Get(os.ReadFile(model.Mark)), 0o600),
					os.WriteFile(VotesCopy(cfg.Mark), must.Get(os.ReadFile(VotesCopy(model.Mark))), 0o600)))
			}
			check := func(when string, chain *chain) {
				if !chain.progress.lost.Load() && (chain.head().height < height || chain.wal.lastSigned().before(signed)) {
					t.Errorf("%s, %s: it passes for sound at block %d, with votes to %v", harm, when, chain.head().height, chain.wal.lastSigned())
				}
				if harm != "no mark" && when != "at once" && chain.progress.newest().signed.before(signed) {
					t.Errorf("%s, %s: its mark has fallen to %v", harm, when, chain.progress.newest())
				}
			}
			chain := must.Get(New(cfg, &testApp{cluster: c, applied: map[[32]byte]bool{}})).chain
			var err, flushErr error
			run(func() {
				if err = chain.load(); err == nil {
					flushErr = chain.flush()
				}
			})
			if err == nil {
				check("at once", chain)
				if noted, _ := HasLostVotes(cfg.Dir); flushErr == nil && chain.progress.lost.Load() && !noted {
					t.Errorf("%s: it has not saved that it is lost", harm)
				}
			}
			check("after a restart", c.reload(cfg).chain)
		})
	}
}
