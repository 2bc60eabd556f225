// Package outbox is a client's queue of posts, and the rules for when each may
// be sent (docs/protocol.md, "The outbox"). It has no clock, so no timeout can
// make it send a post twice: only a round's record moves a post on.
package outbox

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/record"
)

// Slots is how many posts an outbox holds.
const Slots = 64

// ErrFull is returned by [Outbox.Add].
var ErrFull = errors.New("64 posts are already waiting: try again when one has been published")

// A Post is a text on its way to the bulletin.
type Post struct {
	ID uint64 // random and not zero: a counter would show that the outbox has been used
	record.Post
	Sent  bool   // it may be in Round, with this nonce
	Round uint64 // if not Sent, the first round that it may go in
}

// The zero Outbox is empty, and has used no round.
type Outbox struct {
	unused uint64 // no header has been made for this round or a later one
	posts  []Post // oldest first
}

// Unused returns the first round for which a header may still be made.
func (o *Outbox) Unused() uint64 { return o.unused }

// Resume returns the first round to fetch after a restart. A header for round N
// needs the terms in record N-2, and records are settled in order, so only the
// last two rounds used can be unsettled. Whether they held a post must not
// matter: the entry sees what is fetched.
func (o *Outbox) Resume() uint64 { return max(o.unused, 2) - 2 }

// Posts returns a copy of the queue.
func (o *Outbox) Posts() []Post { return slices.Clone(o.posts) }

// Add puts a text at the end of the queue.
func (o *Outbox) Add(id uint64, text string) error {
	if err := record.CheckText(text); err != nil {
		return err
	}
	if len(o.posts) == Slots {
		return ErrFull
	}
	o.posts = append(o.posts, Post{ID: id, Post: record.Post{Text: text}})
	return nil
}

// Take uses up a round, which must not be before [Outbox.Unused], and returns
// the post to send in it, or the zero Post. The chance must come from that
// round's own terms; draw and nonce are fresh random numbers. The outbox must be
// on disk again before the header leaves.
func (o *Outbox) Take(round uint64, chance uint32, draw uint16, nonce uint32) Post {
	if round < o.unused {
		panic("outbox: a second header for one round")
	}
	o.unused = round + 1
	i := slices.IndexFunc(o.posts, func(p Post) bool { return !p.Sent && p.Round <= round })
	if i < 0 || uint32(draw) >= chance {
		return Post{}
	}
	p := &o.posts[i]
	p.Sent, p.Round, p.Nonce = true, round, nonce
	return *p
}

// Settle applies a verified record. It returns the ID of the post that was sent
// in that round, or zero. If published, the post is forgotten; if not, it waits
// to be sent again.
func (o *Outbox) Settle(r *record.Record) (id uint64, published bool) {
	i := slices.IndexFunc(o.posts, func(p Post) bool { return p.Sent && p.Round == r.Number })
	if i < 0 {
		return 0, false
	}
	p := &o.posts[i]
	if id = p.ID; r.Has(p.Post) {
		o.posts = slices.Delete(o.posts, i, i+1)
		return id, true
	}
	p.Sent, p.Round, p.Nonce = false, r.Number+1, 0
	if r.Outcome != record.Published || r.Unrecovered > 0 {
		// The servers may have counted this post, and can watch for its return. In
		// the next round that would show that its sender had this record in time,
		// which an entry decides. Everyone in the round after has it, for its terms.
		p.Round++
	}
	return id, false
}

const (
	slotSize = 8 + 1 + 8 + 4 + 1 + record.MaxText

	// ImageSize is the length of every image.
	ImageSize = 8 + Slots*slotSize
)

// Image encodes the outbox. An unused slot is all zeros.
func (o *Outbox) Image() []byte {
	b := cryptobyte.NewFixedBuilder(make([]byte, 0, ImageSize))
	b.AddUint64(o.unused)
	var slots [Slots]Post
	copy(slots[:], o.posts)
	for _, p := range slots {
		var sent uint8
		if p.Sent {
			sent = 1
		}
		var text [record.MaxText]byte
		b.AddUint64(p.ID)
		b.AddUint8(sent)
		b.AddUint64(p.Round)
		b.AddUint32(p.Nonce)
		b.AddUint8(uint8(copy(text[:], p.Text)))
		b.AddBytes(text[:])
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
	for range Slots {
		var p Post
		var sent, length uint8
		var text []byte
		if !s.ReadUint64(&p.ID) || !s.ReadUint8(&sent) || !s.ReadUint64(&p.Round) || !s.ReadUint32(&p.Nonce) ||
			!s.ReadUint8(&length) || !s.ReadBytes(&text, record.MaxText) {
			return nil, malformed
		}
		if p.ID == 0 {
			break
		}
		p.Sent, p.Text = sent == 1, string(text[:min(length, record.MaxText)])
		// A post sent outside these rounds would never be settled.
		if record.CheckText(p.Text) != nil || p.Sent && (p.Round < o.Resume() || p.Round >= o.unused) {
			return nil, malformed
		}
		o.posts = append(o.posts, p)
	}
	if !slices.Equal(o.Image(), image) {
		return nil, malformed
	}
	return o, nil
}
