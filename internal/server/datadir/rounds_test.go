package datadir

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"runtime"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// tempDir returns an empty data folder, which is locked.
func tempDir(t testing.TB) *Dir {
	d := &Dir{path: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
	d.claim = must.Get(durable.Hold(d.path))
	t.Cleanup(d.Close)
	return d
}

// A round cuts its records up without looking at their length.
func TestARoundGetsOnlyRecordsOfItsSize(t *testing.T) {
	dir, identity := tempDir(t), federationtest.New(federationtest.Options{}).Key(1).Identity
	files := dir.RoundFiles(identity)
	files.Load(t.Context(), 5, "held", 3)
	files.Append(t.Context(), 5, "held", nil, []byte("one"), []byte("no"), []byte("three"), []byte("two"))
	records, err := dir.RoundFiles(identity).Load(t.Context(), 5, "held", 3)
	if got := string(bytes.Join(records, []byte(" "))); got != "one two" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	if all := must.Get(dir.RoundFiles(identity).Load(t.Context(), 5, "held", 0)); len(all) != 5 {
		t.Errorf("without a size it got %q", all)
	}
}

func TestOnlyTheRecordOutlastsErasureAndOnlyUntilTheArchiveHasIt(t *testing.T) {
	files := tempDir(t).RoundFiles(nil)
	for _, name := range []fileName{{4, round.RecordFile}, {5, round.RecordFile}, {5, "held"}, {6, "held"}, {7, "held"}} {
		must.Get(0, files.Write(t.Context(), name.round, name.file, []byte("data")))
	}
	must.Get(0, files.Erase(t.Context(), 7, 5))
	for name, want := range map[fileName]bool{{4, ""}: false, {5, round.RecordFile}: true, {5, "held"}: false, {6, ""}: false, {7, "held"}: true} {
		if _, err := os.Stat(files.path(name.round, name.file)); (err == nil) != want {
			t.Errorf("%v should be left: %v; its error is %v", name, want, err)
		}
	}
	must.Get(0, files.Erase(t.Context(), 7, 6))
	if _, err := os.Stat(files.path(5, "")); err == nil {
		t.Error("round 5 is in the archive, and still has a folder")
	}
}

// The others can end the era with a copy of its last round that lacks a text.
func TestTheRecordOutlastsItsEraUntilTheArchiveHasIt(t *testing.T) {
	founding, path, logger := federationtest.New(federationtest.Options{}), t.TempDir(), slog.New(slog.DiscardHandler)
	d := must.Get(Open(path, founding.Federation, 2, logger))
	for _, file := range []string{round.RecordFile, "held"} {
		must.Get(0, d.RoundFiles(nil).Write(t.Context(), 9, file, []byte("data")))
	}
	d.Close()
	d = must.Get(Open(path, founding.Replaced(1, 10).Federation, 2, logger))
	defer d.Close()
	files := d.RoundFiles(nil)
	if record, held := must.Get(files.Read(9, round.RecordFile)), must.Get(files.Read(9, "held")); record == nil || held != nil {
		t.Errorf("the new era has the record %q, and the seeds %q", record, held)
	}
	if must.Get(0, files.Erase(t.Context(), 10, 10)); must.Get(files.Read(9, round.RecordFile)) != nil {
		t.Error("round 9 is in the archive, and still has its record")
	}
}

// An open file stands for the blocks that deleting or truncating it frees.
func TestTextsAreOverwrittenAfterACrashAndAtTheEndOfAnEra(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot remove an open file")
	}
	const text = "an unlawful text"
	for file, act := range map[string]func(*RoundFiles) error{
		round.RecordFile + ".new": func(f *RoundFiles) error { return f.Write(t.Context(), 5, round.RecordFile, nil) },
		round.RecordFile: func(f *RoundFiles) error {
			log := recordtest.New(federationtest.New(federationtest.Options{}))
			a := must.Get(archive.Open(f.dir.Path(ArchiveDir), log.Federation.Federation))
			defer a.Close()
			for range 6 {
				must.Get(0, a.Append(log.Publish()))
			}
			return EraseAllEras(f.dir.path, anyFederation)
		},
	} {
		files := tempDir(t).RoundFiles(nil)
		must.Get(0, files.Write(t.Context(), 5, file, []byte(text)))
		old := must.Get(os.Open(files.path(5, file)))
		defer old.Close()
		must.Get(0, act(files))
		if left := must.Get(io.ReadAll(old)); !bytes.Equal(left, make([]byte, len(text))) {
			t.Errorf("%s was not overwritten, and has %q", file, left)
		}
	}
}

func TestAnUnreadableFileIsNotTakenForAMissingOne(t *testing.T) {
	files := tempDir(t).RoundFiles(nil)
	if data, err := files.Read(5, "file"); data != nil || err != nil {
		t.Errorf("a missing file: %q, %v", data, err)
	}
	must.Get(0, os.MkdirAll(files.path(5, "file"), 0o700))
	if _, err := files.Read(5, "file"); err == nil {
		t.Error("a folder was read as a file")
	}
}
