package archive

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

func TestALostIndexCostsNoText(t *testing.T) {
	dir, log, list := t.TempDir(), postsLog(7), Withheld{{1, 2}: "why", {2, 2}: "why", {6, 2}: "why"}
	a := open(t, dir)
	fill(t, a, log.Rounds[:4])
	check(t, a.Append(log.Without(log.Rounds[4], "", 1))) // it has no original copy
	check(t, a.Append(log.Rounds[5]))
	check(t, a.Append(log.Rounds[6]))
	check(t, a.Withhold(list))
	check(t, os.Remove(filepath.Join(dir, "index")))

	if a = open(t, dir); !a.Reindexed() || a.NextRound() != 7 {
		t.Fatalf("%d rounds are left of 7", a.NextRound())
	}
	list[Place{3, 2}] = "why"
	check(t, a.Withhold(list))
	check(t, a.Append(log.Publish("later")))
	a = open(t, dir)
	for n, r := range log.Rounds {
		if n == 4 {
			r = log.Without(r, "", 1)
		} else if list[Place{r.Number, 2}] != "" {
			r = log.Without(r, "why", 2)
		}
		wantRound(t, a, r)
	}
	if onDisk(dir, "unlawful 3") || a.Reindexed() {
		t.Error("a withheld text is left, or the index was written twice")
	}
}

// Round 2 is damaged, and the index is lost. Round 1 has only an original, round 3 only a file apart.
func TestReindexingGoesOnPastDamage(t *testing.T) {
	for name, harm := range map[string]func(a *Archive, at int64){
		"its length": func(a *Archive, at int64) { flipAt(filepath.Join(a.dir, "rounds"), at+2) },
		"its text":   func(a *Archive, at int64) { flipAt(filepath.Join(a.dir, "rounds"), at+100) },
		"its file apart": func(a *Archive, _ int64) {
			check(t, a.Withhold(Withheld{{2, 1}: "why"}))
			flipAt(separatePath(a.dir, 2), 100)
		},
		"a file apart, beside its original": func(a *Archive, _ int64) { check(t, a.writeSeparate(2, nil)); flipAt(separatePath(a.dir, 2), 1) },
		"its original, beside a file apart": func(a *Archive, at int64) {
			check(t, a.writeSeparate(2, must.Get(a.Bytes(2))))
			flipAt(filepath.Join(a.dir, "rounds"), at+2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, log := t.TempDir(), postsLog(7)
			a, third := open(t, dir), log.Without(log.Rounds[3], "", 1)
			fill(t, a, log.Rounds[:3])
			for _, r := range []*record.Round{third, log.Rounds[4], log.Rounds[5]} {
				check(t, a.Append(r))
			}
			harm(a, must.Get(a.readIndex(2)).Offset)
			check(t, os.Remove(filepath.Join(dir, "index")))

			a = open(t, dir)
			if _, err := a.Bytes(5); err != nil || !a.Reindexed() {
				t.Fatalf("%d rounds are left of 6: %v", a.NextRound(), err)
			}
			wanted := slices.Contains(a.Wanted(), 2)
			if _, err := a.Bytes(2); wanted != (err != nil) {
				t.Errorf("it wants %v, and reading round 2 gives %v", a.Wanted(), err)
			}
			wantRound(t, a, third)
			check(t, a.Withhold(Withheld{{2, 2}: "why"}))
			fetchWanted(t, a, log)
			check(t, a.Append(log.Rounds[6]))
			a = open(t, dir)
			for n, r := range log.Rounds {
				if n == 2 {
					r = log.Without(r, "why", 2)
				}
				wantRound(t, a, r)
			}
			if _, err := a.Leaves(0, 7); err != nil || onDisk(dir, "unlawful 2") {
				t.Errorf("a withheld text is left, or the leaves give %v", err)
			}
		})
	}
}

func TestTheSearchTakesOnlyALaterCosignedRound(t *testing.T) {
	a, log := open(t, t.TempDir()), postsLog(4)
	frame := func(n uint64, r *record.Round) []byte { return spool.Salt(n).Frame(nil, r.Bytes()) }
	decoys := slices.Concat(frame(0, log.Rounds[0]), frame(1, log.Sign(log.Rounds[1].Record, 1, 2, 3, 4)),
		frame(1, log.Rounds[2]), spool.Salt(1).Frame(nil, log.Rounds[1].Bytes()[:50]))
	if a.cosigned(0, log.Rounds[1].Bytes()) != nil {
		t.Error("it takes one round for another")
	}
	for before := searchBlock - searchPrefix - 1; before <= searchBlock; before++ {
		file := slices.Concat(decoys, make([]byte, before-len(decoys)), frame(3, log.Rounds[3]))
		if o := a.nextOriginal(bytes.NewReader(file), 1, 0); o.round == nil || o.round.Number != 3 || o.offset != int64(before) {
			t.Errorf("it misses the round at %d", before)
		}
	}
}

