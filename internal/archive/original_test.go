package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The index entries of rounds 1 to 5 are damaged, and so may be the bytes of one round. No peer has any
// post 3. Post 2 of round 3 is withheld here, before or after the peers' copies come.
func TestADamagedIndexCostsNoTextOfASoundRound(t *testing.T) {
	log, list := postsLog(7), Withheld{{3, 2}: "why"}
	for _, damaged := range []int{-1, 1, 2, 3, 4} {
		for _, listFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(damaged, listFirst), func(t *testing.T) {
				dir := t.TempDir()
				a := open(t, dir)
				if fill(t, a, log.Rounds); damaged >= 0 {
					flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(uint64(damaged))).end()-1)
				}
				must.Get(a.index.WriteAt(make([]byte, 5*indexEntrySize), indexEntrySize))
				if a = open(t, dir); listFirst {
					check(t, a.Withhold(list))
				}
				for n, r := range log.Rounds {
					if check(t, a.Fill(log.Without(r, "", 3))); n != damaged && n != 3 {
						wantRound(t, a, r)
					}
				}
				if check(t, a.Withhold(list)); damaged != 3 {
					wantRound(t, a, log.Without(log.Rounds[3], "why", 2))
				}
				if onDisk(dir, "unlawful 3") {
					t.Error("the withheld text is left")
				}
			})
		}
	}
}

// The round's own file is damaged, and its original copy cannot be read for a while.
func TestWithholdingFromADamagedFileSparesAnUnreadOriginal(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	fill(t, open(t, dir), log.Rounds)
	a := open(t, dir)
	check(t, a.writeSeparate(1, log.Rounds[1].Bytes()))
	flipAt(separatePath(dir, 1), 20)
	rounds := a.rounds.(*os.File)
	a.rounds = unreadableFile{rounds}
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	a.rounds = rounds
	check(t, a.Fill(log.Without(log.Rounds[1], "", 3)))
	if wantRound(t, a, log.Without(log.Rounds[1], "why", 2)); onDisk(dir, "unlawful 1") || slices.Contains(a.Wanted(), 1) {
		t.Error("the withheld text is left, or the round is still wanted")
	}
}

func TestAnUnreadableOriginalDoesNotCountAsErased(t *testing.T) {
	dir := t.TempDir()
	a := open(t, dir)
	fill(t, a, postsLog(2).Rounds)
	a.rounds = &badFile{a.rounds.(*os.File), 0, 1 << 40}
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	if erased, _ := a.originalErased(1); erased || !onDisk(dir, "unlawful 1") {
		t.Error("the text counts as erased, though the disk took no write")
	}
}

func TestAFailureToEraseADamagedRoundIsReported(t *testing.T) {
	dir := t.TempDir()
	fill(t, open(t, dir), postsLog(3).Rounds)
	a := harms["a bit of the round"](t, dir)
	check(t, a.rounds.Close())
	a.rounds = must.Get(os.Open(filepath.Join(dir, "rounds"))) // which takes no write
	if a.Withhold(Withheld{{1, 2}: "why"}) == nil {
		t.Error("it reports no error")
	}
}

// An unsearchableFile fails the long reads of a search, as if a bad sector lay far from a round's start.
type unsearchableFile struct{ *os.File }

func (f unsearchableFile) ReadAt(b []byte, at int64) (int, error) {
	if cap(b) > searchBlock {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, at)
}

func TestAPartThatCannotBeSearchedIsNotErased(t *testing.T) {
	dir := t.TempDir()
	fill(t, open(t, dir), postsLog(5).Rounds)
	harms["a bit of the round"](t, dir)
	a := harms["a bit of two index entries"](t, dir)
	a.rounds = unsearchableFile{a.rounds.(*os.File)}
	if err := a.eraseOriginal(1); err == nil || !onDisk(dir, "worse 2") {
		t.Errorf("it overwrote the next round: %v", err)
	}
}

// A returningFile fails every read until back is set.
type returningFile struct {
	*os.File
	back *bool
}

func (f returningFile) ReadAt(b []byte, at int64) (int, error) {
	if !*f.back {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, at)
}

// A searchEndingFile sets searched at the first search, which fails.
type searchEndingFile struct {
	unsearchableFile
	searched *bool
}

func (f searchEndingFile) ReadAt(b []byte, at int64) (int, error) {
	*f.searched = *f.searched || cap(b) > searchBlock
	return f.unsearchableFile.ReadAt(b, at)
}

// The index cannot be read when the part is chosen. It comes back just as the search of that part fails.
func TestAnIndexThatComesBackVouchesForNoWiderPart(t *testing.T) {
	dir := t.TempDir()
	fill(t, open(t, dir), postsLog(5).Rounds)
	a, searched := harms["a bit of the round"](t, dir), new(bool)
	a.index = returningFile{a.index.(*os.File), searched}
	a.rounds = searchEndingFile{unsearchableFile{a.rounds.(*os.File)}, searched}
	if err := a.eraseOriginal(1); !onDisk(dir, "worse 2") {
		t.Errorf("it overwrote the next round: %v", err)
	}
}
