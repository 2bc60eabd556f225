//go:build unix

package datadir

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// unreadable puts a link to itself at path, so that every look through it fails.
func unreadable(path string) {
	must.Get(0, os.RemoveAll(path))
	must.Get(0, os.Symlink(path, path))
}

func TestARoundThatCannotBeLookedAtIsNeitherErasedNorCalledErased(t *testing.T) {
	files := tempDir(t).RoundFiles(nil)
	must.Get(0, files.Write(t.Context(), 5, recordFile, []byte("a text")))
	unreadable(files.path(5, ""))
	if EraseTexts(files.dir.path, 5) == nil {
		t.Error("its texts were called erased")
	}
	err := eraseRounds(files.dir.path, 6, 0, 5)
	if _, gone := os.Readlink(files.path(5, "")); err == nil || gone != nil {
		t.Errorf("erasing gave %v, and the folder %v", err, gone)
	}
	if files.Read(5, recordFile); files.dir.UnreadRecord(5) == nil {
		t.Error("the operator is not told")
	}
	os.Remove(files.path(5, ""))
	if files.Read(5, recordFile); files.dir.UnreadRecord(5) != nil {
		t.Error("the operator is still told")
	}
}

func TestAFolderThatCannotSayWhoseItIsOrOfWhichEraIsLeftAlone(t *testing.T) {
	fed, logger := federationtest.New(federationtest.Options{}).Replaced(1, 10).Federation, slog.New(slog.DiscardHandler)
	for _, name := range []string{ownerFile, homedir.EraFile, eraSnapshotFile(0)} {
		d := must.Get(Open(t.TempDir(), fed, 2, logger))
		files := d.RoundFiles(nil)
		must.Get(0, files.Write(t.Context(), 11, "held", []byte("seeds")))
		d.Close()
		must.Get(0, os.Truncate(d.Path(homedir.EraFile), 1))
		unreadable(d.Path(name))
		if again, err := Open(d.path, fed, 2, logger); err == nil {
			again.Close()
			t.Errorf("it opened without %s", name)
		}
		if _, err := os.Readlink(d.Path(name)); err != nil || must.Get(files.Read(11, "held")) == nil {
			t.Errorf("without %s, it replaced that file or erased the seeds", name)
		}
	}
}

func TestNoWriteIsConfirmedOnceTheLockIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, changes := tempDir(t), 0
		for range 2 { // the lock goes during the first
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if d.Retry(ctx, func() error { changes++; return os.RemoveAll(d.Path("lock")) }) == nil || changes != 1 {
				t.Fatalf("it confirmed a change, or made %d", changes)
			}
		}
	})
}
