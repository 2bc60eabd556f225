package operator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAMirrorCanWithholdBesideAFileCalledLog(t *testing.T) {
	h := stoppedMirror(t)
	must.Get(0, os.WriteFile(filepath.Join(h.home, "log"), []byte("its output"), 0o600))
	if _, err := Withhold(t.Context(), h.home, archive.Place{Post: 1}, "why"); err != nil {
		t.Error(err)
	}
}

func TestNoVoteGoesByTheServerOfAnotherHome(t *testing.T) {
	fed, home := federationtest.New(federationtest.Options{}), t.TempDir()
	port := portOf(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(health.Status{Version: 1, Server: 2, State: health.Serving, Home: "another"})
	})
	must.Get(0, homedir.WriteHome(home, fed.Key(1), homedir.Settings{Listen: homedir.Listen{Clients: ":1", Peers: ":2", Web: ":3", Private: string(port)}}))
	must.Get(0, homedir.SaveFederation(filepath.Join(home, homedir.FederationFile), fed.Federation))
	if _, err := findServer(t.Context(), home); !strings.Contains(fmt.Sprint(err), "another folder") {
		t.Error(err)
	}
}
