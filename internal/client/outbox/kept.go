package outbox

import (
	"errors"
	"time"
)

// This file has the posts that go only on their owner's word (docs/protocol/client.md, "Keeping a post").
// Like a guard, keeping changes only which post Take returns.

// A Reason says why a post is kept. The zero Reason means that it is not.
type Reason uint8

// The reasons. Each is one bit, since a post may have several.
const (
	// Voided means that the post's round was voided. Servers may have read the text, and
	// would see in which crowd it came back.
	Voided Reason = 1 << iota
	// Copied means that another copy of the folder has taken part, and may have published the post.
	Copied
	// ChangesLost means that the folder has lost its newest changes, which may have cancelled the post.
	ChangesLost
	// Upgraded means that the post is from before servers remembered admissions. Nobody can tell
	// whether it has been published from a backup of the folder.
	Upgraded
	// Missed means that the client has missed [MaxMissed] rounds while the post waited.
	Missed
	// Unrecovered means that the post is missing from a factored round in which some posts could not be
	// read. Servers that take out their own posts may read it all the same.
	Unrecovered

	allReasons = Unrecovered<<1 - 1
)

// gravest returns the one of a set of reasons that the owner is told: Copied, then those for which
// servers may have read the post, and then the first.
func (r Reason) gravest() Reason {
	r &^= Voided & (r >> 1)
	r &^= (ChangesLost | Upgraded | Missed) & -(r / Unrecovered)
	return r & -r
}

var whyKept = map[Reason]string{
	Voided:      "its round was voided, and servers may have read it: sending it again could identify you",
	Unrecovered: "its round could not be read in full, and servers may have read it: sending it again could identify you",
	Copied:      "another copy of the folder may have published it already: sending it again could identify you",
	ChangesLost: "the folder has lost its newest changes, so you may have cancelled it: send it only if you still want it published",
	Upgraded:    "it was written with an older version of Lanternwall: send it, unless you have also used a backup or a copy of this folder",
	Missed:      "the client missed 20 rounds or more while it waited: if its text shows its age, sending it now could identify you",
}

// Why explains the reason to the post's owner, in a sentence.
func (r Reason) Why() string { return whyKept[r] }

// ErrNotKept is returned by [Outbox.Release].
var ErrNotKept = errors.New("that post is not being kept: it needs no word from you")

// Kept returns why the post waits for its owner's word, or zero.
func (p *Post) Kept() Reason {
	if p.Sent() || p.Cancelling() {
		return 0
	}
	return p.kept.gravest()
}

// KeepAll keeps every post. It returns the IDs of those that now wait for their owner, with zeros
// for the other slots. A post that is in a round waits only if that round lacks it.
func (o *Outbox) KeepAll(why Reason) (ids [Slots]uint64) {
	for i := range o.slots {
		p := &o.slots[i]
		p.kept |= why & Reason(-lessOrEqual(1, p.ID))
		ids[i] = p.ID & -uint64(p.atRest())
	}
	return ids
}

// atRest returns 1 if the post is neither in a round nor cancelled.
func (p *Post) atRest() int { return equal(p.cancelledAt, 0) &^ int(p.sent) }

// Release lets a kept post go again. It counts as written now, so it stays out of a round
// whose cut-off has passed.
func (o *Outbox) Release(id uint64, now time.Time) error {
	for i := range o.length() {
		if p := &o.slots[i]; p.ID == id {
			if p.Kept() == 0 {
				return ErrNotKept
			}
			p.release(milliseconds(now), o.isPresent(now))
			if p.salt == [2]uint64{} { // it is from before salts, and servers may have seen one of its nonces
				p.salt = newSalt()
			}
			return nil
		}
	}
	return ErrNoSuchPost
}

func (p *Post) release(at uint64, placed uint8) {
	p.kept, p.found, p.writtenAt = 0, 0, at
	p.missed, p.missedTime, p.placed = 0, 0, placed
}
