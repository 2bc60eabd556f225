package folder

import (
	"crypto/rand"
	"slices"
)

// This file gives the outbox a new key with each passphrase (docs/implementation/client-files.md, "The identity").
// A disk may keep old files, and those of one passphrase must not open with the identity of another.

func (id *Identity) outboxSecret() []byte {
	if id.secret == [32]byte{} {
		return id.Key.Seed()
	}
	return slices.Concat(id.Key.Seed(), id.secret[:])
}

// Rekey draws a new key for the outbox. [Identity.ReadState] takes the last key too, until [Identity.EndRekeying].
func (id *Identity) Rekey() { rand.Read(id.secret[:]) }

// IsRekeying reports whether the outbox may have either of two keys.
func (id *Identity) IsRekeying() bool { return id.former != id.secret }

// EndRekeying forgets the last key. The outbox must have been written with the new one.
func (id *Identity) EndRekeying() { id.former = id.secret }

func (id *Identity) beforeRekeying() *Identity {
	before := *id
	before.secret = id.former
	return &before
}
