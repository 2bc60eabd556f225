package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/record"
)

// A gap is not a fork, and must not be reported as one.
func TestRoundsOutOfTurn(t *testing.T) {
	a, log := open(t, t.TempDir()), logOf(4)
	fill(t, a, log.Rounds[:2])
	if err := a.Append(log.Rounds[0]); err != nil || a.Next() != 2 {
		t.Errorf("an old round: %v, and the next is %d", err, a.Next())
	}
	if err := a.Append(log.Rounds[3]); err == nil || !strings.Contains(err.Error(), "not the next") {
		t.Errorf("a gap: %v", err)
	}
}

// The ranges come from readers' requests for tiles.
func TestRangesBeyondTheArchive(t *testing.T) {
	a := open(t, t.TempDir())
	fill(t, a, logOf(2).Rounds)
	for _, count := range []int{-1, 3} {
		if _, err := a.Leaves(0, count); !errors.Is(err, ErrNotFound) {
			t.Errorf("%d leaves: %v", count, err)
		}
	}
	for _, level := range []int{-1, tileLevels + 1} {
		if _, err := a.Hashes(level, 0, 0); !errors.Is(err, ErrNotFound) {
			t.Errorf("level %d: %v", level, err)
		}
	}
}

func TestTilesAreNotMadeFromADamagedIndex(t *testing.T) {
	dir := t.TempDir()
	a := open(t, dir)
	fill(t, a, logOf(2).Rounds)
	if err := os.WriteFile(filepath.Join(dir, "index"), make([]byte, 2*entrySize), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := a.Leaves(0, 2); !errors.Is(err, errDamaged) {
		t.Errorf("leaves: %v", err)
	}
	if _, err := a.Hashes(0, 0, 2); !errors.Is(err, errDamaged) {
		t.Errorf("hashes: %v", err)
	}
}

func TestEntriesWithAGoodChecksumAndBadContents(t *testing.T) {
	leaf := make([]byte, record.LeafSize)
	later := bytes.Clone((&entry{Leaf: leaf}).bytes()[:entrySize-4])
	later[0]++
	for name, b := range map[string][]byte{
		"a later version": binary.BigEndian.AppendUint32(later, crc32.ChecksumIEEE(later)),
		"a far offset":    (&entry{Leaf: leaf, Offset: 1 << 62}).bytes(),
		"a long round":    (&entry{Leaf: leaf, Length: record.MaxRound + 1}).bytes(),
	} {
		if _, err := parseEntry(b); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
}
