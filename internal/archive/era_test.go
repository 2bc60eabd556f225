package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// Rounds 3 to 5 are of a later era. The index is lost, and the federation's file is from an old backup.
func TestAnOldFederationFileAndALostIndexCostNoRound(t *testing.T) {
	for name, damaged := range map[string][]uint64{"no damage": nil, "damage at the change": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			dir, log := t.TempDir(), postsLog(3)
			log.Federation = secrets.Replaced(1, 3)
			for range 3 {
				log.Publish("later")
			}
			a := open(t, dir)
			check(t, a.Learn(log.Federation.Federation))
			fill(t, a, log.Rounds)
			for _, n := range damaged {
				flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(n)).Offset+2)
			}
			check(t, os.Remove(filepath.Join(dir, "index")))

			if a, err := Open(dir, secrets.Federation); err == nil { // it learns of the era, and fetches what it lacks
				if a.NextRound() < uint64(len(log.Rounds)) {
					t.Errorf("it opens with only %d rounds, and would overwrite the rest", a.NextRound())
				}
				check(t, a.Learn(log.Federation.Federation))
				for _, r := range log.Rounds[a.NextRound():] {
					check(t, a.Append(log.Without(r, "", 1)))
				}
				a.Close()
			} else if !strings.Contains(err.Error(), "newer federation.toml") {
				t.Errorf("the advice is: %v", err)
			}
			a = must.Get(Open(dir, log.Federation.Federation))
			defer a.Close()
			wantRound(t, a, log.Rounds[5])
		})
	}
}

// Members can fill a round with what looks like another. If a crash tears that round, the server must still start.
func TestNoImitationPassesForARoundOfALaterEra(t *testing.T) {
	log, other := postsLog(3), logOf(3)
	twoLiars, copied := *log.Sign(log.Rounds[2].Record, 6, 7), *log.Rounds[2]
	copied.Checkpoint = log.Rounds[1].Checkpoint
	renumbered := *other.Rounds[2]
	renumbered.Checkpoint = bytes.Replace(copied.Checkpoint, []byte("\n2\n"), []byte("\n3\n"), 1)
	dir := t.TempDir()
	a := open(t, dir)
	fill(t, a, log.Rounds[:2])
	frame := func(b []byte) []byte { return spool.Salt(2).Frame(nil, b) }
	must.Get(a.rounds.WriteAt(slices.Concat(frame(twoLiars.Bytes()), frame(copied.Bytes()), frame(renumbered.Bytes())), a.roundsEnd))
	check(t, os.Remove(filepath.Join(dir, eraFile))) // which would refute any imitation
	fill(t, open(t, dir), log.Rounds)
}

// A member has copied round 2's checkpoint into what looks like another round 2, inside round 3. Both rounds are damaged.
func TestAnImitationAmongDamagedRoundsRefusesNoStart(t *testing.T) {
	log, imitation := postsLog(3), *logOf(3).Rounds[2]
	imitation.Checkpoint = log.Rounds[2].Checkpoint
	dir := t.TempDir()
	a := open(t, dir)
	fill(t, a, log.Rounds)
	flipAt(filepath.Join(dir, "rounds"), must.Get(a.readIndex(2)).Offset+2)
	must.Get(a.rounds.WriteAt(spool.Salt(2).Frame([]byte("what is left of round 3"), imitation.Bytes()), a.roundsEnd))
	check(t, os.Remove(filepath.Join(dir, "index")))
	a, err := Open(dir, secrets.Federation)
	check(t, err)
	a.Close()
}

// The index is lost, and the federation's file is old. Only a sound file that names that era may excuse the later rounds.
func TestRoundsOfALaterEraAreKeptWithoutASoundEraFile(t *testing.T) {
	for name, harm := range map[string]func(path string){
		"an older program's archive": func(path string) { check(t, os.Remove(path)) },
		"damaged":                    func(path string) { flipAt(path, spool.HeaderSize+4) },
		"empty":                      func(path string) { check(t, os.Truncate(path, 0)) },
		"unreadable":                 func(path string) { check(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700))) },
		"of a later version": func(path string) {
			check(t, os.WriteFile(path, spool.Plain.Frame(nil, []byte{eraVersion + 1, 0, 0, 0, 0}), 0o600))
		},
	} {
		dir, log := t.TempDir(), postsLog(2)
		log.Federation = secrets.Replaced(1, 2)
		log.Publish("later")
		a := open(t, dir)
		check(t, a.Learn(log.Federation.Federation))
		fill(t, a, log.Rounds)
		harm(filepath.Join(dir, eraFile))
		check(t, os.Remove(filepath.Join(dir, indexFile)))
		if a, err := Open(dir, secrets.Federation); err == nil {
			a.Close()
			t.Errorf("%s: it would write over the later era", name)
		}
		a = must.Get(Open(dir, log.Federation.Federation))
		defer a.Close()
		for _, r := range log.Rounds {
			wantRound(t, a, r)
		}
	}
}

func TestAnOlderArchiveGetsItsEraFileBeforeItsNextRound(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	fill(t, open(t, dir), log.Rounds[:2])
	path := filepath.Join(dir, eraFile)
	check(t, errors.Join(os.Remove(path), os.MkdirAll(path+".new/x", 0o700)))
	a := open(t, dir)
	if a.Append(log.Rounds[2]) == nil || a.NextRound() != 2 || onDisk(dir, "unlawful 2") {
		t.Error("a round is written before its era")
	}
	check(t, os.RemoveAll(path+".new"))
	check(t, a.Append(log.Rounds[2]))
	if a = open(t, dir); a.NextRound() != 3 || a.mayHaveLaterEra() {
		t.Error("the era is still not known")
	}
	check(t, os.MkdirAll(path+".new/x", 0o700)) // it is written once in an era
	check(t, a.Append(log.Publish("later")))
}
