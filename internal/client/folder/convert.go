package folder

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

// This file converts an outbox of version 1 or 2, and its changes (docs/implementation/client-files.md, "The client's folder").
// It writes nothing: the client's next write of the outbox has the new version. Every copy of a folder is
// converted alike, so the copies still give a post the same nonce.

const (
	v1SlotSize      = 205 // a slot had no salt, and no count of missed rounds
	v1SlotsOffset   = outboxOffset + 8
	v1HoldersOffset = v1SlotsOffset + outbox.Slots*v1SlotSize

	v2SlotSize      = 225 // a slot had only the time that its missed rounds took
	v2SlotsOffset   = outboxOffset + 16
	v2HoldersOffset = v2SlotsOffset + outbox.Slots*v2SlotSize

	// v1UncheckedSize is the size that a changes file had before it had a checksum.
	v1UncheckedSize = 3938
)

// widen adds zeros to each slot.
func widen(slots []byte, size int) (wider []byte) {
	for slot := range slices.Chunk(slots, size) {
		wider = append(append(wider, slot...), make([]byte, outbox.SlotSize-size)...)
	}
	return wider
}

// widenChanges widens the slots that come before the list of IDs. Older changes have no receipt.
func widenChanges(changes []byte, slotSize int) []byte {
	list := max(len(changes)-outbox.Slots*16, 0)
	return slices.Concat(widen(changes[:list], slotSize), changes[list:])
}

func convertState(version byte, plain []byte) (*State, error) {
	if version == 1 {
		return convertVersion1(plain)
	}
	if len(plain) != v2HoldersOffset+waitOffset-holdersOffset {
		return nil, errOutbox
	}
	s, err := parseState(slices.Concat(
		plain[:v2SlotsOffset], widen(plain[v2SlotsOffset:v2HoldersOffset], v2SlotSize),
		plain[v2HoldersOffset:], make([]byte, stateSize-waitOffset),
	))
	if err != nil {
		return nil, err
	}
	s.lacksCounts = true
	return s, nil
}

// convertCounts finishes the conversion of version 2, for which it needs the period.
func (s *State) convertCounts(fed *federation.Federation) {
	if s.lacksCounts {
		s.Outbox.CountFromTimes(fed.Period)
		s.lacksCounts = false
	}
}

// convertVersion1 takes the three lengths of version 1: without the holders, without the last header, and whole.
func convertVersion1(plain []byte) (*State, error) {
	tailSize := len(plain) - v1HoldersOffset
	if !slices.Contains([]int{0, headerOffset - holdersOffset, waitOffset - holdersOffset}, tailSize) {
		return nil, errOutbox
	}
	unused := plain[outboxOffset:v1SlotsOffset] // is also the first round that has not been counted
	s, err := parseState(slices.Concat(
		plain[:v1SlotsOffset], unused, widen(plain[v1SlotsOffset:v1HoldersOffset], v1SlotSize),
		plain[v1HoldersOffset:], make([]byte, stateSize-holdersOffset-tailSize),
	))
	if err != nil {
		return nil, err
	}
	s.unremembered, s.HasChanges = s.HasChanges || tailSize == 0, false // that bit had this meaning
	return s, nil
}

// convertChanges finishes the conversion of version 1, which did not note whether it had changes, but a client that
// autosaves has had them since its first start.
func (id *Identity) convertChanges(s *State, outboxFile, file []byte, exists, autosaves bool) error {
	if exists {
		if len(file) == v1UncheckedSize {
			file = withChecksum(file)
		}
		changes, err := id.openChanges(outboxFile, file)
		if err != nil {
			return err
		}
		if err := s.apply(widenChanges(changes, v1SlotSize)); err != nil {
			return err
		}
	} else if autosaves {
		s.loseChanges()
	}
	if s.unremembered {
		s.Outbox.KeepAll(outbox.Upgraded)
	}
	return nil
}
