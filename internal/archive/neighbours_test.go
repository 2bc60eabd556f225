package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// One bit of round 1 has rotted, and the index cannot be read while a post of round 4 is withheld.
func TestWithholdingSparesTheRoundsAfterARottedOne(t *testing.T) {
	dir, log := t.TempDir(), postsLog(7)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(1)).end()-1)
	index := a.index.(*os.File)
	a.index = unreadableFile{index}
	check(t, a.Withhold(Withheld{{4, 2}: "why"}))
	a.index = index
	for _, n := range []int{0, 2, 3, 5, 6} {
		wantRound(t, a, log.Rounds[n])
	}
	if onDisk(dir, "unlawful 4") {
		t.Error("the withheld text is left")
	}
}
