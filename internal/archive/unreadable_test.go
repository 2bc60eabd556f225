package archive

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// failReads makes every read of a separate file fail with EIO, until the function that it returns is called.
func failReads(t *testing.T, path string) (recover func()) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc/self/mem, whose first page is unreadable")
	}
	kept := filepath.Join(t.TempDir(), "kept")
	check(t, os.Rename(path, kept))
	check(t, os.Symlink("/proc/self/mem", path))
	return func() {
		if _, err := os.Readlink(path); err == nil { // or else the archive has replaced it
			check(t, os.Rename(kept, path))
		}
	}
}

// Post 2 is withheld here, and post 3 everywhere else. The list is applied while the disk fails its reads.
func TestWithholdingDuringReadErrorsCostsNoOtherText(t *testing.T) {
	for _, name := range []string{"index", "rounds", "apart"} {
		for when, atStart := range map[string]bool{"running": false, "starting": true} {
			t.Run(name+" "+when, func(t *testing.T) {
				dir, log := t.TempDir(), postsLog(2)
				a, list, others := open(t, dir), Withheld{{1, 2}: "why"}, log.Without(log.Rounds[1], "", 3)
				if fill(t, a, log.Rounds); name == "apart" {
					check(t, a.Withhold(Withheld{{1, 1}: "why"}))
				}
				a = open(t, dir)
				index, rounds := a.index.(*os.File), a.rounds.(*os.File)
				recover := func() { a.index, a.rounds = index, rounds }
				switch name {
				case "index":
					a.index = unreadableFile{index}
				case "rounds":
					a.rounds = unreadableFile{rounds}
				case "apart":
					recover = failReads(t, separatePath(dir, 1))
				}
				if atStart {
					a.next, a.newest = 0, nil // as in Open
					check(t, a.load())
				}
				check(t, a.Withhold(list))
				check(t, a.Append(log.Rounds[0]))
				check(t, a.Append(others))
				check(t, a.Fill(others))

				recover()
				a.View(1, func(encoded *io.SectionReader) error {
					if b, _ := io.ReadAll(encoded); bytes.Contains(b, []byte("unlawful 1")) {
						t.Error("the withheld text is served")
					}
					return nil
				})
				for range a.Wanted() {
					check(t, a.Fill(others))
				}
				wantRound(t, a, log.Without(log.Rounds[1], "why", 2))
				if onDisk(dir, "unlawful 1") || a.Damaged() {
					t.Error("the withheld text is left, or the round still counts as damaged")
				}
			})
		}
	}
}

func TestAReadErrorBeyondALostIndexCostsNoText(t *testing.T) {
	for _, name := range []string{"rounds", "apart"} {
		dir, log := t.TempDir(), postsLog(2)
		a := open(t, dir)
		fill(t, a, log.Rounds)
		check(t, a.Withhold(Withheld{{1, 2}: "why"}))
		check(t, a.index.Truncate(0))
		if a.next, a.newest, a.roundsEnd = 0, nil, 0; name == "rounds" {
			a.rounds = unreadableFile{a.rounds.(*os.File)}
		} else {
			failReads(t, separatePath(dir, 1))
		}
		if a.load() == nil {
			t.Errorf("without %s, it would overwrite all after the first %d rounds", name, a.next)
		}
	}
}

// The index is cut short, and the last round that it still has is unreadable.
func TestAReadErrorBeforeAShortIndexsEndCostsNoLaterText(t *testing.T) {
	for _, name := range []string{"rounds", "that round", "index"} {
		dir, log := t.TempDir(), postsLog(4)
		a := open(t, dir)
		fill(t, a, log.Rounds)
		check(t, a.index.Truncate(2*indexEntrySize))
		switch e := must.Get(a.readIndex(1)); name {
		case "rounds":
			a.rounds = unreadableFile{a.rounds.(*os.File)}
		case "that round":
			a.rounds = &badFile{a.rounds.(*os.File), e.Offset, e.end()}
		case "index":
			a.index = unreadableFile{a.index.(*os.File)}
		}
		if a.next, a.newest, a.roundsEnd = 0, nil, 0; a.load() == nil {
			t.Errorf("without %s, it would give up its own copies of rounds 2 and 3", name)
		}
		fill(t, open(t, dir), log.Rounds)
	}
}

// The disk has recovered by the time that the forgotten round is fetched.
func TestAFetchedRoundDoesNotEraseAFullerOriginal(t *testing.T) {
	dir, log := t.TempDir(), postsLog(1)
	a, others := open(t, dir), log.Without(log.Rounds[0], "", 3)
	fill(t, a, log.Rounds)
	a.next, a.unreadTo = 0, 1
	check(t, a.Withhold(Withheld{{0, 2}: "why"}))
	check(t, os.WriteFile(filepath.Join(dir, separateDir), nil, 0o600))
	if a.Append(others) == nil {
		t.Error("it took a round that it could not store")
	}
	check(t, os.Remove(filepath.Join(dir, separateDir)))
	check(t, a.Append(others))
	check(t, a.Fill(others))
	wantRound(t, a, log.Without(log.Rounds[0], "why", 2))

	a.next = 0
	before := must.Get(os.Stat(separatePath(dir, 0)))
	if check(t, a.Withhold(a.withheld)); !os.SameFile(before, must.Get(os.Stat(separatePath(dir, 0)))) {
		t.Error("an unchanged list wrote the file of a forgotten round again")
	}
}

