package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// A badFile can neither read nor write a range, as with a bad sector.
type badFile struct {
	*os.File
	from, to int64
}

func (f *badFile) touches(b []byte, at int64) bool { return at < f.to && f.from < at+int64(len(b)) }

func (f *badFile) ReadAt(b []byte, at int64) (int, error) {
	if f.touches(b, at) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, at)
}

func (f *badFile) WriteAt(b []byte, at int64) (int, error) {
	if f.touches(b, at) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(b, at)
}

// harms each damage round 1, and some also round 2, in the archive that they open.
var harms = map[string]func(t *testing.T, dir string) *Archive{
	"a bit of the round": func(t *testing.T, dir string) *Archive {
		flipAt(filepath.Join(dir, "rounds"), must.Get(open(t, dir).readIndex(1)).end()-1)
		return open(t, dir)
	},
	"a bit of two index entries": func(t *testing.T, dir string) *Archive {
		flipAt(filepath.Join(dir, "index"), indexEntrySize+20)
		flipAt(filepath.Join(dir, "index"), 2*indexEntrySize+20)
		return open(t, dir)
	},
	"a bad sector in the index": func(t *testing.T, dir string) *Archive {
		a := open(t, dir)
		a.index = &badFile{a.index.(*os.File), indexEntrySize, 3 * indexEntrySize}
		return a
	},
	"a bad sector in the round": func(t *testing.T, dir string) *Archive {
		a := open(t, dir)
		end := must.Get(a.readIndex(1)).end()
		a.rounds = &badFile{a.rounds.(*os.File), end - 1, end}
		return a
	},
}

func flipAt(path string, at int64) {
	b := must.Get(os.ReadFile(path))
	b[at] ^= 1
	must.Get(0, os.WriteFile(path, b, 0o600))
}

func fetchWanted(t *testing.T, a *Archive, log *recordtest.Log) {
	t.Helper()
	for len(a.Wanted()) > 0 {
		n := a.Wanted()[0]
		if check(t, a.Fill(log.Rounds[n])); slices.Contains(a.Wanted(), n) {
			t.Fatalf("round %d is still wanted", n)
		}
	}
}

func TestADamagedRoundIsMendedFromACopy(t *testing.T) {
	log := postsLog(5)
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			sound := open(t, dir)
			fill(t, sound, log.Rounds)
			leaves := must.Get(sound.Leaves(0, 5))
			a := harm(t, dir)
			if _, err := a.Bytes(1); !errors.Is(err, errCorrupt) || !a.Damaged() {
				t.Fatalf("the damage is not met: %v", err)
			}
			fetchWanted(t, a, log)
			for _, a := range []*Archive{a, open(t, dir)} {
				fill(t, a, log.Rounds)
				if got, err := a.Leaves(0, 5); !reflect.DeepEqual(got, leaves) || a.Damaged() {
					t.Errorf("the leaves differ, or the damage is still reported: %v", err)
				}
			}
		})
	}
}

func TestADamagedRoundIsNotMendedFromAFalseCopy(t *testing.T) {
	log, fork := postsLog(5), recordtest.New(secrets)
	fork.Publish("other")
	other := fork.Publish("history")
	for _, evidence := range []string{"its index entry", "the next round"} {
		dir := t.TempDir()
		a := open(t, dir)
		fill(t, a, log.Rounds)
		if evidence == "its index entry" {
			flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(1)).end()-1)
			flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(2)).end()-1)
		} else {
			flipAt(filepath.Join(dir, "index"), indexEntrySize+20)
		}
		a = open(t, dir)
		for _, r := range []*record.Round{other, log.Sign(log.Rounds[1].Record, 1, 2, 3, 4)} {
			if err := a.Fill(r); err == nil || !slices.Contains(a.Wanted(), 1) {
				t.Errorf("against %s, it takes a round with the signers %v", evidence, r.Signers())
			}
		}
	}
}

