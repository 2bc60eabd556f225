package operator

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/withhold"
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
	h, place := stoppedMirror(t), archive.Place{Post: 1}
	must.Get(Withhold(t.Context(), h.home, place, "why"))
	must.Get(0, os.RemoveAll(filepath.Join(h.archivePath(), "notices.toml")))
	must.Get(0, os.WriteFile(h.listPath(), []byte("withheld = []\n"), 0o600))
	if must.Get(0, h.applyList()); h.erased(place, "why") {
		t.Error("the post is withheld again")
	}
}

// No program of today has run in this folder, and cd2b45a refuses a list with a version.
func TestWithholdLeavesAnOldMirrorAListThatItCanRead(t *testing.T) {
	h := stoppedMirror(t)
	must.Get(Withhold(t.Context(), h.home, archive.Place{Post: 1}, "why"))
	must.Get(Withhold(t.Context(), h.home, archive.Place{Post: 2}, "why"))
	must.Get(Restore(h.home, archive.Place{Post: 1}))
	list := string(must.Get(os.ReadFile(h.listPath())))
	if strings.Contains(list, "version") || strings.Contains(list, "serial") || strings.Contains(list, "lifted") || strings.Count(list, "post =") != 1 {
		t.Errorf("the list is\n%s", list)
	}
}

// Once a mirror of today has run in the folder, such a list is a restored one, and lifts nothing.
func TestAnOldListLiftsNothingInAFolderThatWasAdopted(t *testing.T) {
	h, place := stoppedMirror(t), archive.Place{Post: 1}
	must.Get(Withhold(t.Context(), h.home, place, "why"))
	must.Get(mirror.Open(h.home, must.Get(federation.Load(filepath.Join(h.home, homedir.FederationFile))))).Close()
	must.Get(0, os.WriteFile(h.listPath(), []byte("withheld = []\n"), 0o600))
	if must.Get(0, h.applyList()); !h.erased(place, "why") {
		t.Error("the post is no longer withheld")
	}
}

func TestWithholdInACopyOfAHomeReportsNoSuccess(t *testing.T) {
	home, place := t.TempDir(), archive.Place{Post: 1}
	must.Get(0, os.Rename(stoppedMirror(t).home, filepath.Join(home, homedir.DataDir)))
	port := portOf(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(health.Status{Version: 1, Home: "another"})
	})
	listen := homedir.Listen{Clients: ":1", Peers: ":2", Web: ":3", Private: string(port)}
	must.Get(0, homedir.WriteHome(home, federation.NewServerKey(), homedir.Settings{Listen: listen}))
	if said, err := Withhold(t.Context(), home, place, "why"); err == nil || !strings.Contains(err.Error(), "NOT the running server") {
		t.Errorf("it says %q, and %v", said, err)
	}
	if !(archiveHome{home, filepath.Join(home, homedir.DataDir)}).erased(place, "why") {
		t.Error("the copy still has the text")
	}
	if said, err := Restore(home, place); err == nil {
		t.Errorf("the undo says %q", said)
	}
}

// The folder has no serials, like every one of 77fa7de7.
func TestWithholdingAfterALostListLiftsNothing(t *testing.T) {
	h, first := stoppedMirror(t), archive.Place{Post: 1}
	must.Get(Withhold(t.Context(), h.home, first, "why"))
	must.Get(0, os.Remove(h.listPath()))
	must.Get(Withhold(t.Context(), h.home, archive.Place{Post: 2}, "why"))
	if must.Get(0, h.applyList()); !h.erased(first, "why") {
		t.Error("the first post is no longer withheld")
	}
}

// The archive has the round without its second text, which only the server's unsigned record has.
func TestWithholdKeepsTheOtherTextsOfARecord(t *testing.T) {
	dir, fed := t.TempDir(), federationtest.New(federationtest.Options{})
	h, log := archiveHome{dir, dir}, recordtest.New(fed)
	whole, saved := log.Publish("one", "two"), filepath.Join(dir, "rounds", "0", "record")
	must.Get(0, os.WriteFile(filepath.Join(dir, homedir.FederationFile), fed.Marshal(), 0o600))
	must.Get(0, os.MkdirAll(filepath.Dir(saved), 0o700))
	must.Get(0, os.WriteFile(saved, whole.Record.Marshal(), 0o600))
	a := must.Get(archive.Open(h.archivePath(), fed.Federation))
	must.Get(0, a.Append(log.Without(whole, "an order", 2)))
	a.Close()

	must.Get(Withhold(t.Context(), h.home, archive.Place{Post: 1}, "why"))
	r, _, err := archive.Peek(h.archivePath(), 0)
	if must.Get(0, err); r.Posts[0].Withheld == nil || r.Posts[1].Text != whole.Posts[1].Text || !homedir.Missing(saved) {
		t.Errorf("the archive has %v, and the record is gone: %v", r.Posts, homedir.Missing(saved))
	}
}

// A moved server has every round, and an empty ledger.
func TestWithholdOnAServerThatIsCatchingUpDoesNotCountTheOthers(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	home := t.TempDir()
	must.Get(0, os.Rename(stoppedMirror(t).home, filepath.Join(home, homedir.DataDir)))
	port := portOf(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(health.Status{Version: 1, Home: must.Get(durable.ID(home)), State: health.CatchingUp, NextRound: 1})
	})
	listen := homedir.Listen{Clients: ":1", Peers: ":2", Web: ":3", Private: string(port)}
	must.Get(0, homedir.WriteHome(home, federation.NewServerKey(), homedir.Settings{Listen: listen}))
	_, err := Withhold(t.Context(), home, archive.Place{Post: 1}, "why")
	if err == nil || !strings.Contains(err.Error(), "knows of fewer") || !strings.Contains(err.Error(), string(health.CatchingUp)) {
		t.Errorf("it says: %v", err)
	}
}

func TestNoCommandChangesTheListOfAnotherFederation(t *testing.T) {
	h, place := stoppedMirror(t), archive.Place{Post: 1}
	must.Get(0, withhold.Save(h.listPath(), withhold.List{place: {Reason: "why"}}))
	must.Get(0, withhold.Bind(h.listPath(), federationtest.New(federationtest.Options{Name: "another"}).Federation))
	before := string(must.Get(os.ReadFile(h.listPath())))
	_, adding := Withhold(t.Context(), h.home, archive.Place{Post: 2}, "why")
	_, lifting := Restore(h.home, place)
	if adding == nil || lifting == nil || string(must.Get(os.ReadFile(h.listPath()))) != before {
		t.Errorf("the list has changed, or they say %v, and %v", adding, lifting)
	}
}
