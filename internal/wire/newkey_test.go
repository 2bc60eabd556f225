package wire

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestOnlyANewerSignedKeyTakesAKeysPlace(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	var keys NewKeys
	for _, c := range []struct {
		round, serial uint64
		signer        int
		taken         bool
	}{{3, 2, 1, true}, {4, 2, 1, true}, {3, 2, 1, false}, {5, 1, 1, false}, {4, 3, 2, false}, {3, 3, 1, true}} {
		m := &NewKey{Round: c.round, Serial: c.serial}
		m.Sign(fed.Federation, fed.Key(c.signer).Identity)
		if honest := keys.Add(fed.Federation, 1, m) && keys.Add(fed.Federation, 1, nil); honest != (c.signer == 1) || (keys[0] == m) != c.taken {
			t.Errorf("%+v: honest %v, taken %v", c, honest, keys[0] == m)
		}
	}
	for i := range keys {
		keys[i] = keys[0]
	}
	if n := len(encoded(&Attested{Message: &Status{Standing: federation.Enrolled, NewKeys: keys}})); n > MaxStatus {
		t.Errorf("a Status can take %d bytes", n)
	}
}
