package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// flipIn flips a bit so many bytes after the beginning of a text.
func flipIn(path, text string, after int) {
	flipAt(path, int64(bytes.Index(must.Get(os.ReadFile(path)), []byte(text))+after))
}

// Every peer withholds post 3. A bit flips elsewhere in the only copy that has it. A start forgets round 2, which is the newest.
func TestDamageElsewhereInARoundCostsNoLastCopyOfAText(t *testing.T) {
	log := postsLog(3)
	for _, n := range []uint64{1, 2} {
		for _, apart := range []bool{false, true} {
			for place, after := range map[string]int{"another text": 0, "its length": -1, "the proof": 40} {
				t.Run(fmt.Sprint(n, apart, place), func(t *testing.T) {
					dir := t.TempDir()
					a, path := open(t, dir), filepath.Join(dir, "rounds")
					if fill(t, a, log.Rounds); apart {
						check(t, a.Withhold(Withheld{{n, 1}: "for a while"}))
						check(t, a.Withhold(nil))
						check(t, a.Fill(log.Rounds[n]))
						path = separatePath(dir, n)
					}
					flipIn(path, fmt.Sprint("unlawful ", n), after)
					a, peers := open(t, dir), log.Without(log.Rounds[n], "why", 3)
					if n == a.NextRound() {
						check(t, a.Append(peers))
					} else {
						check(t, a.Fill(peers))
					}
					wantRound(t, a, log.Rounds[n])
					wantRound(t, open(t, dir), log.Rounds[n])
				})
			}
		}
	}
}

// The list is applied at each start, before any peer has sent a copy of the damaged round.
func TestWithholdingFromADamagedRoundSparesItsOtherTexts(t *testing.T) {
	list := Withheld{{1, 2}: "why"}
	for _, c := range []struct {
		rounds        int
		withheldFirst bool
	}{{3, false}, {3, true}, {2, true}} {
		dir, log := t.TempDir(), postsLog(c.rounds)
		a := open(t, dir)
		if fill(t, a, log.Rounds); c.withheldFirst {
			check(t, a.Withhold(list))
			flipAt(separatePath(dir, 1), int64(len(must.Get(os.ReadFile(separatePath(dir, 1))))-9))
		} else {
			flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(1)).end()-9)
		}
		for range 2 {
			a = open(t, dir)
			check(t, a.Withhold(list))
			if _, err := a.Bytes(1); err == nil || onDisk(dir, "unlawful 1") {
				t.Fatalf("the damaged round is served, or the text is left: %v", err)
			}
		}
		before := must.Get(os.Stat(separatePath(dir, 1)))
		if check(t, a.Withhold(list)); !os.SameFile(before, must.Get(os.Stat(separatePath(dir, 1)))) {
			t.Error("what is left is written again, which a full disk would refuse")
		}
		if peers := log.Without(log.Rounds[1], "another reason", 3); a.NextRound() == 1 {
			check(t, a.Append(peers))
		} else {
			check(t, a.Fill(peers))
		}
		wantRound(t, open(t, dir), log.Without(log.Rounds[1], "why", 2))
	}
}

func TestWithholdingFromAnEarlierRoundSparesAForgottenOne(t *testing.T) {
	for _, alsoLater := range []bool{false, true} {
		dir, log := t.TempDir(), postsLog(3)
		fill(t, open(t, dir), log.Rounds)
		flipIn(filepath.Join(dir, "rounds"), "unlawful 2", 40)
		a, list := open(t, dir), Withheld{{1, 2}: "why"}
		if alsoLater {
			list[Place{2, 2}] = "why"
		}
		if check(t, a.Withhold(list)); onDisk(dir, "unlawful 1") || onDisk(dir, "unlawful 2") == alsoLater {
			t.Fatalf("with %v, a withheld text is left, or another is lost", list)
		} else if !alsoLater {
			check(t, a.Append(log.Without(log.Rounds[2], "another reason", 3)))
			wantRound(t, open(t, dir), log.Rounds[2])
		}
	}
}

// Such bytes say nothing of where the withheld post is.
func TestWithholdingKeepsNothingOfAnotherRoundInADamagedRoundsPlace(t *testing.T) {
	dir, log := t.TempDir(), postsLog(4)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	check(t, a.Withhold(Withheld{{1, 2}: "why", {2, 2}: "why"}))
	check(t, os.WriteFile(separatePath(dir, 1), spool.Salt(0).Frame(nil, log.Rounds[0].Bytes()), 0o600))
	check(t, open(t, dir).Withhold(Withheld{{1, 2}: "why", {2, 2}: "why"}))
	if _, err := os.Stat(separatePath(dir, 1)); err == nil {
		t.Error("the file is left")
	}
}

func TestWithholdingFromARoundThatDoesNotParseSparesItsOtherTexts(t *testing.T) {
	knownbug.Mark(t, "damaged-withheld")
	dir, log := t.TempDir(), postsLog(3)
	a := open(t, dir)
	fill(t, a, log.Rounds)
	flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(0)).end()+spool.HeaderSize)
	a = open(t, dir)
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	check(t, a.Fill(log.Without(log.Rounds[1], "another reason", 3)))
	wantRound(t, open(t, dir), log.Without(log.Rounds[1], "why", 2))
}

// A start forgets round 2, which is the newest and is damaged. It then applies a list that names only round 1.
func TestWithholdingFromAnEarlierRoundSparesAForgottenRoundsTexts(t *testing.T) {
	for name, list := range map[string]Withheld{"nothing": nil, "a post": {{1, 2}: "why"}} {
		t.Run(name, func(t *testing.T) {
			dir, log := t.TempDir(), postsLog(3)
			a := open(t, dir)
			fill(t, a, log.Rounds)
			check(t, a.Withhold(list))
			flipIn(filepath.Join(dir, "rounds"), "unlawful 2", 0)
			a = open(t, dir)
			check(t, a.Withhold(list))
			check(t, a.Append(log.Without(log.Rounds[2], "why", 3)))
			wantRound(t, a, log.Rounds[2])
		})
	}
}
