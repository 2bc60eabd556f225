// Package batch is how an entry server passes on its clients' claims (docs/protocol/submissions.md, "Batches").
//
// A batch's body has the claims, their MACs and any new dealings. Its [Roster] goes in the log. The
// roster follows from the body, and the batch's hash from the roster. So whoever knows the hash can
// take the body from anyone.
package batch

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lanternwall/lanternwall/internal/submission"
)

// A body is a count of two bytes, the items, and then the new dealings in the items' order. These are
// the offsets in an item.
const (
	countSize = 2

	atClient  = 0
	atDealt   = atClient + 4 // 1 if the dealing is new, or else 0
	atDealing = atDealt + 1
	atSalt    = atDealing + sha256.Size
	atMACs    = atSalt + submission.SaltSize
	atClaim   = atMACs + submission.Servers*len(submission.MAC{})
)

// A Format is what all batches of one round have in common.
type Format struct {
	Federation [32]byte
	Round      uint64
	Life       int // of a dealing; see [submission.Life]
	Claim      int // the length of a claim
}

// Size returns the length of a body with so many items, of which so many have a dealing.
func (f Format) Size(items, dealings int) int {
	return countSize + items*(atClaim+f.Claim) + dealings*submission.SignedSize
}

// A Batch is a body that is well formed. It never changes, so goroutines may share it.
type Batch struct {
	Entry int
	Hash  [32]byte
	Body  []byte

	format Format
	hashes [][32]byte // of the claims
	dealt  []int      // the places with a new dealing, ascending
}

// Pack makes an entry's batch of 1 to [MaxItems] submissions. It panics unless each has a claim of
// the format's length, and names any dealing that it has by the hash that the format gives it.
func (f Format) Pack(entry int, subs []*submission.Submission) *Batch {
	var dealings []byte
	for _, sub := range subs {
		if sub.Dealing != nil {
			dealings = append(dealings, sub.Dealing.Signed()[:]...)
		}
	}
	body := binary.BigEndian.AppendUint16(make([]byte, 0, f.Size(len(subs), 0)+len(dealings)), uint16(len(subs)))
	for _, sub := range subs {
		h, dealt := sub.Header, byte(0)
		if sub.Dealing != nil {
			dealt = 1
		}
		body = append(binary.BigEndian.AppendUint32(body, h.Client), dealt)
		body = append(append(body, h.Dealing[:]...), h.Salt[:]...)
		for i := range sub.MACs {
			body = append(body, sub.MACs[i][:]...)
		}
		body = append(body, h.Claim...)
	}
	b, err := f.Parse(entry, append(body, dealings...))
	if err != nil {
		panic(err)
	}
	return b
}

var (
	errMalformed = errors.New("the batch is malformed")
	errMismatch  = errors.New("the batch does not match its roster")
)

// Open returns the batch with that hash, if body is its body and matches its roster in everything.
// The batch keeps body.
func (f Format) Open(entry int, hash [32]byte, body []byte) (*Batch, error) {
	b, err := f.Parse(entry, body)
	if err != nil {
		return nil, err
	}
	if b.Hash != hash {
		return nil, errMismatch
	}
	return b, nil
}

// Parse is [Format.Open] for a body whose hash is not known. It checks no MAC and no signature.
func (f Format) Parse(entry int, body []byte) (*Batch, error) {
	if len(body) < countSize {
		return nil, errMalformed
	}
	n := int(binary.BigEndian.Uint16(body))
	if n == 0 || n > MaxItems || len(body) < f.Size(n, 0) {
		return nil, errMalformed
	}
	b := &Batch{Entry: entry, Body: slices.Clip(body), format: f, hashes: make([][32]byte, n)}
	for place := range n {
		if dealt := b.item(place)[atDealt]; dealt > 1 {
			return nil, errMalformed
		} else if dealt == 1 {
			b.dealt = append(b.dealt, place)
		}
		h := b.Header(place)
		b.hashes[place] = h.Hash()
	}
	if len(body) != f.Size(n, len(b.dealt)) {
		return nil, errMalformed
	}
	for i, place := range b.dealt {
		if d := b.dealing(i); d.Hash() != b.DealingHash(place) {
			return nil, errMalformed
		}
	}
	b.Hash = b.Roster().Hash(f.Federation, entry)
	return b, nil
}

