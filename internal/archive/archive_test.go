package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

var secrets = federationtest.New(federationtest.Options{})

func open(t testing.TB, dir string) *Archive {
	t.Helper()
	a, err := Open(dir, secrets.Federation)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	return a
}

func logOf(rounds int) *recordtest.Log {
	log := recordtest.New(secrets)
	for n := range rounds {
		log.Publish(strings.Repeat("x", n%100+1))
	}
	return log
}

// fill appends what a lacks of rounds, and checks that it then has exactly those.
func fill(t *testing.T, a *Archive, rounds []*record.Round) {
	t.Helper()
	for _, r := range rounds {
		if err := a.Append(r); err != nil {
			t.Fatal(err)
		}
	}
	for _, r := range rounds {
		if b, err := a.Bytes(r.Number); err != nil || !bytes.Equal(b, r.Bytes()) {
			t.Fatalf("round %d reads back wrong: %v", r.Number, err)
		}
	}
	if _, err := a.Bytes(uint64(len(rounds))); !errors.Is(err, ErrNotFound) {
		t.Fatalf("the round after the last: %v", err)
	}
}

func TestReopen(t *testing.T) {
	dir, log := t.TempDir(), logOf(12)
	for _, n := range []int{0, 1, 7, 12} {
		a := open(t, dir)
		if n > 0 {
			r := log.Rounds[a.NextRound()]
			if body, _, err := a.Draft(&r.Record); err != nil || !bytes.HasPrefix(r.Checkpoint, body) {
				t.Fatalf("wrong draft of round %d: %v", r.Number, err)
			}
		}
		fill(t, a, log.Rounds[:n])
		a.Close()
	}
	if _, err := Open(dir, federationtest.New(federationtest.Options{}).Federation); !errors.Is(err, record.ErrOtherFederation) {
		t.Errorf("opened for another federation: %v", err)
	}
}

func TestRefuses(t *testing.T) {
	a, log, fork := open(t, t.TempDir()), logOf(4), recordtest.New(secrets)
	fill(t, a, log.Rounds[:2])
	fork.Publish("other")
	fork.Publish()
	for name, r := range map[string]*record.Round{
		"a gap": log.Rounds[3], "four signers": log.Sign(log.Rounds[2].Record, 1, 2, 3, 4), "a fork": fork.Publish(),
	} {
		if a.Append(r) == nil {
			t.Errorf("appended %s", name)
		}
	}
	fill(t, a, log.Rounds)
}

func TestWait(t *testing.T) {
	a, done := open(t, t.TempDir()), make(chan error)
	go func() { done <- a.Wait(t.Context(), 2) }()
	fill(t, a, logOf(3).Rounds)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := <-done; err != nil || a.Wait(ended, 2) != nil || a.Wait(ended, 3) == nil {
		t.Errorf("Wait does not follow the archive (%v)", err)
	}
}

// A faultyFile fails one step, and remembers what a loss of power would leave.
type faultyFile struct {
	*os.File
	steps  *int // until the failure
	landed bool // the failing step takes effect all the same
	synced []byte
}

func (d *faultyFile) fails() bool { *d.steps--; return *d.steps == -1 }

func (d *faultyFile) WriteAt(b []byte, offset int64) (int, error) {
	if !d.fails() {
		return d.File.WriteAt(b, offset)
	}
	if !d.landed {
		b = b[:len(b)/2]
	}
	n, _ := d.File.WriteAt(b, offset)
	return n, syscall.ENOSPC
}

func (d *faultyFile) Sync() (err error) {
	if d.fails() {
		err = syscall.EIO
	}
	if err == nil || d.landed {
		d.synced, _ = os.ReadFile(d.Name())
	}
	return err
}

func TestFailedWritesAndPowerLoss(t *testing.T) {
	log := logOf(4)
	for step := range 4 {
		for _, landed := range []bool{false, true} {
			t.Run(fmt.Sprint(step, landed), func(t *testing.T) {
				a, steps := open(t, t.TempDir()), 2*4+step
				rounds, index := &faultyFile{a.rounds.(*os.File), &steps, landed, nil}, &faultyFile{a.index.(*os.File), &steps, landed, nil}
				a.rounds, a.index = rounds, index
				afterPowerLoss := func() *Archive {
					dir := t.TempDir()
					os.WriteFile(filepath.Join(dir, "rounds"), rounds.synced, 0o600)
					os.WriteFile(filepath.Join(dir, "index"), index.synced, 0o600)
					return open(t, dir)
				}
				fill(t, a, log.Rounds[:2])
				// The failed attempt is longer than the one that replaces it.
				if a.Append(log.Sign(log.Rounds[2].Record, 1, 2, 3, 4, 5, 6, 7)) == nil || a.NextRound() != 2 {
					t.Fatal("the failure went unreported")
				}
				if next := afterPowerLoss().NextRound(); next < 2 {
					t.Fatalf("%d rounds are left of 2", next)
				}
				fill(t, a, log.Rounds)
				if b := afterPowerLoss(); b.NextRound() != 4 {
					t.Fatalf("%d rounds are left of 4", b.NextRound())
				} else {
					fill(t, b, log.Rounds)
				}
			})
		}
	}
}

