package folder

import (
	"bytes"
	"crypto/cipher"
	"slices"
)

// A changes file belongs to one version of the outbox file, and no two versions are alike. The
// changes file begins with that version's GCM tag, and its key depends on the whole version. So
// writing the outbox makes earlier changes obsolete, and overwriting the old outbox erases them
// too.

const outboxTagSize = 16

func outboxTag(outboxFile []byte) []byte { return outboxFile[len(outboxFile)-outboxTagSize:] }

func (id *Identity) changesCipher(outboxFile []byte) cipher.AEAD {
	return newCipher([]byte("lanternwall/v1 changes file\x00"), id.Federation[:], id.Key.Seed(), outboxFile)
}

// SealChanges encrypts what has changed since [Identity.SealState] returned outboxFile.
func (id *Identity) SealChanges(outboxFile, changes []byte) []byte {
	return id.changesCipher(outboxFile).Seal(slices.Clone(outboxTag(outboxFile)), nil, changes, nil)
}

// ApplyChanges brings s, which was opened from outboxFile, up to date. Changes to
// another version of the outbox are ignored.
func (id *Identity) ApplyChanges(s *State, outboxFile, file []byte) error {
	if len(file) < outboxTagSize {
		return errChanges
	}
	sealed, current := bytes.CutPrefix(file, outboxTag(outboxFile))
	if !current {
		return nil
	}
	changes, err := id.changesCipher(outboxFile).Open(nil, nil, sealed, nil)
	if err != nil || s.Outbox.Apply(changes) != nil {
		return errChanges
	}
	return nil
}