// Damage must neither keep the list from being applied, nor hide a copy of the text from it.
func TestWithholdingFromADamagedRound(t *testing.T) {
	log, list := postsLog(5), Withheld{{1, 2}: "why"}
	for name, harm := range harms {
		for _, mendedFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, mendedFirst), func(t *testing.T) {
				dir := t.TempDir()
				fill(t, open(t, dir), log.Rounds)
				a := harm(t, dir)
				if a.Bytes(1); mendedFirst {
					fetchWanted(t, a, log)
				}
				// What lies in a bad sector can be neither overwritten nor read.
				_, inBadSector := a.rounds.(*badFile)
				if check(t, a.Withhold(list)); onDisk(dir, "unlawful 1") && !inBadSector {
					t.Error("the text is left")
				}
				fetchWanted(t, a, log)
				wantRound(t, a, log.Without(log.Rounds[1], "why", 2))
				for _, n := range []int{0, 2, 3, 4} {
					wantRound(t, a, log.Rounds[n])
				}
				if _, erased, err := Peek(dir, 1); !inBadSector && (!erased || err != nil || onDisk(dir, "unlawful 1")) {
					t.Errorf("the text is back: %v", err)
				}
			})
		}
	}
}

func TestAPassingErrorCostsNoText(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	fill(t, open(t, dir), log.Rounds)
	a := harms["a bad sector in the round"](t, dir)
	a.Bytes(1)
	a.rounds = a.rounds.(*badFile).File
	check(t, a.Fill(log.Without(log.Rounds[1], "a liar's copy", 1, 2, 3)))
	if wantRound(t, a, log.Rounds[1]); a.Damaged() {
		t.Error("it still reports damage")
	}
}

func TestOpenForgetsABadSectorButNotABadDisk(t *testing.T) {
	a := open(t, t.TempDir())
	fill(t, a, logOf(3).Rounds)
	file := a.index.(*os.File)
	a.index = &badFile{file, indexEntrySize, 1 << 40}
	if err := a.recover(3); err != nil || a.NextRound() != 1 || a.Dropped() != 2 {
		t.Errorf("%v, with %d rounds left and %d dropped", err, a.NextRound(), a.Dropped())
	}
	if err := a.recover(2 * maxUnreadable); !errors.Is(err, syscall.EIO) {
		t.Errorf("with hundreds of rounds unreadable: %v", err)
	}
}

// An error that is not damage is reported. It never leads to forgetting or overwriting a round.
func TestOtherErrorsAreNotDamage(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	fill(t, open(t, dir), log.Rounds)
	a := open(t, dir)
	check(t, a.Withhold(Withheld{{0, 2}: "why"}))
	a.rounds.Close()
	if _, err := a.Bytes(1); !errors.Is(err, os.ErrClosed) || a.Damaged() {
		t.Errorf("reading: %v", err)
	}
	a = open(t, dir)
	a.index.Close()
	if err := a.recover(1); !errors.Is(err, os.ErrClosed) {
		t.Errorf("opening: %v", err)
	}
	flipAt(separatePath(dir, 0), 20)
	if err := a.Withhold(Withheld{{0, 2}: "why"}); !errors.Is(err, os.ErrClosed) || !onDisk(dir, "worse 0") {
		t.Errorf("withholding from a damaged round: %v", err)
	}
}

func TestOnlyWithholdingOverwritesADamagedRound(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	fill(t, open(t, dir), log.Rounds)
	a := open(t, dir)
	a.index = &badFile{a.index.(*os.File), indexEntrySize, 3 * indexEntrySize}
	if check(t, a.Fill(log.Rounds[1])); !onDisk(dir, "worse 2") {
		t.Error("mending one round overwrote the next")
	}
	if check(t, a.Withhold(Withheld{{2, 2}: "why"})); onDisk(dir, "unlawful 2") {
		t.Error("the newest round's text is left")
	}
	wantRound(t, a, log.Rounds[0])
}

func TestNothingBeyondTheArchiveIsMended(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	a := open(t, dir)
	fill(t, a, log.Rounds[:2])
	must.Get(a.index.WriteAt(make([]byte, indexEntrySize), 2*indexEntrySize)) // a torn append
	if _, err := a.Leaves(0, 3); !errors.Is(err, ErrNotFound) || !errors.Is(a.Fill(log.Rounds[2]), ErrNotFound) || a.Damaged() {
		t.Errorf("the torn entry counts as a damaged round: %v", err)
	}
}

