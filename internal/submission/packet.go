package submission

import (
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/rand"
	"errors"
	"fmt"
)

// This file seals a server's roots, and opens them (docs/protocol/submissions.md, "Packets").

const (
	// SealingKeySize is the length of a public sealing key: ML-KEM-768, then X25519.
	SealingKeySize = mlkem.EncapsulationKeySize768 + 32
	// PacketSize is the length of a packet: an encapsulation, the roots and the cipher's tag.
	PacketSize = mlkem.CiphertextSize768 + 32 + RootsSize + 16
)

// The HPKE suite.
var (
	kem  = hpke.MLKEM768X25519()
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES256GCM()
)

// packetInfo binds a packet to a dealing and a server.
func packetInfo(dealing [32]byte, server int) []byte {
	return append(append([]byte(labelPacket), dealing[:]...), byte(server))
}

// Seal returns a server's packet of the dealing with that hash. If the sealing key is missing or
// unusable, the packet is random bytes: one faulty server must not keep a client out of a round.
func (r *ServerRoots) Seal(dealing [32]byte, server int, sealingKey []byte) []byte {
	plain := r.Append(make([]byte, 0, RootsSize))
	defer clear(plain)
	if key, err := kem.NewPublicKey(sealingKey); err == nil {
		if packet, err := hpke.Seal(key, kdf, aead, packetInfo(dealing, server), plain); err == nil {
			return packet
		}
	}
	packet := make([]byte, PacketSize)
	rand.Read(packet)
	return packet
}

// A SealingSecret opens the packets sent to one of a server's sealing keys. It
// may be used by many goroutines at once.
type SealingSecret struct{ key hpke.PrivateKey }

// NewSealingSecret returns the secret with that key, which must be of the suite's KEM.
func NewSealingSecret(key hpke.PrivateKey) *SealingSecret { return &SealingSecret{key} }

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

// Unseal opens a server's packet, and returns its roots at the dealing's first round if each leads
// to its end. It does not check the signature. The caller overwrites the roots after use.
func (s *SealingSecret) Unseal(d *Dealing, server int, packet []byte) (*ServerRoots, error) {
	if len(packet) != PacketSize {
		return nil, fmt.Errorf("a packet must be %d bytes long", PacketSize)
	}
	plain, err := hpke.Open(s.key, kdf, aead, packetInfo(d.Hash(), server), packet)
	if err != nil {
		return nil, fmt.Errorf("opening a packet: %w", err)
	}
	defer clear(plain)
	roots := new(ServerRoots)
	roots.Set((*[RootsSize]byte)(plain))
	if !d.Leads(server, roots) {
		return nil, errors.New("the packet holds a root that its dealing does not name")
	}
	return roots, nil
}
