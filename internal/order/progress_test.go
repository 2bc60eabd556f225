package order

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestTheNewerSlotOfAMarkCounts(t *testing.T) {
	cfg := &Config{Dir: t.TempDir(), Mark: filepath.Join(t.TempDir(), "mark"), ID: [32]byte{1}, Logger: slog.New(slog.DiscardHandler)}
	slot := func(height int64) []byte { return mark{height: height}.slot(cfg.ID) }
	loaded := func(height int64) *progress {
		p := &progress{cfg: cfg}
		p.load(height, false)
		return p
	}
	for _, heights := range [][2]int64{{8, 9}, {9, 8}} {
		file := slices.Concat(slot(heights[0]), make([]byte, slotSpacing-len(slot(0))), slot(heights[1]))
		must.Get(0, os.WriteFile(cfg.Mark, file, 0o600))
		if !loaded(8).lost.Load() {
			t.Error("an old folder passes for sound")
		}
		p := loaded(9)
		if p.lost.Load() {
			t.Fatal("a sound folder counts as lost")
		}
		for _, want := range []mark{{9, step{10, 0, prevote}}, {10, step{10, 0, precommit}}} {
			if p.raise(want); loaded(10).newest() != want {
				t.Errorf("the mark is %v, want %v", loaded(10).newest(), want)
			}
		}
		file[32]++
		file[slotSpacing+32]++
		must.Get(0, os.WriteFile(cfg.Mark, file, 0o600))
		if !loaded(9).lost.Load() {
			t.Error("a damaged mark passes for sound")
		}
	}
}