func TestAListThatNamesNoPostErasesNothing(t *testing.T) {
	dir, log := t.TempDir(), postsLog(2)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	check(t, a.Withhold(Withheld{{0, 2}: "why", {1, 9}: "no such post"}))
	wantRound(t, open(t, dir), log.Rounds[1])
	if a.Revision() != 1 {
		t.Errorf("%d rounds have changed", a.Revision())
	}
}

// A disk that fails every read for some seconds may come back with the last copy of a text.
func TestAnUnreadableRoundIsNotReplacedByACopyWithFewerTexts(t *testing.T) {
	for _, name := range []string{"index", "rounds"} {
		dir, log := t.TempDir(), postsLog(3)
		fill(t, open(t, dir), log.Rounds)
		a := open(t, dir)
		f := map[string]*file{"index": &a.index, "rounds": &a.rounds}[name]
		sound := (*f).(*os.File)
		*f = &badFile{sound, 0, 1 << 40}
		check(t, a.Fill(log.Without(log.Rounds[1], "why", 2)))
		if name == "index" { // the round is found without it
			wantRound(t, a, log.Rounds[1])
		} else if !slices.Contains(a.Wanted(), 1) {
			t.Errorf("without its %s, the round is no longer wanted", name)
		}
		*f = sound
		for _, r := range log.Rounds {
			wantRound(t, a, r)
		}
	}
}

// A text that is withheld here, or whose bytes are wrong for good, is no reason to refuse a copy.
func TestADamagedRoundIsReplacedByACopyThatCostsNoText(t *testing.T) {
	log := postsLog(3)
	for name, list := range map[string]Withheld{"a bad sector in the round": {{1, 2}: "why"}, "a bit of the round": nil} {
		dir := t.TempDir()
		fill(t, open(t, dir), log.Rounds)
		if list == nil {
			flipIn(filepath.Join(dir, "rounds"), "unlawful 1", 0)
		}
		a := harms[name](t, dir)
		check(t, a.Withhold(list))
		check(t, a.Fill(log.Without(log.Rounds[1], "another reason", 2)))
		wantRound(t, a, log.Without(log.Rounds[1], list[Place{1, 2}], 2))
	}
}

func TestADiskThatHasGoneAwayIsNotOverwritten(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	fill(t, open(t, dir), log.Rounds)
	a := open(t, dir)
	a.index, a.next = &badFile{a.index.(*os.File), 0, 1 << 40}, 2*maxUnreadable
	if err := a.Withhold(Withheld{{1, 2}: "why"}); !errors.Is(err, errGone) {
		t.Errorf("withholding: %v", err)
	}
	fill(t, open(t, dir), log.Rounds)
}

// The disk fails its reads for a while, and a reader asks for a round with a post that is withheld here.
func TestErasingOneRoundWithoutItsIndexEntrySparesTheOthers(t *testing.T) {
	for _, erasedBefore := range []bool{false, true} {
		for _, roundsFailToo := range []bool{false, true} {
			dir, log, list := t.TempDir(), postsLog(6), Withheld{{2, 2}: "why"}
			fill(t, open(t, dir), log.Rounds)
			a := open(t, dir)
			check(t, a.Withhold(Withheld{{1, 2}: "why", {3, 2}: "why"})) // which leaves zeros on either side
			if list[Place{1, 2}], list[Place{3, 2}] = "why", "why"; erasedBefore {
				check(t, a.Withhold(list))
			}
			index, rounds := a.index.(*os.File), a.rounds.(*os.File)
			if a.index = (&badFile{index, 0, 1 << 40}); roundsFailToo {
				a.rounds = unreadableFile{rounds}
			}
			a.withheld = list
			if err := a.mend(log.Rounds[2], true); (err != nil) != roundsFailToo || !roundsFailToo && onDisk(dir, "unlawful 2") {
				t.Errorf("erased before %v, rounds fail too %v: %v, or the text is left", erasedBefore, roundsFailToo, err)
			}
			a.index, a.rounds = index, rounds
			for _, n := range []int{0, 4, 5} {
				wantRound(t, a, log.Rounds[n])
			}
		}
	}
}

// An unreadableFile still takes writes.
type unreadableFile struct{ *os.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }
