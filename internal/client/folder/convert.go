package folder

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

// This file converts an outbox of version 1, and its changes (docs/implementation/client-files.md, "The client's folder").
// It writes nothing: the client's next write of the outbox has the new version. Every copy of a folder is
// converted alike, so the copies still give a post the same nonce.

const (
	v1SlotSize      = 205 // a slot had no salt, and no count of missed rounds
	v1SlotsOffset   = outboxOffset + 8
	v1HoldersOffset = v1SlotsOffset + outbox.Slots*v1SlotSize
	v1NewSlots      = 14
	v1ChangesSize   = v1NewSlots*v1SlotSize + outbox.Slots*16

	// v1UncheckedSize is the size that a changes file had before it had a checksum.
	v1UncheckedSize = 3938
)

// widen adds zeros to each slot.
func widen(slots []byte) (wider []byte) {
	for slot := range slices.Chunk(slots, v1SlotSize) {
		wider = append(append(wider, slot...), make([]byte, outbox.SlotSize-v1SlotSize)...)
	}
	return wider
}

// convertState takes the three lengths of version 1: without the holders, without the last header, and whole.
func convertState(plain []byte) (*State, error) {
	tailSize := len(plain) - v1HoldersOffset
	if !slices.Contains([]int{0, headerOffset - holdersOffset, waitOffset - holdersOffset}, tailSize) {
		return nil, errOutbox
	}
	unused := plain[outboxOffset:v1SlotsOffset] // is also the first round that has not been counted
	s, err := parseState(slices.Concat(
		plain[:v1SlotsOffset], unused, widen(plain[v1SlotsOffset:v1HoldersOffset]),
		plain[v1HoldersOffset:], make([]byte, stateSize-holdersOffset-tailSize),
	))
	if err != nil {
		return nil, err
	}
	s.unremembered, s.HasChanges = s.HasChanges || tailSize == 0, false // that bit had this meaning
	return s, nil
}

// convertChanges finishes the conversion. Version 1 did not note whether it had changes, but a client that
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
		if len(changes) == v1ChangesSize {
			changes = slices.Concat(widen(changes[:v1NewSlots*v1SlotSize]), changes[v1NewSlots*v1SlotSize:])
		}
		if err := s.apply(changes); err != nil {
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