func TestMendingErasesNoOriginalWithoutAWithheldPost(t *testing.T) {
	dir, log := t.TempDir(), postsLog(5)
	fill(t, open(t, dir), log.Rounds)
	a := harms["a bit of two index entries"](t, dir)
	check(t, a.Fill(log.Rounds[1]))
	if !bytes.Contains(must.Get(os.ReadFile(filepath.Join(dir, "rounds"))), []byte("worse 1")) {
		t.Error("the original is erased")
	}
}

func TestALostIndexAndOneDamagedRoundCostNoOtherRoundsText(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	fill(t, open(t, dir), log.Rounds)
	check(t, os.Remove(filepath.Join(dir, "index")))
	flipAt(filepath.Join(dir, "rounds"), 20)
	a := open(t, dir)
	check(t, a.Fill(log.Rounds[0])) // only the damaged round: no peer has the text of round 2
	check(t, a.Append(log.Rounds[0]))
	check(t, a.Append(log.Rounds[1]))
	check(t, a.Append(log.Without(log.Rounds[2], "", 3)))
	wantRound(t, a, log.Rounds[0])
	wantRound(t, a, log.Rounds[1])
	wantRound(t, a, log.Rounds[2])
}

// The file cannot be read at a start. A reader finds it sound before any peer has been asked.
func TestAFileUnreadAtTheStartStillWantsItsTexts(t *testing.T) {
	dir, log := t.TempDir(), postsLog(2)
	a := open(t, dir)
	check(t, a.Append(log.Without(log.Rounds[0], "", 2)))
	check(t, a.Append(log.Rounds[1]))
	recover := failReads(t, separatePath(dir, 0))
	a = open(t, dir)
	recover()
	a.Bytes(0)
	check(t, a.Fill(log.Without(log.Rounds[0], "", 2)))
	if _, total := a.Gaps(0); total != 1 || a.Damaged() || !slices.Equal(a.Wanted(), []uint64{0}) {
		t.Errorf("it knows of %d gaps, and wants %v", total, a.Wanted())
	}
}

func TestWithholdingAnUnreadableRoundEndsItsCopiesAndDownloads(t *testing.T) {
	dir := t.TempDir()
	fill(t, open(t, dir), postsLog(2).Rounds)
	a := open(t, dir)
	rounds, before := a.rounds.(*os.File), a.Revision()
	a.rounds = unreadableFile{rounds}
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	if a.rounds = rounds; a.Revision() == before {
		t.Error("a copy in memory still counts as up to date")
	}
	if a.ReadAt(1, make([]byte, 1), 0) == nil {
		t.Error("a download goes on")
	}
}

// A link to itself fails every read, though not as a bad sector does. So does a wrong owner, unless the test runs as root.
func TestAFileApartThatCannotBeOpenedIsNotReplaced(t *testing.T) {
	for _, when := range []string{"starting", "running"} {
		dir, log := t.TempDir(), postsLog(1)
		a, path, kept := open(t, dir), separatePath(dir, 0), filepath.Join(t.TempDir(), "kept")
		check(t, a.Withhold(Withheld{{0, 2}: "why"}))
		check(t, a.Append(log.Rounds[0]))
		check(t, a.index.Truncate(0))
		check(t, os.Rename(path, kept))
		if err := os.Symlink(path, path); err != nil {
			t.Skip(err)
		}
		if when == "starting" {
			if b, err := Open(dir, secrets.Federation); err == nil {
				b.Close()
				t.Error("it opened without a round that it could not read")
			}
		} else if a.next, a.newest = 0, nil; a.Append(log.Without(log.Rounds[0], "", 3)) == nil {
			t.Error("it took a copy that lacks a text in place of that file")
		}
		if _, err := os.Readlink(path); err != nil {
			t.Fatalf("%s, it replaced the file", when)
		}
		check(t, os.Rename(kept, path))
		wantRound(t, open(t, dir), log.Without(log.Rounds[0], "why", 2))
	}
}

// Rounds 1 and 2 are damaged, and so are the index entries of rounds 1 to 3. A member has put an imitation in round 1.
func TestAnImitationDoesNotEndTheSearchThatSparesSoundRounds(t *testing.T) {
	dir, log := t.TempDir(), postsLog(5)
	a, imitation := open(t, dir), *logOf(2).Rounds[1]
	imitation.Checkpoint = log.Rounds[1].Checkpoint
	fill(t, a, log.Rounds)
	flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(2)).end()-1)
	must.Get(a.rounds.WriteAt(spool.Salt(1).Frame([]byte("damage"), imitation.Bytes()), must.Get(a.readIndex(1)).Offset))
	must.Get(a.index.WriteAt(make([]byte, 3*indexEntrySize), indexEntrySize))
	check(t, open(t, dir).Withhold(Withheld{{1, 2}: "why"}))
	if !onDisk(dir, "worse 3") {
		t.Error("a sound round is erased")
	}
}