func TestReindexingTakesOnlyTheArchivesOwnRounds(t *testing.T) {
	log, fork := postsLog(3), logOf(3)
	for name, r := range map[string]*record.Round{
		"a fork": fork.Rounds[2], "four signers": log.Sign(log.Rounds[2].Record, 1, 2, 3, 4), "another round": log.Rounds[0],
	} {
		dir := t.TempDir()
		a := open(t, dir)
		fill(t, a, log.Rounds[:2])
		check(t, a.writeSeparate(2, r.Bytes()))
		if a = open(t, dir); a.NextRound() != 2 || a.reindexed > 0 {
			t.Errorf("it took %s", name)
		}
	}
}

// The disk fails to read the newest rounds at a start. The peers' copies lack a text. Then the disk recovers.
func TestAReadErrorAtTheStartCostsNoText(t *testing.T) {
	for _, name := range []string{"index", "rounds"} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, restart), func(t *testing.T) {
				dir, log := t.TempDir(), postsLog(6)
				fill(t, open(t, dir), log.Rounds[:5])
				a := open(t, dir)
				f := map[string]*file{"index": &a.index, "rounds": &a.rounds}[name]
				sound := (*f).(*os.File)
				from := map[string]int64{"index": 2 * indexEntrySize, "rounds": must.Get(a.readIndex(2)).Offset}[name]
				*f = &badFile{sound, from, must.Get(sound.Stat()).Size()}
				a.next = 0 // as in Open
				check(t, a.load())
				check(t, a.Append(log.Sign(log.Rounds[2].Record, 1, 2, 3, 4, 5, 6, 7))) // longer than its original
				check(t, a.Append(log.Without(log.Rounds[3], "why", 2)))
				check(t, a.Append(log.Without(log.Rounds[4], "why", 2)))
				check(t, a.Append(log.Rounds[5]))
				check(t, a.Withhold(nil))
				if name == "index" { // the rounds are found without it
					wantRound(t, a, log.Rounds[3])
					wantRound(t, a, log.Rounds[4])
				} else if !slices.Equal(a.Wanted(), []uint64{3, 4}) {
					t.Errorf("it wants %v", a.Wanted())
				}

				if *f = sound; restart {
					a = open(t, dir)
				} else {
					check(t, a.Fill(log.Without(log.Rounds[3], "why", 2)))
					wantRound(t, a, log.Rounds[3])
				}
				check(t, a.Withhold(Withheld{{2, 2}: "why"}))
				for _, r := range log.Rounds[3:] {
					wantRound(t, a, r)
				}
				if onDisk(dir, "unlawful 2") {
					t.Error("a withheld text is left")
				}
			})
		}
	}
}

func TestAnUnreadRoundKeepsItsPlaceInAFileThatWasCutShort(t *testing.T) {
	dir, log := t.TempDir(), postsLog(4)
	fill(t, open(t, dir), log.Rounds[:3])
	a := open(t, dir)
	check(t, a.rounds.Truncate(must.Get(a.readIndex(1)).Offset))
	sound := a.index.(*os.File)
	a.index = &badFile{sound, 2 * indexEntrySize, 3 * indexEntrySize}
	a.next = 0 // as in Open
	check(t, a.load())
	a.index = sound
	fill(t, a, log.Rounds)
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	wantRound(t, open(t, dir), log.Rounds[3])
}

func TestAnUnreadRoundIsNotTakenUnlessItsCopyIsWritten(t *testing.T) {
	dir, log := t.TempDir(), postsLog(2)
	fill(t, open(t, dir), log.Rounds)
	a := open(t, dir)
	a.index, a.next = &badFile{a.index.(*os.File), indexEntrySize, 1 << 40}, 0
	check(t, a.load())
	check(t, os.MkdirAll(separatePath(dir, 1)+".new/x", 0o700))
	if a.Append(log.Rounds[1]) == nil || a.NextRound() != 1 {
		t.Error("the failure went unreported")
	}
}

// A tiringReader fails after some reads.
type tiringReader struct {
	io.ReaderAt
	left int
}

func (r *tiringReader) ReadAt(p []byte, offset int64) (int, error) {
	if r.left--; r.left < 0 {
		return 0, io.ErrNoProgress
	}
	return r.ReaderAt.ReadAt(p, offset)
}

func TestAnOriginalIsFoundInALongFile(t *testing.T) {
	zeros := make([]byte, 3*durable.BlockSize)
	file := slices.Concat(zeros, spool.Salt(1).Frame(nil, []byte("a round")), zeros)
	if b, offset, _ := findOriginal(&tiringReader{bytes.NewReader(file), 100}, 1, 0); string(b) != "a round" || offset != int64(len(zeros)) {
		t.Errorf("it finds %q at %d", b, offset)
	}
}
