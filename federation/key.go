package federation

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
)

// A ServerKey is the secret half of a [ServerCard]'s card. Each use has a key of its own, because
// three of the keys sign other projects' formats, to which we can add no domain separator.
type ServerKey struct {
	Identity, Order, Log, Witness ed25519.PrivateKey
}

// NewServerKey makes fresh keys.
func NewServerKey() *ServerKey {
	return &ServerKey{newKey(), newKey(), newKey(), newKey()}
}

// NewNewsroomKey makes a key to sign invitations with.
func NewNewsroomKey() ed25519.PrivateKey { return newKey() }

func newKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

func publicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// Card returns a card with k's public keys, and no name or addresses yet.
func (k *ServerKey) Card() ServerCard {
	return ServerCard{
		Identity: publicKey(k.Identity), Order: publicKey(k.Order),
		Log: publicKey(k.Log), Witness: publicKey(k.Witness),
	}
}

// Number returns the number of the server whose card has all of key's keys.
func (f *Federation) Number(key *ServerKey) (int, error) {
	want := key.Card().keys()
	for i, s := range f.Servers {
		if slices.EqualFunc(s.keys(), want, func(a, b ed25519.PublicKey) bool { return a.Equal(b) }) {
			return i + 1, nil
		}
	}
	return 0, errors.New("this server's keys are not in the federation file; use the file that was assembled with its card")
}
