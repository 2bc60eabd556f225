package client_test

import (
	"fmt"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
)

// The client hears that five servers have moved. While it is away, those five seats go to new keys
// at new addresses, and the other two servers move. Its owner does as the guide says, and puts the
// new file in the folder. Then the last two servers go down.
func TestANewFederationFileOverridesTheMovesOfReplacedServers(t *testing.T) {
	t.Parallel()
	replaced := []int{1, 2, 3, 4, 5}
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{moves: w.move(replaced...)}, everyone...)
		w.run()
		w.until(4, 0.2)
		w.stop()

		w.set(serverBehaviour{}, everyone...)
		for _, seat := range replaced {
			w.do(func() {
				key, change := w.fed.Newcomer(seat, federationtest.Addresses{Client: fmt.Sprintf("newcomer.example:%d", seat)})
				w.fed = w.fed.Succeeded(federation.Succession{Change: change, First: uint64(len(w.log.Rounds))}, key)
				w.log.Federation = w.fed
			})
			w.until(uint64(4+2*seat), 0.2)
		}
		w.move(6, 7)
		w.folder.WriteFile(folder.FederationFile, w.fed.Marshal())
		w.set(serverBehaviour{dead: true}, 6, 7)

		w.run()
		w.post("back")
		w.until(60, 0.05)
		if s := w.client.Status(); len(w.published("back")) != 1 {
			t.Errorf("five servers are well, and the client says: %v\nthe file has seat 1 at %s, and the client dials %s",
				s.Problem, w.client.Federation().Server(1).ClientAddress, w.saved()[0].Address)
		}
	})
}
