package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

// A gap is not a fork, and must not be reported as one.
func TestRoundsOutOfTurn(t *testing.T) {
	a, log := open(t, t.TempDir()), logOf(4)
	fill(t, a, log.Rounds[:2])
	if err := a.Append(log.Rounds[0]); err != nil || a.NextRound() != 2 {
		t.Errorf("an old round: %v, and the next is %d", err, a.NextRound())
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
	if err := os.WriteFile(filepath.Join(dir, "index"), make([]byte, 2*indexEntrySize), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := a.Leaves(0, 2); !errors.Is(err, errCorrupt) {
		t.Errorf("leaves: %v", err)
	}
	if _, err := a.Hashes(0, 0, 2); !errors.Is(err, errCorrupt) {
		t.Errorf("hashes: %v", err)
	}
}

func TestIndexEntriesWithAGoodChecksumAndBadContents(t *testing.T) {
	leaf := make([]byte, record.LeafSize)
	later := (&indexEntry{Leaf: leaf}).bytes()[spool.HeaderSize:]
	later[0]++
	for name, b := range map[string][]byte{
		"a later version":   spool.Plain.Frame(nil, later),
		"a negative offset": (&indexEntry{Leaf: leaf, Offset: -1}).bytes(),
		"a far offset":      (&indexEntry{Leaf: leaf, Offset: 1 << 62}).bytes(),
		"a long round":      (&indexEntry{Leaf: leaf, Length: 2 * record.MaxRound}).bytes(),
	} {
		if _, err := parseIndexEntry(b); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
}

// Five servers can sign a post that no reader would parse, and the archive could
// then not be opened again.
func TestARoundThatCannotBeReadBackIsNotKept(t *testing.T) {
	a, r := open(t, t.TempDir()), logOf(0).Record("a")
	r.Posts[0].Text = "\xff"
	body := fmt.Appendf(nil, "%s\n1\n%s\n", secrets.Origin(), tlog.RecordHash(r.Leaf(secrets.Federation)))
	var lines [federation.Size][]byte
	for i := range lines {
		lines[i], _ = record.Cosign(secrets.Federation, secrets.Key(i+1), body, r.Closed)
	}
	if err := a.Append(&record.Round{Record: r, Checkpoint: record.Assemble(body, lines)}); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("Append: %v", err)
	}
}