// Files cut short, as by a copy taken while the server ran, lose only their end. An index loses nothing.
func TestFilesCutShort(t *testing.T) {
	log := logOf(5)
	for _, name := range []string{"rounds", "index"} {
		for _, tenths := range []int64{0, 3, 5, 9} {
			dir := t.TempDir()
			fill(t, open(t, dir), log.Rounds)
			info, _ := os.Stat(filepath.Join(dir, name))
			os.Truncate(filepath.Join(dir, name), info.Size()*tenths/10)
			a := open(t, dir)
			if a.NextRound() != map[string]uint64{"rounds": uint64(tenths / 2), "index": 5}[name] {
				t.Errorf("%d tenths of %s hold %d rounds", tenths, name, a.NextRound())
			}
			fill(t, a, log.Rounds)
		}
	}
}

func TestDamageIsNeverServed(t *testing.T) {
	for _, name := range []string{"rounds", "index"} {
		dir := t.TempDir()
		fill(t, open(t, dir), logOf(3).Rounds)
		b, _ := os.ReadFile(filepath.Join(dir, name))
		b[100] ^= 1
		os.WriteFile(filepath.Join(dir, name), b, 0o600)
		a := open(t, dir)
		if _, err := a.Bytes(0); !errors.Is(err, errCorrupt) || a.NextRound() != 3 {
			t.Errorf("with %s damaged: %v, and %d rounds", name, err, a.NextRound())
		}
	}
}

func TestARoundIsNotServedForAnother(t *testing.T) {
	dir := t.TempDir()
	fill(t, open(t, dir), logOf(3).Rounds)
	b, _ := os.ReadFile(filepath.Join(dir, "index"))
	copy(b, b[indexEntrySize:2*indexEntrySize])
	os.WriteFile(filepath.Join(dir, "index"), b, 0o600)
	if _, err := open(t, dir).Bytes(0); !errors.Is(err, errCorrupt) {
		t.Errorf("round 0, with round 1's place in the index: %v", err)
	}
}

// Level 2 begins at 65,536 rounds, too many to sign here, so this checks the
// index entries of made-up rounds at those positions.
func TestUpperTileLevels(t *testing.T) {
	a := open(t, t.TempDir())
	r := &record.Round{Record: record.Record{Number: 3<<16 - 1}, Proof: make(record.Proof, 17)}
	want := tlog.RecordHash(r.Leaf(a.Federation()))
	for i := range 16 {
		r.Proof[i][0] = byte(i)
		want = tlog.NodeHash(r.Proof[i], want)
	}
	a.index.WriteAt(a.indexEntryFor(r, 0, 0).bytes(), int64(r.Number)*indexEntrySize) // a sparse file
	a.next = r.Number + 1
	if got, err := a.Hashes(2, 2, 1); err != nil || got[0] != want {
		t.Errorf("Hashes = %v, %v", got, err)
	}
	for _, beyond := range [][3]int{{2, 3, 1}, {3, 0, 1}, {4, 0, 1}, {64, 0, 1}, {0, -1, 2}} {
		if _, err := a.Hashes(beyond[0], uint64(beyond[1]), beyond[2]); !errors.Is(err, ErrNotFound) {
			t.Errorf("Hashes%v: %v", beyond, err)
		}
	}
}

func FuzzParseLocator(f *testing.F) {
	r := logOf(1).Rounds[0]
	f.Add((&Archive{directory: federation.NewDirectory(secrets.Federation)}).indexEntryFor(r, 0, len(r.Bytes())).bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		b = append(b, make([]byte, indexEntrySize)...)[:indexEntrySize]
		if e, err := parseIndexEntry(b); err == nil && !bytes.Equal(e.bytes(), b) {
			t.Fatal("two encodings of one locator")
		}
	})
}

func TestOpenTellsDamageFromATornAppend(t *testing.T) {
	log := logOf(3)
	flip := func(fromEnd int) func([]byte) []byte {
		return func(b []byte) []byte { b[len(b)-fromEnd] ^= 1; return b }
	}
	for _, test := range []struct {
		name, file    string
		change        func([]byte) []byte
		next, dropped uint64
		reindexed     bool
	}{
		{"a torn round", "rounds", func(b []byte) []byte { return append(b, b[:100]...) }, 3, 0, false},
		{"a torn locator", "index", func(b []byte) []byte { return b[:len(b)-1] }, 3, 0, false},
		{"a locator of zeros", "index", func(b []byte) []byte { return append(b, make([]byte, indexEntrySize)...) }, 3, 0, false},
		{"a corrupt round", "rounds", flip(1), 2, 1, false},
		{"no rounds", "rounds", func([]byte) []byte { return nil }, 0, 3, false},
		{"two corrupt locators", "index", func(b []byte) []byte { return flip(1)(flip(1 + int(indexEntrySize))(b)) }, 3, 0, true},
	} {
		dir := t.TempDir()
		fill(t, open(t, dir), log.Rounds)
		b, _ := os.ReadFile(filepath.Join(dir, test.file))
		os.WriteFile(filepath.Join(dir, test.file), test.change(b), 0o600)
		a := open(t, dir)
		if a.NextRound() != test.next || a.Dropped() != test.dropped || a.Reindexed() != test.reindexed {
			t.Errorf("%s: %d rounds are left, and %d count as damaged", test.name, a.NextRound(), a.Dropped())
		}
		fill(t, a, log.Rounds)
	}
}
