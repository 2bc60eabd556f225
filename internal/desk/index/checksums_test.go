package index

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestNoDamagedPageHidesAPost(t *testing.T) {
	dir, texts := t.TempDir(), make([]string, 400)
	for i := range texts {
		texts[i] = fmt.Sprint("tip", KeyOf(fmt.Sprint(i)))
	}
	x := must.Get(Open(dir))
	must.Get(0, x.Add(Round{Texts: texts}))
	must.Get(0, x.Close())
	sound := must.Get(os.ReadFile(filepath.Join(dir, file)))
	for at := pageSize; at <= len(sound); at += pageSize {
		dir, altered := t.TempDir(), append([]byte{}, sound...)
		clear(altered[at-200 : at-sumSize])
		must.Get(0, os.WriteFile(filepath.Join(dir, file), altered, 0o600))
		x := must.Get(Open(dir))
		next, _, _ := x.Next(t.Context()) // zero if the index has been begun anew
		hits, err := x.Search(t.Context(), Search{Query: must.Get(query.Parse("tip*"))})
		if x.Close(); next > 0 && len(hits) != len(texts) && !damaged(err) {
			t.Errorf("with page %d damaged, there are %d hits: %v", at/pageSize, len(hits), err)
		}
	}
}

// loggedIndex returns an index of two rounds, all of which is in its log. The main file has it too.
func loggedIndex(t *testing.T) (x *Index, dir string) {
	dir = t.TempDir()
	x = must.Get(Open(dir))
	t.Cleanup(func() { x.Close() })
	must.Get(0, x.Add(Round{Texts: []string{"tip one"}}))
	must.Get(0, x.Add(Round{Number: 1, Texts: []string{"tip two"}}))
	must.Get(x.writer.Exec(`PRAGMA wal_checkpoint`))
	return x, dir
}

// SQLite would drop the log from the damage on, and lay what is left over the newer pages of the main file.
func TestADamagedLogIsNotReplayedInPartAfterACrash(t *testing.T) {
	_, dir := loggedIndex(t)
	main, log := must.Get(os.ReadFile(filepath.Join(dir, file))), must.Get(os.ReadFile(filepath.Join(dir, file+"-wal")))
	rounds := func(log []byte) uint64 {
		dir := t.TempDir()
		must.Get(0, os.WriteFile(filepath.Join(dir, file), main, 0o600))
		must.Get(0, os.WriteFile(filepath.Join(dir, file+"-wal"), log, 0o600))
		x := must.Get(Open(dir))
		defer x.Close()
		next, _, err := x.Next(t.Context())
		return must.Get(next, err)
	}
	stale := slices.Clone(log[len(log)-frameSize:])
	stale[8]++
	if sound, withStale := rounds(log), rounds(slices.Concat(log, stale)); sound != 2 || withStale != 2 {
		t.Fatalf("a sound log gives %d rounds, and %d before a frame of an earlier log", sound, withStale)
	}
	last := len(log) - frameSize
	for _, at := range []int{16, 31, logHeaderSize, logHeaderSize + 100, last, last + 4, last + 8, last + 16, len(log) - 1} {
		altered := slices.Clone(log)
		altered[at] ^= 1
		if n := rounds(altered); n != 0 {
			t.Errorf("with byte %d of %d damaged, the index is kept, with %d rounds", at, len(log), n)
		}
	}
}

func TestADamagedPageOfTheLogNeverReachesTheMainFile(t *testing.T) {
	x, dir := loggedIndex(t)
	must.Get(0, x.Add(Round{Number: 2, Texts: []string{"harbour"}}))
	log := filepath.Join(dir, file+"-wal")
	must.Get(0, os.WriteFile(log, bytes.ReplaceAll(must.Get(os.ReadFile(log)), []byte("harbour"), []byte("harbous")), 0o600))
	if _, err := x.writer.Exec(`PRAGMA wal_checkpoint`); !damaged(err) {
		t.Errorf("the log was copied: %v", err)
	}
}
