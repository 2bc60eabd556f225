package batch

import (
	"crypto/sha256"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

const labelBatch = "lanternwall/v1 batch\x00"

// MaxItems is the size of a full batch.
const MaxItems = 1024

// The lengths of the parts of a roster's encoding.
const (
	rosterBase    = 8 + sha256.Size + 4 + 4
	rosterItem    = 4 + 2*len(submission.Name{})
	rosterDealing = 2 + sha256.Size
)

// A Roster is what the log carries of a batch.
type Roster struct {
	Round uint64
	Body  [32]byte // its SHA-256
	Items []Item   // by place
}

// An Item is what a roster says of one claim.
type Item struct {
	Client         uint32
	Name, Previous submission.Name // of the claim, and of the one that it follows
	Dealing        [32]byte        // the hash of a new dealing; zero if the claim is bare
}

// Bare reports whether the claim comes without a dealing.
func (i *Item) Bare() bool { return i.Dealing == [32]byte{} }

// Weight returns how many bytes of a roster an item takes.
func Weight(bare bool) int {
	if bare {
		return rosterItem
	}
	return rosterItem + rosterDealing
}

// RosterSize returns the length of the encoding of a roster with so many items, of which so many
// have a dealing.
func RosterSize(items, dealings int) int {
	return rosterBase + items*rosterItem + dealings*rosterDealing
}

// Serialize reads or writes a roster of 1 to [MaxItems] items. No roster has two encodings.
func (r *Roster) Serialize(c *coder.Coder) {
	c.Uint64(&r.Round)
	c.Fixed(r.Body[:])
	var dealt []int
	place := 0
	coder.List(c, &r.Items, MaxItems, rosterItem, func(item *Item) {
		c.Uint32(&item.Client)
		c.Fixed(item.Name[:])
		c.Fixed(item.Previous[:])
		if !item.Bare() {
			dealt = append(dealt, place)
		}
		place++
	})
	c.Require(len(r.Items) > 0)
	last := -1
	coder.List(c, &dealt, MaxItems, rosterDealing, func(place *int) {
		coder.Number(c, place, 2)
		c.Require(last < *place && *place < len(r.Items))
		if last = *place; !c.Failed() {
			c.Fixed(r.Items[last].Dealing[:])
			c.Require(!r.Items[last].Bare())
		}
	})
}

// Hash returns the batch's hash, which is its one name everywhere.
func (r *Roster) Hash(federation [32]byte, entry int) [32]byte {
	b := make([]byte, 0, len(labelBatch)+len(federation)+1+RosterSize(len(r.Items), 0))
	b = append(append(append(b, labelBatch...), federation[:]...), byte(entry))
	return sha256.Sum256(coder.Append(b, r.Serialize))
}

// Names reports whether body is the one that the roster names. If it is, and [Format.Open] refuses
// it, the entry has lied. If it is not, whoever sent it has.
func (r *Roster) Names(body []byte) bool { return sha256.Sum256(body) == r.Body }
