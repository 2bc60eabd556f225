// Package outbox is a client's queue of posts, and the rules for when each may
// be sent (docs/protocol/client.md, "The outbox"). It has no clock, so no timeout can
// make it send a post twice: only a round's record moves on a post that may have left.
//
// What the client does every round (Take, Sweep, Snapshot, Count and Settle) or every few
// seconds (Withdraw and Changes) has no branch or address that depends on the queue.
// A server can time a client's next message after handing it a record.
package outbox

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// Slots is how many posts an outbox holds.
const Slots = 64

// ErrFull is returned by [Outbox.Add].
var ErrFull = errors.New("64 posts are already waiting: try again when one has been published")

// A Post is a text on its way to the bulletin. The zero Post is an unused slot.
type Post struct {
	ID uint64 // random and not zero: a counter would show that the outbox has been used
	record.Padded
	sent      uint8  // 1 if the post may be in round, with this nonce
	round     uint64 // if not sent, the first round that it may go in
	writtenAt uint64 // in Unix milliseconds, by this machine's clock

	cancelledAt     uint64 // in the same unit, or zero if not cancelled
	minCrowd        uint16 // the smallest crowd that it may go in
	hasNewcomerWait uint8  // 1 or 0
	kept            Reason // a set of reasons; unless it is empty, the post goes in no further round

	salt  [2]uint64 // random, and hashed into the nonce
	found uint8     // 1 if it was here at the last start or wake; this is in no snapshot

	// See [Outbox.Count].
	missed     uint8  // the rounds that the client has missed while this post waited
	missedTime uint32 // the least time that they took, in milliseconds
	placed     uint8  // 1 if a receipt has shown that the post is older than every round still to be counted
}

// setIf makes p a copy of q if when is 1, and leaves p alone if when is 0. It takes constant time.
func (p *Post) setIf(when int, q *Post) {
	mask := -uint64(when)
	p.ID ^= (p.ID ^ q.ID) & mask
	p.round ^= (p.round ^ q.round) & mask
	p.writtenAt ^= (p.writtenAt ^ q.writtenAt) & mask
	p.sent ^= (p.sent ^ q.sent) & uint8(mask)
	p.Nonce ^= (p.Nonce ^ q.Nonce) & mask
	p.Length ^= (p.Length ^ q.Length) & uint8(mask)
	p.cancelledAt ^= (p.cancelledAt ^ q.cancelledAt) & mask
	p.minCrowd ^= (p.minCrowd ^ q.minCrowd) & uint16(mask)
	p.hasNewcomerWait ^= (p.hasNewcomerWait ^ q.hasNewcomerWait) & uint8(mask)
	p.kept ^= (p.kept ^ q.kept) & Reason(mask)
	p.salt[0] ^= (p.salt[0] ^ q.salt[0]) & mask
	p.salt[1] ^= (p.salt[1] ^ q.salt[1]) & mask
	p.missed ^= (p.missed ^ q.missed) & uint8(mask)
	p.missedTime ^= (p.missedTime ^ q.missedTime) & uint32(mask)
	p.placed ^= (p.placed ^ q.placed) & uint8(mask)
	p.found ^= (p.found ^ q.found) & uint8(mask)
	for i := 0; i < record.MaxText; i += 8 {
		a, b := binary.LittleEndian.Uint64(p.Text[i:]), binary.LittleEndian.Uint64(q.Text[i:])
		binary.LittleEndian.PutUint64(p.Text[i:], a^(a^b)&mask)
	}
}

// lessOrEqual returns 1 if a ≤ b, and 0 if not.
func lessOrEqual(a, b uint64) int {
	_, borrow := bits.Sub64(b, a, 0)
	return 1 - int(borrow)
}

func equal(a, b uint64) int { return lessOrEqual(a^b, 0) }

// least returns the smaller of a and b, in constant time.
func least(a, b uint64) uint64 { return b ^ (a^b)&-uint64(lessOrEqual(a, b)) }

