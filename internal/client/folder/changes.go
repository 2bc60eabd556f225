package folder

import (
	"bytes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

// A changes file belongs to one version of the outbox file, and no two versions are alike. The
// changes file begins with that version's GCM tag, and its key depends on the whole version. So
// writing the outbox makes earlier changes obsolete, and overwriting the old outbox erases them
// too. The file ends with a checksum that needs no outbox, so that damage cannot pass for that.

const outboxTagSize = 16

func outboxTag(outboxFile []byte) []byte { return outboxFile[len(outboxFile)-outboxTagSize:] }

func (id *Identity) changesCipher(outboxFile []byte) cipher.AEAD {
	return newCipher([]byte("lanternwall/v1 changes file\x00"), id.Federation[:], id.outboxSecret(), outboxFile)
}

// A Receipt is the last round for which five receipts came, or zero, and the client's number in it. The changes
// have one because a tab that is closed makes no last write. It would have to fetch that round's digests.
type Receipt [8 + 4]byte

// LastReceipt returns the receipt for [Identity.SealChanges].
func (s *State) LastReceipt() Receipt {
	return Receipt(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, slices.Max(s.Receipted[:])), s.Number))
}

// SealChanges encrypts what has changed since [Identity.SealState] returned outboxFile.
func (id *Identity) SealChanges(outboxFile, changes []byte, last Receipt) []byte {
	plain := slices.Concat(last[:], changes)
	return withChecksum(id.changesCipher(outboxFile).Seal(slices.Clone(outboxTag(outboxFile)), nil, plain, nil))
}

func withChecksum(body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat(body, sum[:])
}

// ReadState reads the outbox file, and brings it up to date with the changes.
// autosaves says whether the client is one that writes changes.
func (id *Identity) ReadState(read func(name string) (file []byte, exists bool, err error), autosaves bool) (*State, error) {
	outboxFile, exists, err := read(OutboxFile)
	if err != nil {
		return nil, err
	} else if !exists {
		return new(State), nil // deleting the file is how a user recovers from corruption
	}
	s, err := id.OpenState(outboxFile)
	if err != nil && id.IsRekeying() {
		return id.beforeRekeying().ReadState(read, autosaves)
	} else if err != nil {
		return nil, err
	}
	isOld := outboxFile[0] == 1
	if !isOld && !s.HasChanges {
		return s, nil
	}
	file, exists, err := read(ChangesFile)
	switch {
	case err != nil:
		return nil, err
	case isOld:
		return s, id.convertChanges(s, outboxFile, file, exists, autosaves)
	case !exists:
		s.loseChanges()
		return s, nil
	}
	changes, err := id.openChanges(outboxFile, file)
	if err != nil {
		return nil, err
	} else if len(changes) < len(Receipt{}) { // they are of another outbox
		return s, nil
	} else if outboxFile[0] == 2 {
		return s, s.apply(widenChanges(changes, v2SlotSize))
	}
	if round := binary.BigEndian.Uint64(changes); round != 0 {
		s.Receipted[round%2], s.Number, s.Confirmed = round, binary.BigEndian.Uint32(changes[8:]), true
	}
	return s, s.apply(changes[len(Receipt{}):])
}

// loseChanges keeps every post, because the missing changes may have cancelled any of them.
func (s *State) loseChanges() {
	s.HasChanges = false
	s.Outbox.KeepAll(outbox.ChangesLost)
}

// openChanges undoes [Identity.SealChanges]. It returns nil for changes to another version of the outbox.
func (id *Identity) openChanges(outboxFile, file []byte) ([]byte, error) {
	body := file[:max(len(file)-sha256.Size, 0)]
	if !bytes.Equal(file, withChecksum(body)) {
		return nil, errChanges
	}
	sealed, current := bytes.CutPrefix(body, outboxTag(outboxFile))
	if !current {
		return nil, nil
	}
	changes, err := id.changesCipher(outboxFile).Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, errChanges
	}
	return changes, nil
}

func (s *State) apply(changes []byte) error {
	if changes != nil && s.Outbox.Apply(changes) != nil {
		return errChanges
	}
	return nil
}
