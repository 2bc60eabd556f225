package submission

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// This file seals seeds (docs/protocol.md, "Packets"). One HPKE encapsulation
// starts a chain of secrets, and each packet uses up one of them. Every packet
// repeats the encapsulation, so a server needs nothing but its key to open it.

const (
	encapsulationSize = mlkem.CiphertextSize768 + 32
	// PacketSize is the length of a packet: an encapsulation, a step, seeds and a tag.
	PacketSize = encapsulationSize + 1 + SeedsSize + 16

	// maxSteps is how many packets a chain seals. It bounds a server's work on a
	// packet, and how far ahead a copy of a client's memory can read.
	maxSteps = 16
)

// The HPKE suite.
var (
	kem  = hpke.MLKEM768X25519()
	kdf  = hpke.HKDFSHA256()
	aead = hpke.ExportOnly()
)

// A ratchet is one of a chain's secrets. It gives the later ones, not the earlier.
type ratchet [32]byte

// startRatchet returns the first secret of an HPKE sender's or recipient's chain.
func startRatchet(export func(string, int) ([]byte, error)) (ratchet, error) {
	secret, err := export(labelChainStart, len(ratchet{}))
	if err != nil {
		return ratchet{}, err
	}
	defer clear(secret)
	return ratchet(secret), nil
}

// advance overwrites r with the next secret.
func (r *ratchet) advance() {
	var buffer [64]byte
	defer clear(buffer[:])
	*r = sha256.Sum256(append(append(buffer[:0], labelChainStep...), r[:]...))
}

// zeroNonce is safe because a key seals one plaintext only: it is derived from
// the header, which names the seeds. That holds even if a client's memory is
// cloned or rolled back, as with a virtual machine.
var zeroNonce [12]byte

// cipher returns the cipher of one packet.
func (r *ratchet) cipher(h *Header, server int) cipher.AEAD {
	var buffer [160]byte
	defer clear(buffer[:])
	hash := h.Hash()
	key := sha256.Sum256(append(append(h.Bind(buffer[:0], labelPacket, server), hash[:]...), r[:]...))
	defer clear(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has the right size
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // so has the block
	}
	return gcm
}

// chainInfo binds a chain to a federation, a client and a server.
func (h *Header) chainInfo(server int) []byte {
	b := append([]byte(labelChain), h.Federation[:]...)
	return append(binary.BigEndian.AppendUint32(b, h.Client), byte(server))
}

// A Sealer is a client's chains, one for each server. The zero value is ready.
// It must stay in memory: a new one costs a millisecond, and needs nobody's leave.
type Sealer [Servers]chain

// Erase forgets the chains.
func (s *Sealer) Erase() { clear(s[:]) }

type chain struct {
	purpose       [32]byte // the hash of the info and the sealing key
	encapsulation []byte
	step          uint8
	secret        ratchet // for the next packet
}

// seal returns a server's packet. If its key is missing or unusable the packet
// is random bytes: one faulty server must not keep a client out of a round.
func (c *chain) seal(h Held, server int, sealingKey []byte) []byte {
	if c.prepare(h.Header.chainInfo(server), sealingKey) != nil {
		packet := make([]byte, PacketSize)
		rand.Read(packet)
		return packet
	}
	seeds := h.Seeds.Bytes()
	defer clear(seeds)
	packet := append(append(make([]byte, 0, PacketSize), c.encapsulation...), c.step)
	packet = c.secret.cipher(h.Header, server).Seal(packet, zeroNonce[:], seeds, nil)
	c.secret.advance()
	c.step++
	return packet
}

// prepare starts the chain afresh, unless it can go on.
func (c *chain) prepare(info, sealingKey []byte) error {
	purpose := sha256.Sum256(slices.Concat(info, sealingKey))
	if purpose == c.purpose && c.step < maxSteps {
		return nil
	}
	*c = chain{}
	key, err := kem.NewPublicKey(sealingKey)
	if err != nil {
		return err
	}
	encapsulation, sender, err := hpke.NewSender(key, kdf, aead, info)
	if err != nil {
		return err
	}
	if c.secret, err = startRatchet(sender.Export); err != nil {
		return err
	}
	c.purpose, c.encapsulation = purpose, encapsulation
	return nil
}

// Seal returns a server's packet, as the first of a chain that is then forgotten.
func (h Held) Seal(server int, sealingKey []byte) []byte {
	var c chain
	defer clear(c.secret[:])
	return c.seal(h, server, sealingKey)
}
