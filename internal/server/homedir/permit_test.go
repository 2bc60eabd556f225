package homedir

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestAPermitIsForOneKeyAndItsEras(t *testing.T) {
	founding := federationtest.New(federationtest.Options{})
	fed := founding.Replaced(2, 10)
	key := fed.Server(1).Order
	for name, c := range map[string]struct {
		file   []byte
		counts bool
	}{
		"an earlier program's":     {nil, true},
		"a new key's":              {Permit(key, [32]byte{}), true},
		"of an era that it missed": {Permit(key, founding.EraID()), true},
		"of this era":              {Permit(key, fed.EraID()), true},
		"of a later era":           {Permit(key, fed.Replaced(3, 20).EraID()), false},
		"another new key's":        {Permit(fed.Server(2).Order, [32]byte{}), false},
	} {
		if Permits(c.file, fed.Federation, 1) != c.counts {
			t.Errorf("%s counts: %v", name, !c.counts)
		}
	}
}