// Roster makes the batch's roster. That hashes the body.
func (b *Batch) Roster() *Roster {
	r := &Roster{Round: b.format.Round, Body: sha256.Sum256(b.Body), Items: make([]Item, b.Len())}
	for place := range r.Items {
		h := b.Header(place)
		r.Items[place] = Item{Client: h.Client, Name: submission.NameOf(b.hashes[place]), Previous: h.Previous()}
	}
	for _, place := range b.dealt {
		r.Items[place].Dealing = b.DealingHash(place)
	}
	return r
}

// Len returns the number of items. Their places are counted from 0.
func (b *Batch) Len() int { return len(b.hashes) }

// Dealings returns how many items have a new dealing.
func (b *Batch) Dealings() int { return len(b.dealt) }

func (b *Batch) item(place int) []byte {
	end := b.format.Size(place+1, 0)
	return b.Body[b.format.Size(place, 0):end:end]
}

// Client returns the number of an item's client.
func (b *Batch) Client(place int) uint32 { return binary.BigEndian.Uint32(b.item(place)[atClient:]) }

// Bare reports whether an item comes without a dealing.
func (b *Batch) Bare(place int) bool { return b.item(place)[atDealt] == 0 }

// DealingHash returns the hash of the dealing that an item's claim names, new or not.
func (b *Batch) DealingHash(place int) [32]byte { return [32]byte(b.item(place)[atDealing:]) }

// Header returns an item's header. Its claim is part of the body, and must not be changed.
func (b *Batch) Header(place int) submission.Header {
	item := b.item(place)
	return submission.Header{
		Federation: b.format.Federation, Round: b.format.Round, Client: b.Client(place),
		Dealing: b.DealingHash(place), Salt: [submission.SaltSize]byte(item[atSalt:]), Claim: item[atClaim:],
	}
}

// ClaimHash returns the hash of an item's header, at no cost.
func (b *Batch) ClaimHash(place int) [32]byte { return b.hashes[place] }

// MAC returns an item's MAC for a server.
func (b *Batch) MAC(place, server int) submission.MAC {
	return submission.MAC(b.item(place)[atMACs+(server-1)*len(submission.MAC{}):])
}

// Dealing returns an item's new dealing, or nil if the claim is bare. The dealing is the one that the
// claim names, has the claim's number and begins in its round. Its key and signature are not checked.
func (b *Batch) Dealing(place int) *submission.Dealing {
	i, dealt := slices.BinarySearch(b.dealt, place)
	if !dealt {
		return nil
	}
	return new(b.dealing(i))
}

func (b *Batch) dealing(i int) submission.Dealing {
	f := b.format
	return (*submission.Signed)(b.Body[f.Size(b.Len(), i):]).Dealing(f.Federation, f.Round, b.Client(b.dealt[i]), f.Life)
}

// PacketsFor returns a server's packets of the submissions of a batch, one after another.
func PacketsFor(subs []*submission.Submission, server int) []byte {
	packets := make([][]byte, len(subs))
	for i, sub := range subs {
		packets[i] = sub.Packets[server-1]
	}
	return slices.Concat(packets...)
}

// Packet returns an item's packet, out of what [PacketsFor] gave. It returns nil if the claim is bare,
// or packets has another length.
func (b *Batch) Packet(place int, packets []byte) []byte {
	i, dealt := slices.BinarySearch(b.dealt, place)
	if !dealt || len(packets) != len(b.dealt)*submission.PacketSize {
		return nil
	}
	return packets[i*submission.PacketSize:][:submission.PacketSize]
}
