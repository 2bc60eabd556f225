package folder

import (
	"bytes"
	"crypto/cipher"
	"crypto/sha256"
	"slices"
)

// A changes file belongs to one version of the outbox file, and no two versions are alike. The
// changes file begins with that version's GCM tag, and its key depends on the whole version. So
// writing the outbox makes earlier changes obsolete, and overwriting the old outbox erases them
// too. The file ends with a checksum that needs no outbox, so that damage cannot pass for that.

const (
	outboxTagSize = 16

	// uncheckedSize is the size that a changes file had before it had a checksum.
	uncheckedSize = 3938
)

func outboxTag(outboxFile []byte) []byte { return outboxFile[len(outboxFile)-outboxTagSize:] }

func (id *Identity) changesCipher(outboxFile []byte) cipher.AEAD {
	return newCipher([]byte("lanternwall/v1 changes file\x00"), id.Federation[:], id.Key.Seed(), outboxFile)
}

// SealChanges encrypts what has changed since [Identity.SealState] returned outboxFile.
func (id *Identity) SealChanges(outboxFile, changes []byte) []byte {
	return withChecksum(id.changesCipher(outboxFile).Seal(slices.Clone(outboxTag(outboxFile)), nil, changes, nil))
}

func withChecksum(body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat(body, sum[:])
}

// ApplyChanges brings s, which was opened from outboxFile, up to date. Changes to
// another version of the outbox are ignored.
func (id *Identity) ApplyChanges(s *State, outboxFile, file []byte) error {
	if len(file) == uncheckedSize {
		file = withChecksum(file)
	}
	body := file[:max(len(file)-sha256.Size, 0)]
	if !bytes.Equal(file, withChecksum(body)) {
		return errChanges
	}
	sealed, current := bytes.CutPrefix(body, outboxTag(outboxFile))
	if !current {
		return nil
	}
	changes, err := id.changesCipher(outboxFile).Open(nil, nil, sealed, nil)
	if err != nil || s.Outbox.Apply(changes) != nil {
		return errChanges
	}
	return nil
}
