package federation_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestOnlyAWholeSecretRestoresAnInvitation(t *testing.T) {
	fed, other := federationtest.New(federationtest.Options{}), federationtest.New(federationtest.Options{})
	made := fed.Invite(12)
	if got, err := federation.RestoreInvitation(fed.Federation, made.Newsroom, made.Secret()); err != nil || got.String() != made.String() {
		t.Fatalf("it restores %v, %v", got, err)
	}
	for i := range federation.InvitationSecretSize {
		secret := made.Secret()
		secret[i] ^= 1
		if _, err := federation.RestoreInvitation(fed.Federation, made.Newsroom, secret); err == nil {
			t.Errorf("byte %d does not matter", i)
		}
	}
	for _, key := range [][]byte{nil, other.Newsrooms[0].Key} {
		if _, err := federation.RestoreInvitation(fed.Federation, key, made.Secret()); err == nil {
			t.Errorf("it restores under the key %x", key)
		}
	}
	if _, err := federation.RestoreInvitation(other.Federation, made.Newsroom, made.Secret()); err == nil {
		t.Error("it restores in another federation")
	}
}
