package wire

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// A NewKey takes the place of a server's sealing key in the terms of a round, and of the round before.
// A server signs one when it has lost that key. See "New keys" in docs/long-rounds.md.
type NewKey struct {
	Round     uint64
	Serial    uint64 // as in the ledger
	Key       [submission.SealingKeySize]byte
	Signature [ed25519.SignatureSize]byte
}

func (*NewKey) kind() kind { return 57 }
func (m *NewKey) serialize(c *coder.Coder) {
	m.serializeBody(c)
	c.Fixed(m.Signature[:])
}

func (m *NewKey) serializeBody(c *coder.Coder) {
	c.Uint64(&m.Round)
	c.Uint64(&m.Serial)
	c.Fixed(m.Key[:])
}

// Sign signs the key with its server's identity.
func (m *NewKey) Sign(fed *federation.Federation, identity ed25519.PrivateKey) {
	copy(m.Signature[:], ed25519.Sign(identity, m.signed(fed)))
}

func (m *NewKey) signed(fed *federation.Federation) []byte {
	era := fed.EraID()
	return coder.Append(slices.Concat([]byte("lanternwall/v1 new key\x00"), era[:]), m.serializeBody)
}

// MaxStatus is a limit for [Conn.Receive] that fits a control message, or a Status with every server's new key.
const MaxStatus = 10 << 10

// NewKeys has each server's newest [NewKey], or nil.
type NewKeys [federation.Size]*NewKey

func (all *NewKeys) serialize(c *coder.Coder) {
	var present uint8
	for i, m := range all {
		if m != nil {
			present |= 1 << i
		}
	}
	coder.Enum(c, &present, 1<<federation.Size-1)
	for i := range all {
		if present>>i&1 == 1 {
			if c.Reading() {
				all[i] = new(NewKey)
			}
			all[i].serialize(c)
		}
	}
}

// Add takes a server's key if it is the newest so far. It reports false if that key is not signed by the server.
func (all *NewKeys) Add(fed *federation.Federation, server int, m *NewKey) (honest bool) {
	old := all[server-1]
	if m == nil || old != nil && cmp.Or(cmp.Compare(m.Serial, old.Serial), cmp.Compare(m.Round, old.Round)) <= 0 {
		return true
	}
	if !ed25519.Verify(fed.Server(server).Identity, m.signed(fed), m.Signature[:]) {
		return false
	}
	all[server-1] = m
	return true
}

// Replace returns the keys to seal to in a round, given those of its terms.
func (all *NewKeys) Replace(round uint64, keys [federation.Size][]byte) [federation.Size][]byte {
	for i, m := range all {
		if m != nil && (m.Round == round || m.Round == round+1) {
			keys[i] = m.Key[:]
		}
	}
	return keys
}