// The zero Outbox is empty, and has used no round.
type Outbox struct {
	unused  uint64      // no header has been made for this round or a later one
	counted uint64      // [Outbox.Count] has counted every round before this one
	slots   [Slots]Post // oldest first, and unused ones last

	// These are in no snapshot.
	absentFrom               uint64                 // see [Outbox.Attend]; zero if a newcomer has had no receipts yet
	presentUntil             uint64                 // in Unix milliseconds: a post that is written before then is placed by the last receipts
	newcomerWait, firstRound uint64                 // in rounds; the round from which that counts, or zero
	hasWait                  bool                   // newcomerWait has been drawn or restored
	nextRandom               uint32                 // draws the one that takes its place after a long absence
	forecasts                [2]forecast            // at their round modulo 2
	rules                    *federation.Federation // see [Outbox.UseRules]
}

// UseRules is [Outbox.Start] under a federation's rules. It is called when the client starts, and in each new era.
// Until then the rules are those of short rounds.
func (o *Outbox) UseRules(fed *federation.Federation, random uint64) {
	o.rules = fed
	o.fitWait()
	o.Start(random)
}

// within is [federation.Federation.WithinAnHour].
func (o *Outbox) within(rounds uint64) uint64 {
	if o.rules == nil {
		return rounds
	}
	return o.rules.WithinAnHour(rounds)
}

// lag is [federation.Federation.Lag].
func (o *Outbox) lag() uint64 { return o.within(2) }

func (o *Outbox) hasLongRounds() bool { return o.rules != nil && o.rules.Long() }

// Unused returns the first round for which a header may still be made.
func (o *Outbox) Unused() uint64 { return o.unused }

// Resume returns the first round to fetch after a restart. A header for round N
// needs the terms in record N-2, and records are settled in order, so only the
// last two rounds used can be unsettled. Whether those rounds held a post must not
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

// Add puts a text, written now, at the end of the queue.
func (o *Outbox) Add(id uint64, text string, g Guards, now time.Time) error {
	if err := record.CheckText(text); err != nil {
		return err
	}
	if g.Crowd > AnyCrowd {
		return errLevel
	}
	n := o.length()
	if n == Slots {
		return ErrFull
	}
	padded := record.Pad(record.Post{Text: text})
	o.slots[n] = Post{ID: id, Padded: padded, writtenAt: milliseconds(now), minCrowd: minCrowds[g.Crowd], salt: newSalt()}
	o.slots[n].placed = o.isPresent(now)
	if !g.NoWait {
		o.slots[n].hasNewcomerWait = 1
	}
	return nil
}

