package federation_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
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

func TestOnlyFactoredRoundsLastOverAnHour(t *testing.T) {
	for tables, longest := range map[federation.Tables]time.Duration{federation.Whole: time.Hour, federation.Factored: 24 * time.Hour} {
		f := federationtest.New(federationtest.Options{Tables: tables})
		if f.Allows(federation.Change{Period: longest, MinCrowd: 1}) != nil || f.Allows(federation.Change{Period: longest + time.Second, MinCrowd: 1}) == nil {
			t.Errorf("with %s tables the longest period is not %v", tables, longest)
		}
	}
}
