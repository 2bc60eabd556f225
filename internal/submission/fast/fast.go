// Package fast does a server's public-key work on a dealing in half the time that the standard library takes
// (journal/server-speed.md). It is apart from package submission so that a source's program links none of its libraries.
package fast

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/sha3"
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/cloudflare/circl/kem/mlkem/mlkem768"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/lanternwall/lanternwall/internal/submission"
)

// lenient accepts every signature that the standard library does. A stricter rule would let a
// member make an honest entry look like a liar.
var lenient = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify is [submission.Dealing.Verify], by the rules of ZIP 215.
func Verify(d *submission.Dealing) bool {
	return ed25519.VerifyWithOptions(d.Key[:], d.SignedMessage(), d.Signature[:], lenient)
}

// ParseSealingSecret is [submission.ParseSealingSecret].
func ParseSealingSecret(secret []byte) (*submission.SealingSecret, error) {
	if _, err := submission.ParseSealingSecret(secret); err != nil {
		return nil, err
	}
	seeds := sha3.SumSHAKE256(secret, mlkem.SeedSize+x25519.Size)
	defer clear(seeds)
	// None of these fails for seeds of the right lengths.
	var l lattice
	l.DecapsulationKey768, _ = mlkem.NewDecapsulationKey768(seeds[:mlkem.SeedSize])
	_, l.key = mlkem768.NewKeyFromSeed(seeds[:mlkem.SeedSize])
	c := curve{key: x25519.Key(seeds[mlkem.SeedSize:])}
	c.PrivateKey, _ = ecdh.X25519().NewPrivateKey(c.key[:])
	key, err := hpke.NewHybridPrivateKey(&l, &c)
	return submission.NewSealingSecret(key), err
}

type lattice struct {
	*mlkem.DecapsulationKey768
	key *mlkem768.PrivateKey
}

func (l *lattice) Decapsulate(ciphertext []byte) ([]byte, error) {
	defer leaveAVX()
	return mlkem768.Scheme().Decapsulate(l.key, ciphertext)
}

type curve struct {
	*ecdh.PrivateKey
	key x25519.Key
}

var errLowOrder = errors.New("a point of low order")

func (c *curve) ECDH(public *ecdh.PublicKey) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, &c.key, (*x25519.Key)(public.Bytes())) {
		return nil, errLowOrder
	}
	return shared[:], nil
}
