package outbox

import (
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// This file encodes what has changed since the last snapshot. The changes are small enough
// to write every few seconds (docs/implementation/client-files.md, "Saving between rounds").

const (
	// NewSlots is how many new posts the changes hold: as many as fit in a disk block of 4 KiB.
	NewSlots = 13

	// ChangesSize is the length of every result of [Outbox.Changes].
	ChangesSize = NewSlots*SlotSize + listSize

	listSize = Slots * (8 + 8)
)

// The list has each post's ID and one word. That is its time of cancelling, unless it has the bit isFree.
// Then the post is neither cancelled nor kept, and the other bits are as its last release, if any, left it.
const (
	isFree    = 1 << 63
	placedBit = 62
	timeMask  = 1<<placedBit - 1
)

func (p *Post) listed() uint64 {
	free := -uint64(lessOrEqual(1, p.ID) & equal(p.cancelledAt|uint64(p.kept), 0))
	return p.cancelledAt | (isFree|uint64(p.placed)<<placedBit|p.writtenAt&timeMask)&free
}

func (p *Post) applyListed(word uint64) {
	if word&isFree == 0 {
		p.cancelledAt = word
	} else if p.releasable() == 1 {
		p.release(word&timeMask, uint8(word>>placedBit&1))
	}
}

// Releasable returns the IDs of the posts whose release can be saved by the changes to a snapshot that is taken
// now, with zeros for the other slots. The changes have no room for a new salt.
func (o *Outbox) Releasable() (ids [Slots]uint64) {
	for i := range o.slots {
		ids[i] = o.slots[i].ID & -uint64(o.slots[i].releasable())
	}
	return ids
}

func (p *Post) releasable() int {
	return p.atRest() & lessOrEqual(1, uint64(p.kept)) & lessOrEqual(1, p.salt[0]|p.salt[1])
}

// Withdraw keeps each post that was cancelled before cutOff out of every later round. It returns
// the IDs of those posts, with zeros for the other slots. cutOff is the cut-off of the client's
// next round, which must still take a post that was cancelled after cutOff.
func (o *Outbox) Withdraw(cutOff, now time.Time) (ids [Slots]uint64) {
	for i := range o.slots {
		p := &o.slots[i]
		mask := -uint64(p.cancelledBefore(milliseconds(cutOff), milliseconds(now)))
		p.cancelledAt ^= (p.cancelledAt ^ 1) & mask // before every cut-off
		ids[i] = p.ID & mask
	}
	return ids
}

// Changes encodes what [Outbox.Apply] needs to bring the last snapshot up to date. added is how
// many posts have come since that snapshot, which must be later than the last Sweep. Only the
// oldest NewSlots of those posts fit. ids has their IDs, padded with zeros.
//
// The changes never say that a post was sent, or that it is kept. Only a snapshot does.
func (o *Outbox) Changes(added int) (changes []byte, ids [NewSlots]uint64) {
	first := -added
	for i := range o.slots {
		first += lessOrEqual(1, o.slots[i].ID)
	}
	b := cryptobyte.NewFixedBuilder(make([]byte, 0, ChangesSize))
	for n := range ids {
		var p Post
		for i := range o.slots {
			p.setIf(equal(uint64(i), uint64(first+n)), &o.slots[i])
		}
		p.sent, p.round, p.Nonce, ids[n] = 0, 0, 0, p.ID
		p.encode(b)
	}
	for i := range o.slots {
		b.AddUint64(o.slots[i].ID)
		b.AddUint64(o.slots[i].listed())
	}
	return b.BytesOrPanic(), ids
}

// Apply brings an outbox that was parsed from a snapshot up to date, with changes made since that
// very snapshot. A post that the changes no longer list was published.
func (o *Outbox) Apply(changes []byte) error {
	if len(changes) < listSize || (len(changes)-listSize)%SlotSize != 0 {
		return errMalformed
	}
	known, s := o.Posts(), cryptobyte.String(changes)
	for len(s) > listSize {
		var p Post
		if !p.decode(&s) || p.sent == 1 {
			return errMalformed
		}
		known = append(known, p)
	}
	var slots [Slots]Post
	queue := slots[:0]
	for id, word := uint64(0), uint64(0); s.ReadUint64(&id) && s.ReadUint64(&word) && id != 0; {
		// A new post that did not fit is unknown, and was never reported as saved.
		if i := slices.IndexFunc(known, func(p Post) bool { return p.ID == id }); i >= 0 {
			known[i].applyListed(word)
			queue = append(queue, known[i])
		}
	}
	o.slots = slots
	return nil
}
