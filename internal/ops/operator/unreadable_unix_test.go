//go:build unix

package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestWithholdChangesNothingInAnArchiveThatHasALinkedCopy(t *testing.T) {
	h := stoppedMirror(t)
	must.Get(0, os.Link(filepath.Join(h.archivePath(), "rounds"), filepath.Join(t.TempDir(), "rounds")))
	if _, err := Withhold(t.Context(), h.home, archive.Place{Post: 1}, "why"); !strings.Contains(fmt.Sprint(err), "hard link") || !homedir.Missing(h.listPath()) {
		t.Errorf("it made a list, or said: %v", err)
	}
}

func TestANewsroomsUnreadableFilesAreNeitherGuessedNorReplaced(t *testing.T) {
	fed, home := federationtest.New(federationtest.Options{}).Federation, t.TempDir()
	must.Get(InitNewsroom(home, "Gazette"))
	for _, name := range []string{serialFile, stocksFile} {
		path := filepath.Join(home, name)
		must.Get(0, errors.Join(os.RemoveAll(path), os.Symlink(path, path)))
	}
	var shown strings.Builder
	unused := &wire.InvitationStates{Quota: 1, States: []federation.InvitationState{federation.InvitationUnused}}
	must.Get(OpenNewsroomClient(home, fed)).print(&shown, 1, unused)
	if strings.Contains(shown.String(), "not printed") || !strings.Contains(shown.String(), serialFile) {
		t.Errorf("the list says:\n%s", &shown)
	}
	if _, err := Invite(home, fed, 2, 1); err == nil || strings.Contains(err.Error(), "--from") {
		t.Errorf("inviting gave %v", err)
	}
	if noteStock(home, ledger.SerialRange{First: 2, Last: 3}) == nil {
		t.Error("the list of stocks was replaced")
	}
}
