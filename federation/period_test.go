package federation_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

func TestAShortPeriodIsRefusedUnlessAllServersAreOnOneMachine(t *testing.T) {
	at := func(address string) federation.ServerCard {
		return federation.ServerCard{Addresses: federation.Addresses{ClientAddress: address}}
	}
	for address, isLocal := range map[string]bool{
		"127.0.0.1:7411": true, "[::1]:7401": true, "localhost:7411": true,
		"192.0.2.1:7401": false, "wall.example:7401": false, "localhost.example:7401": false,
	} {
		servers := []federation.ServerCard{at("127.0.0.1:7401"), at(address)}
		if err := federation.CheckPeriod(federation.LeastPeriod-time.Millisecond, servers...); (err == nil) != isLocal {
			t.Errorf("a short period, with a server at %s: %v", address, err)
		}
		if err := federation.CheckPeriod(federation.LeastPeriod, servers...); err != nil {
			t.Errorf("the least period, with a server at %s: %v", address, err)
		}
	}
}
