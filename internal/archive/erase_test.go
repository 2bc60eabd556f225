//go:build unix

package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A crash tore round 2, and round 1 cannot be read at the next start.
func TestATornCopyBehindAnUnreadableRoundIsOverwritten(t *testing.T) {
	for _, name := range []string{"rounds", "index"} {
		dir, log := t.TempDir(), postsLog(3)
		a := open(t, dir)
		fill(t, a, log.Rounds)
		check(t, errors.Join(a.index.Truncate(2*indexEntrySize), a.rounds.Truncate(a.roundsEnd-20)))
		if e := must.Get(a.readIndex(1)); name == "rounds" {
			a.rounds = &badFile{a.rounds.(*os.File), e.Offset, e.end()}
		} else {
			a.index = &badFile{a.index.(*os.File), indexEntrySize, 2 * indexEntrySize}
		}
		a.next, a.newest, a.roundsEnd = 0, nil, 0 // as in Open
		if check(t, a.load()); onDisk(dir, "unlawful 2") || !onDisk(dir, "unlawful 1") {
			t.Errorf("with a bad sector in %s, the torn copy is left, or the sound one is not", name)
		}
	}
}

func TestWithholdingErasesATornCopyThatNoEntryClaims(t *testing.T) {
	dir, log := t.TempDir(), postsLog(2)
	a := open(t, dir)
	fill(t, a, log.Rounds[:1])
	torn := a.roundsEnd
	a.roundsEnd += 100
	fill(t, a, log.Rounds)
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	must.Get(a.rounds.WriteAt([]byte("unlawful 1"), torn))
	if _, erased, _ := Peek(dir, 1); erased {
		t.Error("it is called erased")
	}
	if check(t, a.Withhold(a.withheld)); onDisk(dir, "unlawful 1") {
		t.Error("it is left")
	}
	wantRound(t, open(t, dir), log.Rounds[0])
}

func TestWithholdingSparesACopyMadeOfLinks(t *testing.T) {
	dir, kept := t.TempDir(), t.TempDir()
	a, list := open(t, dir), Withheld{{0, 2}: "why"}
	fill(t, a, postsLog(1).Rounds)
	check(t, os.Link(filepath.Join(dir, "rounds"), filepath.Join(kept, "rounds")))
	if err := a.Withhold(list); err == nil || !onDisk(kept, "unlawful 0") {
		t.Fatalf("it erased the copy, or said nothing: %v", err)
	}
	check(t, errors.Join(os.Remove(filepath.Join(kept, "rounds")), a.Withhold(list)))
	check(t, errors.Join(os.Link(filepath.Join(dir, "rounds"), filepath.Join(kept, "rounds")), os.Link(separatePath(dir, 0), filepath.Join(kept, "0"))))
	if check(t, a.Withhold(Withheld{{0, 2}: "why", {0, 3}: "why"})); onDisk(dir, "worse 0") || !onDisk(kept, "worse 0") {
		t.Error("the second post is left in the archive, or is erased from the copy")
	}
}

func TestNothingIsOverwrittenWhileItsLinksCannotBeCounted(t *testing.T) {
	dir, kept := t.TempDir(), t.TempDir()
	a, path := open(t, dir), filepath.Join(dir, "rounds")
	fill(t, a, postsLog(1).Rounds)
	check(t, errors.Join(os.Rename(path, filepath.Join(kept, "rounds")), os.Symlink(path, path)))
	if err := a.zero(0, a.roundsEnd); err == nil || !onDisk(kept, "unlawful 0") {
		t.Errorf("it overwrote the round, or said nothing: %v", err)
	}
}
