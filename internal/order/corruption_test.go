package order

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

func TestCorruptionIsReportedAndATornEndIsNot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	for i := range c.configs {
		c.configs[i].SnapshotEvery = 1000
	}
	live := all[:5]
	c.start(live...)
	for range 5 {
		c.commit(live...)
	}
	c.stop(live...)
	rollBack := c.backUp(1)
	d := &disk{dir: c.dir(1)}
	s := must.Get(d.open(0))
	s.Skip()
	s.Skip()
	s.Close()
	firstBlock := int(s.Offset)

	change := func(path string, f func([]byte) []byte) func() {
		return func() { os.WriteFile(path, f(must.Get(os.ReadFile(path))), 0o600) }
	}
	flip := func(path string, at int) func() {
		return change(path, func(b []byte) []byte { b[at] ^= 1; return b })
	}
	check := func(name string, harm func(), want string) {
		rollBack()
		harm()
		cfg, reports := c.configs[0], ""
		cfg.Damaged = func(what string) { reports += what + "; " }
		err := must.Get(New(cfg, &testApp{cluster: c, applied: map[[32]byte]bool{}})).chain.load()
		if err != nil || !strings.Contains(reports, want) || want == "" && reports != "" {
			t.Errorf("%s: reported %q, want %q (%v)", name, reports, want, err)
		}
	}
	check("no harm", func() {}, "")
	check("a torn block", change(d.path(0), func(b []byte) []byte { return b[:len(b)-1] }), "")
	check("a torn vote", change(walPath(d.dir), func(b []byte) []byte { return b[:len(b)-1] }), "")
	for seed := range uint64(10) {
		check("lost power", func() { c.tearFiles(1, rand.New(rand.NewPCG(seed, 0))) }, "")
	}
	check("a snapshot", flip(d.path(0), spool.HeaderSize), "the snapshot in")
	check("a block", flip(d.path(0), firstBlock+spool.HeaderSize), "a block in")
	check("a block's length", flip(d.path(0), firstBlock), "after block 0 are missing")
	check("a segment cut short", func() { os.Truncate(d.path(0), int64(firstBlock)) }, "after block 0 are missing")
	check("no segment", func() { os.Remove(d.path(0)) }, "after block 0 are missing")
	first := must.Get(New(c.configs[0], nil)).chain
	first.state.ChainID, c.configs[0].Earlier = chainID([32]byte{7}), [][32]byte{{7}}
	earlier := spool.Plain.Frame(nil, (&snapshot{state: first.state}).body(), commitBytes(nil))
	check("an earlier era's segment in its place", func() { os.WriteFile(d.path(0), earlier, 0o600) }, "earlier era")
	check("an earlier era's longer log", func() { os.WriteFile(d.path(5000), earlier, 0o600) }, "earlier era")
	check("the votes", flip(walPath(d.dir), 10), "engine/wal")
}
