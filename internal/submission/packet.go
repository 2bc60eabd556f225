package submission

import (
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/lanternwall/lanternwall/internal/share"
)

const (
	// SealingKeySize is the length of a public sealing key: ML-KEM-768, then X25519.
	SealingKeySize = mlkem.EncapsulationKeySize768 + 32
	// PacketSize is the length of a packet: an encapsulated key, seeds and a tag.
	PacketSize = mlkem.CiphertextSize768 + 32 + SeedsSize + 16
)

// The HPKE suite (docs/protocol.md, "Packets").
var (
	kem  = hpke.MLKEM768X25519()
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES256GCM()
)

// A SealingSecret opens the packets sent to one of a server's sealing keys. It
// may be used by many goroutines at once.
type SealingSecret struct{ key hpke.PrivateKey }

// GenerateSealingKey returns a new sealing key.
func GenerateSealingKey() (secret, public []byte) {
	secret = make([]byte, 32)
	rand.Read(secret)
	s, err := ParseSealingSecret(secret)
	if err != nil {
		panic(err) // any 32 bytes are a secret
	}
	return secret, s.Public()
}

// ParseSealingSecret expands a secret made by GenerateSealingKey.
func ParseSealingSecret(secret []byte) (*SealingSecret, error) {
	key, err := kem.NewPrivateKey(secret)
	if err != nil {
		return nil, fmt.Errorf("reading a sealing secret: %w", err)
	}
	return &SealingSecret{key}, nil
}

// Public returns the key to which clients seal.
func (s *SealingSecret) Public() []byte { return s.key.PublicKey().Bytes() }

// Seal returns a server's packet. If its key is missing or unusable the packet
// is random bytes: one faulty server must not keep a client out of a round.
func (h Held) Seal(server int, sealingKey []byte) []byte {
	seeds := h.Seeds.Bytes()
	defer clear(seeds)
	if key, err := kem.NewPublicKey(sealingKey); err == nil {
		if packet, err := hpke.Seal(key, kdf, aead, h.Header.packetInfo(server), seeds); err == nil {
			return packet
		}
	}
	packet := make([]byte, PacketSize)
	rand.Read(packet)
	return packet
}

// Unseal opens a server's packet. It checks that the header is of this
// federation and round, and that it names every one of the seeds.
func (s Scheme) Unseal(secret *SealingSecret, h *Header, server int, packet []byte) (*Seeds, error) {
	if h.Federation != s.Federation || h.Round != s.Round {
		return nil, errors.New("the header is for another federation or round")
	}
	if len(packet) != PacketSize {
		return nil, fmt.Errorf("the packet has %d bytes, not %d", len(packet), PacketSize)
	}
	plain, err := hpke.Open(secret.key, kdf, aead, h.packetInfo(server), packet)
	if err != nil {
		return nil, fmt.Errorf("opening a packet: %w", err)
	}
	defer clear(plain)
	seeds := SeedsFrom((*[SeedsSize]byte)(plain))
	for i, pair := range share.Held(server) {
		if !h.CheckSeed(pair, seeds[i]) {
			return nil, errors.New("the packet holds a seed that its header does not name")
		}
	}
	return seeds, nil
}

// packetInfo binds a packet to one header and one server.
func (h *Header) packetInfo(server int) []byte {
	hash := h.Hash()
	return append(h.bind(nil, labelPacket, server), hash[:]...)
}
