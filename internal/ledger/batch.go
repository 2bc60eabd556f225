package ledger

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// A batch and its marks say what [Holdings] would, in fewer bytes: each header's hash
// passes through the log once. They may come in either order.

const (
	MaxBatch   = 256  // members in one [Batch]
	MaxBatches = 4096 // of one server, in one round
	MaxMarks   = 900  // in one [Marks]
)

// A Batch lists submissions that the server has forwarded. It promises nothing.
type Batch struct {
	Round   uint64
	Members []receipt.Member
}

// Marks says that the server holds some members of batches, as [Holdings] does.
type Marks struct {
	Round uint64
	Marks []Mark
}

// A Mark picks members of one batch.
type Mark struct {
	Batch BatchID
	Held  Bitmap
}

// A BatchID is the server that lists a batch, and then the hash of the list.
type BatchID [1 + sha256.Size]byte

func (id BatchID) server() int { return int(id[0]) }

func (id *BatchID) walk(c *coder.Coder) {
	c.Fixed(id[:])
	c.Require(id.server() >= 1 && id.server() <= federation.Size)
}

// ID names the batch that a server has listed.
func (e Batch) ID(server int) (id BatchID) {
	hash := sha256.Sum256(coder.Append([]byte("lanternwall/v1 ledger batch"), func(c *coder.Coder) { e.walk(c) }))
	id[0] = byte(server)
	copy(id[1:], hash[:])
	return id
}

// A Bitmap has a bit for each member of a batch.
type Bitmap [MaxBatch / 8]byte

// Set picks member i.
func (b *Bitmap) Set(i int) { b[i/8] |= 1 << (i % 8) }

// Of returns the members that are picked.
func (b Bitmap) Of(members []receipt.Member) (picked []receipt.Member) {
	for i, m := range members {
		if b[i/8]>>(i%8)&1 == 1 {
			picked = append(picked, m)
		}
	}
	return picked
}

func (b Bitmap) with(other Bitmap) Bitmap {
	for i := range b {
		b[i] |= other[i]
	}
	return b
}

// batches is what the log has said about a filling round's batches.
type batches struct {
	known map[BatchID]*batch
	// named counts, for each server, the batches of each server that it was first to
	// name. One that hands out batches and never lists them spends only its own share.
	named [federation.Size][federation.Size]uint16
	marks [federation.Size]uint32 // posted by each server
}

type batch struct {
	members []receipt.Member // nil until it is listed
	held    [federation.Size]Bitmap
}

// mayName reports whether from may speak of a batch.
func (b *batches) mayName(from int, id BatchID) bool {
	return b.known[id] != nil || b.named[from-1][id.server()-1] < MaxBatches
}

// name returns a batch, which is new if nobody has spoken of it.
func (b *batches) name(from int, id BatchID) *batch {
	if b.known == nil {
		b.known = map[BatchID]*batch{}
	}
	if b.known[id] == nil {
		b.known[id] = new(batch)
		b.named[from-1][id.server()-1]++
	}
	return b.known[id]
}

// adds reports whether a mark says anything new.
func (b *batches) adds(from int, m Mark) bool {
	var old Bitmap
	if known := b.known[m.Batch]; known != nil {
		old = known.held[from-1]
	}
	return old.with(m.Held) != old && b.mayName(from, m.Batch)
}

func (Batch) kind() uint8 { return 13 }
func (Marks) kind() uint8 { return 14 }

func (e Batch) walk(c *coder.Coder) Statement {
	coder.Number(c, &e.Round, 8)
	walkMembers(c, &e.Members, MaxBatch)
	c.Require(len(e.Members) > 0)
	return e
}

func (e Marks) walk(c *coder.Coder) Statement {
	coder.Number(c, &e.Round, 8)
	coder.List(c, &e.Marks, MaxMarks, 1, func(m *Mark) {
		m.Batch.walk(c)
		c.Fixed(m.Held[:])
	})
	return e
}

func (e Batch) check(l *Ledger, from int) error {
	r, id := l.filling(e.Round), e.ID(from)
	switch {
	case r == nil || r.known[id] != nil && r.known[id].members != nil:
		return errNoEffect
	case r.cost[from-1] >= l.costLimit() || !r.mayName(from, id):
		return errQuota
	}
	return nil
}

func (e Batch) apply(l *Ledger, from int) {
	r := l.filling(e.Round)
	r.cost[from-1] += uint32(len(e.Members) + statementCost)
	b := r.name(from, e.ID(from))
	b.members = e.Members
	for i, held := range b.held {
		l.count(r, i+1, held.Of(b.members))
	}
}

func (e Marks) check(l *Ledger, from int) error {
	r := l.filling(e.Round)
	switch {
	case r == nil:
		return errNoEffect
	case r.marks[from-1] >= l.costLimit():
		return errQuota
	}
	return effectIf(slices.ContainsFunc(e.Marks, func(m Mark) bool { return r.adds(from, m) }))
}

func (e Marks) apply(l *Ledger, from int) {
	r := l.filling(e.Round)
	r.marks[from-1] += uint32(len(e.Marks))
	for _, m := range e.Marks {
		if r.adds(from, m) {
			b := r.name(from, m.Batch)
			b.held[from-1] = b.held[from-1].with(m.Held)
			l.count(r, from, m.Held.Of(b.members))
		}
	}
}

func (b *batches) walk(c *coder.Coder) {
	for i := range b.named {
		coder.Number(c, &b.marks[i], 4)
		for j := range b.named[i] {
			coder.Number(c, &b.named[i][j], 2)
		}
	}
	ids := slices.SortedFunc(maps.Keys(b.known), func(x, y BatchID) int { return bytes.Compare(x[:], y[:]) })
	if coder.Length(c, &ids, federation.Size*federation.Size*MaxBatches, len(BatchID{})); c.Reading() {
		b.known = map[BatchID]*batch{}
	}
	for i := 0; i < len(ids) && !c.Failed(); i++ {
		ids[i].walk(c)
		c.Require(i == 0 || bytes.Compare(ids[i-1][:], ids[i][:]) < 0)
		if c.Reading() {
			b.known[ids[i]] = new(batch)
		}
		known := b.known[ids[i]]
		if walkMembers(c, &known.members, MaxBatch); c.Reading() && len(known.members) == 0 {
			known.members = nil
		}
		for k := range known.held {
			c.Fixed(known.held[k][:])
		}
	}
}
