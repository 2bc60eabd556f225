package datadir

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

// b1f8cdc wrote the owner's line once, and refuses a file that has it twice.
func TestARefusedFolderKeepsItsOwnerFile(t *testing.T) {
	dir, fed := t.TempDir(), federationtest.New(federationtest.Options{Seed: "upgrade"}).Federation
	path, logger := filepath.Join(dir, ownerFile), slog.New(slog.DiscardHandler)
	must.Get(Open(dir, fed, 2, logger)).Close()
	twice := must.Get(os.ReadFile(path))
	once := twice[:len(twice)/2]
	must.Get(0, os.WriteFile(path, once, 0o600))
	must.Get(0, os.Mkdir(filepath.Join(dir, LogDir), 0o700))
	must.Get(0, os.WriteFile(filepath.Join(dir, LogDir, "0000000000000000.log"), must.Get(os.ReadFile("../../upgrade/testdata/segment.bin")), 0o600))
	_, err := Open(dir, fed, 2, logger)
	if after := must.Get(os.ReadFile(path)); err != upgrade.ErrUnprepared || !bytes.Equal(after, once) {
		t.Errorf("it said %v, and left %q", err, after)
	}
}

func TestNoFlippedBitChangesAFoldersOwner(t *testing.T) {
	dir, fed := t.TempDir(), federationtest.New(federationtest.Options{}).Federation
	path := filepath.Join(dir, ownerFile)
	opens := func(server int, content []byte) bool {
		must.Get(0, os.WriteFile(path, content, 0o600))
		d, err := Open(dir, fed, server, slog.New(slog.DiscardHandler))
		if err == nil {
			d.Close()
		}
		return err == nil
	}
	must.Get(Open(dir, fed, 2, slog.New(slog.DiscardHandler))).Close()
	sound := must.Get(os.ReadFile(path))
	if once := sound[:len(sound)/2]; opens(3, once) || opens(3, sound) || !opens(2, once) {
		t.Error("a sound file does not name its owner")
	}
	digit := bytes.Index(sound, []byte(" 2 ")) + 1
	for _, at := range []int{0, digit, len(sound)/2 - 2, len(sound)/2 - 1, len(sound)/2 + digit, len(sound) - 1} {
		damaged := slices.Clone(sound)
		damaged[at] ^= 1
		if opens(5, damaged) || !opens(2, damaged) || !bytes.Equal(must.Get(os.ReadFile(path)), sound) {
			t.Errorf("with byte %d flipped, the owner has changed or the file is not mended", at)
		}
	}
}