func newSalt() [2]uint64 {
	var b [16]byte
	defer clear(b[:])
	rand.Read(b[:])
	return [2]uint64{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

func milliseconds(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

// A NextRound is a round in which the client is about to take part.
type NextRound struct {
	Round       uint64 // not before [Outbox.Unused]
	CutOff, Now time.Time
	Nonces      Nonces
	InGrace     bool // the posts that [Outbox.MarkFound] has marked stay out

	WaitRandom uint32 // for drawing the next newcomer's wait
}

// Take uses up a round, and returns the post to send in it, or the zero Post. The
// outbox must be on disk again before the header leaves.
//
// Only a post written before the cut-off may go, however late Take is called.
// Otherwise whoever saw or delayed a client's upload would know which posts the upload could have held.
func (o *Outbox) Take(t NextRound) (taken Post) {
	if t.Round < o.unused {
		panic("outbox: a second header for one round")
	}
	o.arrive(t)
	o.unused = t.Round + 1
	cutOff, now := milliseconds(t.CutOff), milliseconds(t.Now)
	searching := 1
	inGrace := 0
	if t.InGrace {
		inGrace = 1
	}
	for i := range o.slots {
		p := &o.slots[i]
		selected := searching & lessOrEqual(1, p.ID) & lessOrEqual(p.round, t.Round) &^ int(p.sent) &^
			lessOrEqual(cutOff, p.writtenAt)
		selected &^= o.held(p, t.Round) | p.cancelledBefore(cutOff, now) | lessOrEqual(1, uint64(p.kept)) | inGrace&int(p.found)
		searching &^= selected
		// If the clock has been set back, a post must not wait for the clock to catch up.
		p.distrustClock(now)
		p.writtenAt ^= (p.writtenAt ^ now) & -uint64(lessOrEqual(now, p.writtenAt))
		marked := *p
		marked.sent, marked.round, marked.Nonce = 1, t.Round, t.Nonces.of(p, t.Round)
		p.setIf(selected, &marked)
		taken.setIf(selected, &marked)
	}
	return taken
}

// Evidence shows what became of a post that was sent in a round.
type Evidence struct {
	Federation [32]byte
	Included   bool           // a receipt and the record show that the submission was published,
	Digests    record.Digests // or else these are all the round's digests
}

// Settle applies a verified record. It returns the ID of the post that was sent
// in that round, or zero. If published, the post is overwritten; if not, it waits
// for a later round, or is kept for the reason that Settle returns.
func (o *Outbox) Settle(r *record.Record, e Evidence) (id uint64, published bool, kept Reason) {
	o.forecasts[r.Number%2] = forecast{r.Number + 2, uint64(r.Participants)}
	if counted := r.Participants > 0 || r.Outcome == record.TooFew; counted && o.lag() == 1 {
		o.forecasts[(r.Number+1)%2] = forecast{r.Number + 1, uint64(r.Participants)}
	}
	var sent Post
	for i := range o.slots {
		p := &o.slots[i]
		sent.setIf(int(p.sent)&equal(p.round, r.Number), p)
	}
	listed := hasDigest(sent.Hash(e.Federation, r.Number), e.Digests)
	if e.Included {
		listed = 1
	}
	// It waits for a round in which everyone has this record. Otherwise it would show that its
	// sender had the record in time, which the network can decide.
	sent.sent, sent.round, sent.Nonce = 0, r.Number+o.lag(), 0
	if r.Outcome == record.Voided {
		sent.kept |= Voided
	}
	// A receipt makes no difference: the entry may have kept it back.
	if r.Outcome == record.Published && r.Unrecovered > 0 {
		sent.kept |= Unrecovered & Reason(listed-1)
	}
	var gone [Slots]int
	for i := range o.slots {
		p := &o.slots[i]
		selected := int(p.sent) & equal(p.round, r.Number)
		gone[i] = selected & listed
		p.setIf(selected, &sent)
	}
	o.remove(gone)
	return sent.ID, listed == 1, sent.kept.gravest()
}

// Recall takes back the post of a round whose header has reached no connection, and never will. The post waits
// for a later round, as after Settle. If it now waits for its owner's word, Recall returns its ID and the reason.
func (o *Outbox) Recall(round uint64) (id uint64, kept Reason) {
	for i := range o.slots {
		p := &o.slots[i]
		selected := int(p.sent) & equal(p.round, round)
		asks := selected & equal(p.cancelledAt, 0) &^ equal(uint64(p.kept), 0)
		id, kept = id|p.ID&-uint64(asks), kept|p.kept&Reason(-asks)
		recalled := *p
		recalled.sent, recalled.round, recalled.Nonce = 0, round+o.lag(), 0
		p.setIf(selected, &recalled)
	}
	return id, kept.gravest()
}

// remove overwrites the first post for which selected has 1, if any, and closes the gap. It returns that post's ID.
func (o *Outbox) remove(selected [Slots]int) (id uint64) {
	shifting := 0
	for i := range o.slots {
		p, next := &o.slots[i], new(Post)
		if i+1 < Slots {
			next = &o.slots[i+1]
		}
		id |= p.ID & -uint64(selected[i]&^shifting)
		shifting |= selected[i]
		p.setIf(shifting, next)
	}
	return id
}

// hasDigest returns 1 if the digest of hash is among digests, and 0 if not. It always reads every
// digest.
func hasDigest(hash [32]byte, digests record.Digests) (listed int) {
	own := binary.BigEndian.Uint64(hash[:])
	for digest := range slices.Chunk(digests, record.DigestSize) {
		listed |= equal(binary.BigEndian.Uint64(digest), own)
	}
	return listed
}

const (
	// SlotSize is the length of a post in a snapshot, or in the changes.
	SlotSize = 8 + 1 + 8 + 8 + 8 + 2 + 1 + 8 + 1 + record.MaxText + 16 + 4 + 1

	// SnapshotSize is the length of every snapshot.
	SnapshotSize = 8 + 8 + Slots*SlotSize
)

var errMalformed = errors.New("malformed outbox")

func (p *Post) encode(b *cryptobyte.Builder) {
	b.AddUint64(p.ID)
	b.AddUint8(p.sent | uint8(p.kept)<<1)
	b.AddUint64(p.round)
	b.AddUint64(p.writtenAt)
	b.AddUint64(p.cancelledAt)
	b.AddUint16(p.minCrowd)
	b.AddUint8(p.hasNewcomerWait)
	b.AddUint64(p.Nonce)
	b.AddUint8(p.Length)
	b.AddBytes(p.Text[:])
	b.AddUint64(p.salt[0])
	b.AddUint64(p.salt[1])
	b.AddUint32(p.missedTime)
	b.AddUint8(p.placed | p.missed<<1)
}

// decode reads a slot, and reports whether the slot is unused or holds a valid post.
func (p *Post) decode(s *cryptobyte.String) bool {
	if !s.ReadUint64(&p.ID) || !s.ReadUint8(&p.sent) || !s.ReadUint64(&p.round) || !s.ReadUint64(&p.writtenAt) ||
		!s.ReadUint64(&p.cancelledAt) || !s.ReadUint16(&p.minCrowd) || !s.ReadUint8(&p.hasNewcomerWait) ||
		!s.ReadUint64(&p.Nonce) || !s.ReadUint8(&p.Length) || !s.CopyBytes(p.Text[:]) ||
		!s.ReadUint64(&p.salt[0]) || !s.ReadUint64(&p.salt[1]) || !s.ReadUint32(&p.missedTime) || !s.ReadUint8(&p.missed) {
		return false
	}
	p.sent, p.kept = p.sent&1, Reason(p.sent>>1)
	p.placed, p.missed = p.missed&1, p.missed>>1
	if p.ID == 0 {
		return true
	}
	if !slices.Contains(minCrowds, p.minCrowd) || p.hasNewcomerWait > 1 || p.kept > allReasons ||
		record.CheckText(p.Post().Text) != nil {
		return false
	}
	p.Padded = record.Pad(p.Post()) // so that stray padding does not encode back
	return true
}

// Snapshot encodes the outbox. An unused slot is all zeros.
func (o *Outbox) Snapshot() []byte { return o.AppendSnapshot(make([]byte, 0, SnapshotSize)) }

// AppendSnapshot appends what [Outbox.Snapshot] returns.
func (o *Outbox) AppendSnapshot(to []byte) []byte {
	b := cryptobyte.NewBuilder(to)
	b.AddUint64(o.unused)
	b.AddUint64(o.counted)
	for i := range o.slots {
		o.slots[i].encode(b)
	}
	return b.BytesOrPanic()
}

// Parse decodes a snapshot.
func Parse(snapshot []byte) (*Outbox, error) {
	o, s := new(Outbox), cryptobyte.String(snapshot)
	if !s.ReadUint64(&o.unused) || !s.ReadUint64(&o.counted) {
		return nil, errMalformed
	}
	for i := range o.slots {
		var p Post
		if !p.decode(&s) {
			return nil, errMalformed
		}
		if p.ID == 0 {
			break
		}
		// A post sent outside these rounds would never be settled.
		if p.sent == 1 && (p.round < o.Resume() || p.round >= o.unused) {
			return nil, errMalformed
		}
		o.slots[i] = p
	}
	if !slices.Equal(o.Snapshot(), snapshot) {
		return nil, errMalformed
	}
	return o, nil
}
