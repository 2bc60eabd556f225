package keeper

import (
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The founder was killed for good, so it never says that it has retired.
func TestASeatsOperatorVotesAtTheNewcomerOnceThatIsSeated(t *testing.T) {
	founded := federationtest.New(federationtest.Options{})
	next := founded.Replaced(1, 5)
	k := &keeper{Run: &run.Run{Dir: t.TempDir()}, number: 1, server: new(child)}
	home := k.NewcomerHome(1)
	settings := homedir.Settings{Listen: homedir.Listen{Clients: ":1", Peers: ":2", Web: ":3", Private: "127.0.0.1:4"}}
	must.Get(0, homedir.WriteHome(home, next.Key(1), settings))
	for _, step := range []struct {
		fed  *federationtest.Federation
		want string
	}{{founded, k.Home(1)}, {next, home}} {
		must.Get(0, homedir.SaveFederation(filepath.Join(home, homedir.FederationFile), step.fed.Federation))
		if got := k.operatorsHome(); got != step.want {
			t.Errorf("in era %d it votes at %s", step.fed.Era(), got)
		}
	}
}
