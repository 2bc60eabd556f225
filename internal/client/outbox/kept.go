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
