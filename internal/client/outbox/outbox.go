// Package outbox is a client's queue of posts, and the rules for when each may
// be sent (docs/protocol.md, "The outbox"). It has no clock, so no timeout can
// make it send a post twice: only a round's record moves a post on.
//
// What the client does every round (Take, Settle and Image) has no branch or
// address that depends on the queue. A server can time a client's next message
// after handing it a record.
package outbox

import (
	"crypto/subtle"
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

// Slots is how many posts an outbox holds.
const Slots = 64

// ErrFull is returned by [Outbox.Add].
var ErrFull = errors.New("64 posts are already waiting: try again when one has been published")

// A Post is a text on its way to the bulletin. The zero Post is an unused slot.
type Post struct {
	ID uint64 // random and not zero: a counter would show that the outbox has been used
	table.Padded
	sent  uint8  // 1 if it may be in round, with this nonce
	round uint64 // if not sent, the first round that it may go in
}

// setIf makes p a copy of q if when is 1, and leaves it if when is 0.
func (p *Post) setIf(when int, q *Post) {
	mask := -uint64(when)
	p.ID ^= (p.ID ^ q.ID) & mask
	p.round ^= (p.round ^ q.round) & mask
	p.sent ^= (p.sent ^ q.sent) & uint8(mask)
	p.Nonce ^= (p.Nonce ^ q.Nonce) & mask
	p.Length ^= (p.Length ^ q.Length) & uint8(mask)
	subtle.ConstantTimeCopy(when, p.Text[:], q.Text[:])
}

// atMost returns 1 if a ≤ b, and 0 if not.
func atMost(a, b uint64) int {
	_, borrow := bits.Sub64(b, a, 0)
	return 1 - int(borrow)
}

func equal(a, b uint64) int { return atMost(a^b, 0) }

// The zero Outbox is empty, and has used no round.
type Outbox struct {
	unused uint64      // no header has been made for this round or a later one
	slots  [Slots]Post // oldest first, and unused ones last
}

// Unused returns the first round for which a header may still be made.
func (o *Outbox) Unused() uint64 { return o.unused }

// Resume returns the first round to fetch after a restart. A header for round N
// needs the terms in record N-2, and records are settled in order, so only the
// last two rounds used can be unsettled. Whether they held a post must not
// matter: the entry sees what is fetched.
func (o *Outbox) Resume() uint64 { return max(o.unused, 2) - 2 }

func (o *Outbox) length() (n int) {
	for n < Slots && o.slots[n].ID != 0 {
		n++
	}
	return n
}

// Posts returns a copy of the queue.
func (o *Outbox) Posts() []Post { return slices.Clone(o.slots[:o.length()]) }

// Add puts a text at the end of the queue.
func (o *Outbox) Add(id uint64, text string) error {
	if err := record.CheckText(text); err != nil {
		return err
	}
	n := o.length()
	if n == Slots {
		return ErrFull
	}
	o.slots[n] = Post{ID: id, Padded: table.Pad(record.Post{Text: text})}
	return nil
}

// Take uses up a round, which must not be before [Outbox.Unused], and returns
// the post to send in it, or the zero Post. The chance must come from that
// round's own terms; draw and nonce are fresh random numbers. The outbox must be
// on disk again before the header leaves.
func (o *Outbox) Take(round uint64, chance uint32, draw uint16, nonce uint64) (taken Post) {
	if round < o.unused {
		panic("outbox: a second header for one round")
	}
	o.unused = round + 1
	looking := atMost(uint64(draw)+1, uint64(chance))
	for i := range o.slots {
		p := &o.slots[i]
		this := looking & atMost(1, p.ID) & atMost(p.round, round) &^ int(p.sent)
		looking &^= this
		marked := *p
		marked.sent, marked.round, marked.Nonce = 1, round, nonce
		p.setIf(this, &marked)
		taken.setIf(this, &marked)
	}
	return taken
}

// Settle applies a verified record. It returns the ID of the post that was sent
// in that round, or zero. If published, the post is overwritten; if not, it waits
// to be sent again.
func (o *Outbox) Settle(r *record.Record) (id uint64, published bool) {
	var sent Post
	for i := range o.slots {
		p := &o.slots[i]
		sent.setIf(int(p.sent)&equal(p.round, r.Number), p)
	}
	listed := sent.in(r.Posts)
	sent.sent, sent.round, sent.Nonce = 0, r.Number+1, 0
	if r.Outcome != record.Published || r.Unrecovered > 0 {
		// The servers may have counted this post, and can watch for its return. In
		// the next round that would show that its sender had this record in time,
		// which an entry decides. Everyone in the round after has it, for its terms.
		sent.round++
	}
	closingUp := 0
	for i := range o.slots {
		p, next := &o.slots[i], new(Post)
		if i+1 < Slots {
			next = &o.slots[i+1]
		}
		this := int(p.sent) & equal(p.round, r.Number)
		closingUp |= this & listed
		p.setIf(this, &sent)
		p.setIf(closingUp, next)
	}
	return sent.ID, listed == 1
}

// in returns 1 if posts has p's text and nonce, and 0 if not. It reads them all.
func (p *Post) in(posts []record.Post) (listed int) {
	for _, q := range posts {
		listed |= equal(q.Nonce, p.Nonce) & equal(uint64(len(q.Text)), uint64(p.Length)) &
			subtle.ConstantTimeCompare([]byte(q.Text), p.Text[:len(q.Text)])
	}
	return listed
}

const (
	slotSize = 8 + 1 + 8 + 8 + 1 + record.MaxText

	// ImageSize is the length of every image.
	ImageSize = 8 + Slots*slotSize
)

// Image encodes the outbox. An unused slot is all zeros.
func (o *Outbox) Image() []byte {
	b := cryptobyte.NewFixedBuilder(make([]byte, 0, ImageSize))
	b.AddUint64(o.unused)
	for i := range o.slots {
		p := &o.slots[i]
		b.AddUint64(p.ID)
		b.AddUint8(p.sent)
		b.AddUint64(p.round)
		b.AddUint64(p.Nonce)
		b.AddUint8(p.Length)
		b.AddBytes(p.Text[:])
	}
	return b.BytesOrPanic()
}

// Parse decodes an image.
func Parse(image []byte) (*Outbox, error) {
	malformed := errors.New("malformed outbox")
	o, s := new(Outbox), cryptobyte.String(image)
	if !s.ReadUint64(&o.unused) {
		return nil, malformed
	}
	for i := range o.slots {
		var p Post
		if !s.ReadUint64(&p.ID) || !s.ReadUint8(&p.sent) || !s.ReadUint64(&p.round) || !s.ReadUint64(&p.Nonce) ||
			!s.ReadUint8(&p.Length) || !s.CopyBytes(p.Text[:]) {
			return nil, malformed
		}
		if p.ID == 0 {
			break
		}
		// A post sent outside these rounds would never be settled.
		if record.CheckText(p.Post().Text) != nil || p.sent > 1 || p.sent == 1 && (p.round < o.Resume() || p.round >= o.unused) {
			return nil, malformed
		}
		p.Padded = table.Pad(p.Post()) // so that stray padding does not encode back
		o.slots[i] = p
	}
	if !slices.Equal(o.Image(), image) {
		return nil, malformed
	}
	return o, nil
}
