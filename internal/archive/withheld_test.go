package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// postsLog has rounds in which post 2 of round n is "unlawful n".
func postsLog(rounds int) *recordtest.Log {
	log := recordtest.New(secrets)
	for n := range rounds {
		log.Publish("fair", fmt.Sprint("unlawful ", n), fmt.Sprint("worse ", n))
	}
	return log
}

func onDisk(dir, text string) (found bool) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		b, _ := os.ReadFile(path)
		found = found || bytes.Contains(b, []byte(text))
		return nil
	})
	return found
}

func wantRound(t *testing.T, a *Archive, want *record.Round) {
	t.Helper()
	if b, err := a.Bytes(want.Number); err != nil || !bytes.Equal(b, want.Bytes()) {
		t.Fatalf("round %d is %q, %v", want.Number, b, err)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAWithheldTextLeavesTheDisk(t *testing.T) {
	for _, n := range []uint64{0, 5, 7} { // old, in memory, and the newest
		dir, log := t.TempDir(), postsLog(9)
		a, text := open(t, dir), fmt.Sprint("unlawful ", n)
		fill(t, a, log.Rounds[:8])
		a.rounds.WriteAt([]byte(text), a.roundsEnd+5000) // as a forgotten round leaves it
		if _, originalErased, err := Peek(dir, n); originalErased || err != nil || !onDisk(dir, text) {
			t.Fatal("nothing to erase:", err)
		}
		check(t, a.Withhold(Withheld{{n, 2}: "why"}))
		check(t, a.Fill(log.Rounds[n]))
		wantRound(t, a, log.Without(log.Rounds[n], "why", 2))
		if _, originalErased, err := Peek(dir, n); !originalErased || err != nil || onDisk(dir, text) || a.Wanted() != nil {
			t.Fatalf("round %d is not erased: %v", n, err)
		}
		check(t, a.Withhold(Withheld{{n, 2}: "why", {n, 3}: "why"}))
		check(t, a.Append(log.Rounds[8]))

		a = open(t, dir)
		wantRound(t, a, log.Without(log.Rounds[n], "why", 2, 3))
		if gaps, total := a.Gaps(1); onDisk(dir, fmt.Sprint("worse ", n)) || total != 2 || !slices.Equal(gaps, []Gap{{n, 2, "why"}}) {
			t.Fatalf("after a second post: %v of %d", gaps, total)
		}
		check(t, a.Withhold(nil))
		if !slices.Equal(a.Wanted(), []uint64{n}) {
			t.Fatalf("off the list, it wants %v", a.Wanted())
		}
		check(t, a.Fill(log.Rounds[n]))
		fill(t, open(t, dir), log.Rounds)
		if a.Wanted() != nil {
			t.Fatalf("it still wants %v", a.Wanted())
		}
	}
}

func TestCatchingUpKeepsOnlyItsOwnNotices(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	a := open(t, dir)
	check(t, a.Withhold(Withheld{{0, 2}: "why", {0, 9}: "no such post"}))
	check(t, a.Append(log.Rounds[0]))
	check(t, a.Append(log.Without(log.Rounds[1], "a liar's words", 1)))
	check(t, a.Append(log.Rounds[2]))
	a = open(t, dir)
	wantRound(t, a, log.Without(log.Rounds[0], "why", 2))
	wantRound(t, a, log.Without(log.Rounds[1], "", 1))
	if onDisk(dir, "unlawful 0") || onDisk(dir, "liar") || !slices.Equal(a.Wanted(), []uint64{1}) || !log.Rounds[0].Complete() {
		t.Errorf("it wants %v", a.Wanted())
	}
	if _, _, err := Peek(dir, 3); !errors.Is(err, ErrNotFound) || !errors.Is(a.Fill(postsLog(4).Rounds[3]), ErrNotFound) {
		t.Errorf("a round to come: %v", err)
	}
}

// Each write fails in turn, half done or done, and then the power does.
func TestACrashWhileWithholding(t *testing.T) {
	log, list := postsLog(3), Withheld{{1, 2}: "why"}
	want := log.Without(log.Rounds[1], "why", 2)
	for step := -1; step < 2; step++ {
		for _, landed := range []bool{false, true} {
			dir := t.TempDir()
			a, steps, path := open(t, dir), step, filepath.Join(dir, "rounds")
			fill(t, a, log.Rounds)
			rounds := &faultyFile{a.rounds.(*os.File), &steps, landed, must.Get(os.ReadFile(path))}
			a.rounds = rounds
			if step < 0 { // the round's own file is not finished
				os.MkdirAll(separatePath(dir, 1)+".new/x", 0o700)
			}
			if a.Withhold(list) == nil {
				t.Fatalf("step %d: the failure went unreported", step)
			}
			if !landed {
				os.WriteFile(path, rounds.synced, 0o600)
			}
			os.WriteFile(separatePath(dir, 2)+".new", []byte("unlawful 1"), 0o600)

			a = open(t, dir)
			if r, err := a.readRound(1); err != nil || a.NextRound() != 3 || r.Digest(secrets.Federation) != want.Digest(secrets.Federation) {
				t.Fatalf("step %d: after the crash: %v", step, err)
			}
			check(t, a.Withhold(list))
			wantRound(t, a, want)
			wantRound(t, a, log.Rounds[0])
			wantRound(t, a, log.Rounds[2])
			if onDisk(dir, "unlawful 1") || a.Damaged() {
				t.Errorf("step %d: the text is left, or the archive is damaged", step)
			}
		}
	}
}

func TestADamagedRoundApartIsNeverServed(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	check(t, a.Withhold(Withheld{{0, 2}: "why", {2, 2}: "why"}))
	os.Rename(separatePath(dir, 2), separatePath(dir, 0))
	a = open(t, dir)
	if _, _, err := Peek(dir, 0); !errors.Is(err, errCorrupt) || !a.Damaged() || a.NextRound() != 2 {
		t.Errorf("%v, with %d rounds", err, a.NextRound())
	}
	check(t, a.Withhold(Withheld{{0, 1}: "why"}))
	if _, err := a.Bytes(0); !errors.Is(err, errCorrupt) || !slices.Equal(a.Wanted(), []uint64{0}) {
		t.Errorf("after withholding: %v, and it wants %v", err, a.Wanted())
	}
}

func TestWhatChangesNothingWritesNothing(t *testing.T) {
	dir, log := t.TempDir(), postsLog(2)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	check(t, a.Withhold(Withheld{{0, 2}: "why", {1, 9}: "no such post"}))
	revision := a.Revision()
	check(t, a.Fill(log.Rounds[0]))
	wantRound(t, open(t, dir), log.Rounds[1])
	if a.Revision() != revision {
		t.Error("a copy with nothing new was stored")
	}
}

// Rounds that Open forgets are fetched again. Their separate files give them texts, and are then gone.
func TestForgottenRoundsLeaveNoFileApart(t *testing.T) {
	dir, log := t.TempDir(), postsLog(4)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	check(t, a.Withhold(Withheld{{1, 2}: "why", {2, 2}: "why", {3, 2}: "why"}))
	os.Truncate(filepath.Join(dir, "index"), indexEntrySize)
	flipAt(filepath.Join(dir, "rounds"), 20) // without round 0, the others cannot be kept
	if err := a.eraseOriginal(1); err == nil {
		t.Error("it overwrote a place that it could not find")
	}
	a = open(t, dir)
	if _, total := a.Gaps(0); total > 0 {
		t.Error("it reports the gaps of rounds that it lacks")
	}
	if check(t, a.Withhold(Withheld{{3, 3}: "why"})); onDisk(dir, "worse 3") {
		t.Error("a forgotten round keeps a text that is withheld")
	}
	fill(t, a, log.Rounds[:2])
	check(t, a.Append(log.Without(log.Rounds[2], "", 3)))
	wantRound(t, a, log.Rounds[2])
	check(t, a.Withhold(nil))
	check(t, a.Append(log.Without(log.Rounds[3], "", 1)))
	wantRound(t, a, log.Rounds[3])
	if len(must.Get(os.ReadDir(filepath.Join(dir, separateDir)))) > 0 {
		t.Error("a file is left")
	}
}

func TestNothingUnreadableIsStored(t *testing.T) {
	dir, log := t.TempDir(), postsLog(2)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	if a.Withhold(Withheld{{0, 2}: "\xff"}) == nil {
		t.Error("a reason that is not UTF-8")
	}
	wantRound(t, open(t, dir), log.Rounds[0])
	check(t, a.writeSeparate(0, []byte("junk")))
	if open(t, dir).Withhold(Withheld{{0, 2}: "why"}) == nil {
		t.Error("a round that does not parse")
	}
}
