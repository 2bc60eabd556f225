package datadir

import (
	"crypto/sha256"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// oldProgramsFolder fills a folder with a log of cd2b45a. It returns the next era, whose snapshot is "signed".
func oldProgramsFolder(path string) *federation.Federation {
	must.Get(0, os.MkdirAll(filepath.Join(path, LogDir), 0o700))
	segment := must.Get(os.ReadFile("../../upgrade/testdata/segment.bin"))
	must.Get(0, os.WriteFile(filepath.Join(path, LogDir, "0000000000000000.log"), segment, 0o600))
	return eraAfter(federationtest.New(federationtest.Options{Seed: "upgrade"}))
}

func eraAfter(founding *federationtest.Federation) *federation.Federation {
	key, change := founding.Newcomer(1, federationtest.Addresses{})
	return founding.Succeeded(federation.Succession{Change: change, First: 10, SnapshotHash: sha256.Sum256([]byte("signed"))}, key).Federation
}

func TestAnUpgradeErasesOnlyALogThatALaterEraIsKnownToFollow(t *testing.T) {
	for snapshot, want := range map[string]int{"": 1, "another": 1, "signed": 0} {
		path := t.TempDir()
		next := oldProgramsFolder(path)
		if snapshot != "" {
			must.Get(0, os.WriteFile(filepath.Join(path, eraSnapshotFile(1)), []byte(snapshot), 0o600))
		}
		must.Get(Open(path, next, 2, slog.New(slog.DiscardHandler))).Close()
		if kept := must.Get(filepath.Glob(filepath.Join(path, "aside-1", "*.log"))); len(kept) != want {
			t.Errorf("with the snapshot %q, it has kept %q", snapshot, kept)
		}
		if permit := must.Get(os.ReadFile(filepath.Join(path, homedir.PermitFile))); !homedir.Permits(permit, next, 2) || homedir.Permits(permit, next, 3) {
			t.Errorf("the permit %q is not for this key alone", permit)
		}
	}
}

// The first permit is from an older init, with a backup unpacked over it. The second is the operator's.
func TestAnEmptyPermitCountsOnlyWhereTheServerHasRun(t *testing.T) {
	path := t.TempDir()
	permit := filepath.Join(path, homedir.PermitFile)
	for _, stays := range []bool{false, true} {
		must.Get(0, os.WriteFile(permit, nil, 0o600))
		must.Get(Open(path, anyFederation, 2, slog.New(slog.DiscardHandler))).Close()
		if homedir.Missing(permit) == stays {
			t.Errorf("the permit stays: %v", !stays)
		}
	}
}
