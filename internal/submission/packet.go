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

// This file seals roots (docs/protocol.md, "Packets"). One HPKE encapsulation
// starts a hash chain of secrets, and each submission uses up one secret. Every packet
// repeats the encapsulation, so a server needs nothing but its sealing key to open a packet.

const (
	encapsulationSize = mlkem.CiphertextSize768 + 32
	// sealedRootsSize is the length of what stays the same until roots are dealt again: an
	// encapsulation, a step, a nonce, the roots and the cipher's tag.
	sealedRootsSize = encapsulationSize + 1 + 12 + SeedsSize + 16
	macSize         = 16
	// PacketSize is the length of a packet.
	PacketSize = sealedRootsSize + macSize

	// maxSteps is how many submissions a chain lasts for, and so a root. It bounds a server's
	// work on a packet, and how far ahead a copy of a client's memory can read.
	maxSteps = 16
)

// The HPKE suite.
var (
	kem  = hpke.MLKEM768X25519()
	kdf  = hpke.HKDFSHA256()
	aead = hpke.ExportOnly()
)

// A ratchet is one of a chain's secrets, or a pair's root. Its later values follow from it, and its
// earlier ones do not.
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
func (r *ratchet) advance(label string) {
	var buffer [64]byte
	defer clear(buffer[:])
	*r = sha256.Sum256(append(append(buffer[:0], label...), r[:]...))
}

// cipher returns the cipher of one packet. Its nonce is random, because a client
// whose memory is cloned or rolled back, as with a virtual machine, uses r twice.
func (r *ratchet) cipher() cipher.AEAD {
	var buffer [64]byte
	defer clear(buffer[:])
	key := sha256.Sum256(append(append(buffer[:0], labelPacket...), r[:]...))
	defer clear(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has the right size
	}
	gcm, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // the block cipher is AES
	}
	return gcm
}

// mac returns the MAC that tells a server that the chain's owner made the header with that hash.
func (r *ratchet) mac(header [32]byte) []byte {
	var buffer [96]byte
	defer clear(buffer[:])
	sum := sha256.Sum256(append(append(append(buffer[:0], labelMAC...), header[:]...), r[:]...))
	return sum[:macSize]
}

// chainInfo binds a chain to a federation, a client and a server.
func (h *Header) chainInfo(server int) []byte {
	b := append([]byte(labelChain), h.Federation[:]...)
	return append(binary.BigEndian.AppendUint32(b, h.Client), byte(server))
}

// A chain is the hash chain with which a client seals one server's packets.
type chain struct {
	contextHash   [32]byte // the hash of the info and the sealing key
	encapsulation []byte   // nil if that key is missing or unusable
	step          uint8
	secret        ratchet // for the next submission
}

// renew starts the chain afresh unless it can go on, and reports whether it did.
func (c *chain) renew(info, sealingKey []byte) bool {
	contextHash := sha256.Sum256(slices.Concat(info, sealingKey))
	if contextHash == c.contextHash && c.step < maxSteps {
		return false
	}
	*c = chain{contextHash: contextHash}
	if key, err := kem.NewPublicKey(sealingKey); err == nil {
		if encapsulation, sender, err := hpke.NewSender(key, kdf, aead, info); err == nil {
			if c.secret, err = startRatchet(sender.Export); err == nil {
				c.encapsulation = encapsulation
			}
		}
	}
	return true
}

// seal returns a server's packet, less its MAC. If the server's sealing key is missing or unusable,
// the packet is random bytes: one faulty server must not keep a client out of a round.
func (c *chain) seal(roots *Roots, server int) []byte {
	packet := make([]byte, sealedRootsSize)
	if c.encapsulation == nil {
		rand.Read(packet)
		return packet
	}
	plain := make([]byte, 0, SeedsSize)
	for _, pair := range PairsOf(server) {
		plain = append(plain, roots[pair][:]...)
	}
	defer clear(plain)
	return c.secret.cipher().Seal(append(append(packet[:0], c.encapsulation...), c.step), nil, plain, nil)
}
