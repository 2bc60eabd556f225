package outbox

import (
	"errors"
	"time"
)

// This file has the posts that go only on their owner's word (docs/protocol.md, "Keeping a post").
// Like a guard, keeping changes only which post Take returns.

// A Reason says why a post is kept. The zero Reason means that it is not.
type Reason uint8

// The reasons.
const (
	// Voided means that the post's round was voided. Servers may have read the text, and
	// would see in which crowd it came back.
	Voided Reason = 1
	// Copied means that another copy of the folder has taken part, and may have published the post.
	Copied Reason = 2
)

// ErrNotKept is returned by [Outbox.Release].
var ErrNotKept = errors.New("that post is not being kept: it needs no word from you")

// Kept returns why the post waits for its owner's word, or zero.
func (p *Post) Kept() Reason {
	if p.Sent() || p.Cancelling() {
		return 0
	}
	return p.kept
}

// KeepAll keeps every post, for the reason [Copied]. It returns the IDs of those that now wait for their
// owner, with zeros for the other slots. A post that is in a round waits only if that round lacks it.
func (o *Outbox) KeepAll() (ids [Slots]uint64) {
	for i := range o.slots {
		p := &o.slots[i]
		p.kept = Copied & Reason(-lessOrEqual(1, p.ID))
		ids[i] = p.ID & -uint64(equal(p.cancelledAt, 0)&^int(p.sent))
	}
	return ids
}

// Release lets a kept post go again. It counts as written now, so it stays out of a round
// whose cut-off has passed.
func (o *Outbox) Release(id uint64, now time.Time) error {
	for i := range o.length() {
		if p := &o.slots[i]; p.ID == id {
			if p.Kept() == 0 {
				return ErrNotKept
			}
			p.kept, p.writtenAt = 0, milliseconds(now)
			return nil
		}
	}
	return ErrNoSuchPost
}
