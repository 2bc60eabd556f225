package submission

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/mlkem"
	"crypto/sha256"
	"crypto/sha3"
	"slices"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// These are for the tests that use real tables, whose packages import this one.

// Secret returns a root of the next round.
func (s *Sender) Secret() [32]byte { return s.roots[0] }

// PacketSecrets returns what would open a packet: the KEM's secret, HPKE's, and the cipher's key. Package
// hpke shows them to nobody, so this follows RFC 9180. It panics unless they do open the packet.
func (s *SealingSecret) PacketSecrets(dealing [32]byte, server int, packet []byte) []Seed {
	seed := sha3.SumSHAKE256(must.Get(s.key.Bytes()), mlkem.SeedSize+32)
	curve := must.Get(ecdh.X25519().NewPrivateKey(seed[mlkem.SeedSize:]))
	lattice, point, sealed := packet[:mlkem.CiphertextSize768], packet[mlkem.CiphertextSize768:][:32], packet[mlkem.CiphertextSize768+32:]
	shared := sha3.Sum256(slices.Concat(
		must.Get(must.Get(mlkem.NewDecapsulationKey768(seed[:mlkem.SeedSize])).Decapsulate(lattice)),
		must.Get(curve.ECDH(must.Get(ecdh.X25519().NewPublicKey(point)))), point, curve.PublicKey().Bytes(), []byte(`\.//^\`)))

	const suite = "HPKE-v1" + "HPKE\x64\x7a\x00\x01\x00\x02"
	extract := func(salt []byte, label string, input []byte) []byte {
		return must.Get(hkdf.Extract(sha256.New, append([]byte(suite+label), input...), salt))
	}
	context := slices.Concat([]byte{0}, extract(nil, "psk_id_hash", nil), extract(nil, "info_hash", packetInfo(dealing, server)))
	secret := extract(shared[:], "secret", nil)
	expand := func(label string, size byte) []byte {
		return must.Get(hkdf.Expand(sha256.New, secret, string([]byte{0, size})+suite+label+string(context), int(size)))
	}
	key := expand("key", 32)
	must.Get(must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key)))).Open(nil, expand("base_nonce", 12), sealed, nil))
	return []Seed{shared, Seed(secret), Seed(key)}
}
