package operator

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

// A vote without a fence lets the old program run on. A fence without a vote stops it at another change.
func TestTheFenceIsUpBeforeTheVoteAndOnlyWithIt(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	for want, alter := range map[string]func(*health.Status){
		"1 of the 5 votes":           func(*health.Status) {},
		"cannot vote":                func(s *health.Status) { s.State = health.CatchingUp },
		"older than commit cd2b45a":  func(s *health.Status) { s.LedgerTime = time.Time{} },
		"in another era":             func(s *health.Status) { s.EraFingerprint = "" },
		"no vote was cast":           func(*health.Status) {},
		"another change has carried": func(s *health.Status) { s.Changes = []health.ChangeStatus{{FirstRound: 9}} },
	} {
		home := t.TempDir()
		data := filepath.Join(home, homedir.DataDir)
		fenced := func() bool { return !homedir.Missing(filepath.Join(data, "may-begin.new")) }
		var voted atomic.Bool
		port := string(portOf(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && !voted.Swap(true) && !fenced() {
				t.Error("the vote came before the fence")
			}
			s := health.Status{Version: 1, Server: 1, State: health.Serving, LedgerTime: time.Now(), EraFingerprint: fed.EraFingerprint()}
			if alter(&s); voted.Load() {
				s.Changes = []health.ChangeStatus{health.StatusOf(upgrade.Change(fed.Federation))}
				s.Changes[0].Servers = []int{1}
			}
			json.NewEncoder(w).Encode(s)
		}))
		must.Get(0, homedir.WriteHome(home, fed.Key(1), homedir.Settings{Listen: homedir.Listen{Clients: ":1", Peers: ":2", Web: ":3", Private: port}}))
		must.Get(0, homedir.SaveFederation(filepath.Join(home, homedir.FederationFile), fed.Federation))
		must.Get(0, os.MkdirAll(filepath.Join(data, "log"), 0o700))
		must.Get(0, os.WriteFile(filepath.Join(data, "log", "0000000000000000.log"), must.Get(os.ReadFile("../../upgrade/testdata/segment.bin")), 0o600))
		if want == "no vote was cast" { // the file cannot be replaced
			must.Get(0, os.MkdirAll(filepath.Join(home, homedir.FederationFile+".new", "full"), 0o700))
		}

		said, err := VoteToUpgrade(t.Context(), home)
		if err != nil {
			said = err.Error()
		}
		if !strings.Contains(said, want) || fenced() != (err == nil) || voted.Load() != (err == nil) {
			t.Errorf("%s: it said %q; fenced: %v; voted: %v", want, said, fenced(), voted.Load())
		}
	}
}
