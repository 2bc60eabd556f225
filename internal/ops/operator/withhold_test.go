package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// stoppedMirror returns the folder of a mirror that has one round, of two posts.
func stoppedMirror(t *testing.T) archiveHome {
	dir, fed := t.TempDir(), federationtest.New(federationtest.Options{})
	h := archiveHome{dir, dir}
	must.Get(0, os.WriteFile(filepath.Join(dir, homedir.FederationFile), fed.Marshal(), 0o600))
	a := must.Get(archive.Open(h.archivePath(), fed.Federation))
	defer a.Close()
	must.Get(0, a.Append(recordtest.New(fed).Publish("one", "two")))
	return h
}

func TestWithholdGivesUpAnArchiveOnlyLast(t *testing.T) {
	h := stoppedMirror(t)
	rounds := filepath.Join(h.archivePath(), "rounds")
	must.Get(0, os.Remove(rounds))
	must.Get(0, os.Mkdir(rounds, 0o700))
	said := h.erase(t.Context(), archive.Place{Post: 1}, "why").Error()
	if mend := strings.Index(said, "mend the cause"); mend < 0 || strings.Index(said, "delete") < mend || !strings.Contains(said, "only it has") {
		t.Errorf("it says: %s", said)
	}
}

// Applying the list reports no error, as with a bad sector, and yet the text is still there.
func TestWithholdBelievesOnlyTheDisk(t *testing.T) {
	h, place := stoppedMirror(t), archive.Place{Post: 1}
	if err := h.erase(t.Context(), place, "why"); err == nil || !strings.Contains(err.Error(), "NOT show it as erased") {
		t.Errorf("it says: %v", err)
	}
	must.Get(Withhold(t.Context(), h.home, place, "why"))
}

// Until `federation apply`, only the mirror in a newcomer's data folder has the federation's file.
func TestANewcomerWithholdsWhileItsMirrorIsStopped(t *testing.T) {
	home := t.TempDir()
	must.Get(0, os.Rename(stoppedMirror(t).home, filepath.Join(home, homedir.DataDir)))
	must.Get(0, os.WriteFile(filepath.Join(home, homedir.SettingsFile), nil, 0o600))
	if _, err := Withhold(t.Context(), home, archive.Place{Post: 1}, "why"); err != nil {
		t.Error(err)
	}
}

// cd2b45a lifts a withholding by deleting its entry, and its list has no version.
func TestAnUndoByTheOldProgramOutlastsTheUpgrade(t *testing.T) {
	knownbug.Mark(t, "old-undo")
	h, place := stoppedMirror(t), archive.Place{Post: 1}
	must.Get(Withhold(t.Context(), h.home, place, "why"))
	must.Get(0, os.Remove(filepath.Join(h.archivePath(), "notices.toml")))
	must.Get(0, os.WriteFile(h.listPath(), []byte("withheld = []\n"), 0o600))
	if must.Get(0, h.applyList()); h.erased(place, "why") {
		t.Error("the post is withheld again")
	}
}

// No program of today has run in this folder, and cd2b45a refuses a list with a version.
func TestWithholdLeavesAnOldMirrorAListThatItCanRead(t *testing.T) {
	knownbug.Mark(t, "old-mirror-list")
	h := stoppedMirror(t)
	Withhold(t.Context(), h.home, archive.Place{Post: 1}, "why") // it may refuse
	if list, _ := os.ReadFile(h.listPath()); strings.Contains(string(list), "version") {
		t.Error("the list has a version")
	}
}
