package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/record"
)

// A coder writes values to out, or reads them from in. Each layout is written
// once, as a walk over its fields, so the two directions cannot drift apart.
// Writing never stores into a value.
type coder struct {
	reading bool
	in      cryptobyte.String
	out     []byte
	failed  bool
}

func reader(b []byte) *coder { return &coder{reading: true, in: b} }

// done reports whether all the input was read, and was valid.
func (c *coder) done() bool { return !c.failed && c.in.Empty() }

func (c *coder) require(ok bool) { c.failed = c.failed || !ok }

func (c *coder) fixed(b []byte) {
	if c.reading {
		c.require(c.in.CopyBytes(b))
	} else {
		c.out = append(c.out, b...)
	}
}

// number moves *p as size big-endian bytes.
func number[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *coder, p *T, size int) {
	var b [8]byte
	if !c.reading {
		binary.BigEndian.PutUint64(b[:], uint64(*p))
	}
	if c.fixed(b[8-size:]); c.reading {
		*p = T(binary.BigEndian.Uint64(b[:]))
	}
}

func (c *coder) bool(p *bool) {
	var v uint8
	if *p {
		v = 1
	}
	if number(c, &v, 1); c.reading {
		c.require(v <= 1)
		*p = v == 1
	}
}

func (c *coder) time(p *time.Time) {
	ms := p.UnixMilli()
	if number(c, &ms, 8); c.reading {
		*p = time.UnixMilli(ms).UTC()
	}
}

// length moves the length of a list, at most limit. When reading it makes the
// list, but never one longer than the input that is left.
func length[S ~[]T, T any](c *coder, p *S, limit int) {
	n := uint32(len(*p))
	if number(c, &n, 4); c.reading {
		c.require(uint64(n) <= uint64(min(limit, len(c.in))))
		if !c.failed && n > 0 {
			*p = make(S, n)
		}
	}
}

func list[T any](c *coder, p *[]T, limit int, item func(*T)) {
	length(c, p, limit)
	for i := 0; i < len(*p) && !(c.reading && c.failed); i++ {
		item(&(*p)[i])
	}
}

func (c *coder) bytes(p *[]byte, limit int) {
	length(c, p, limit)
	c.fixed(*p)
}

func (c *coder) string(p *string, limit int) {
	b := []byte(*p)
	if c.bytes(&b, limit); c.reading {
		*p = string(b)
	}
}

func (c *coder) member(m *receipt.Member) {
	number(c, &m.Client, 4)
	c.fixed(m.Header[:])
}

func (c *coder) verdict(v *record.Verdict) {
	number(c, &v.Outcome, 1)
	for _, n := range []*int{&v.Participants, &v.Count, &v.Unrecovered} {
		number(c, n, 4)
		c.require(*n >= 0)
	}
	c.fixed(v.Sum[:])
	c.clients(&v.Convicted)
	c.require(v.Outcome.Valid())
}

// clients moves an ascending set of clients as a bitmap with no zero byte at
// its end. A list would be shorter for one culprit, but a vote must fit in an
// entry even if every client is convicted.
func (c *coder) clients(p *[]uint32) {
	var bitmap []byte
	if !c.reading && len(*p) > 0 {
		bitmap = make([]byte, slices.Max(*p)/8+1)
		for _, id := range *p {
			bitmap[id/8] |= 1 << (id % 8)
		}
	}
	if c.bytes(&bitmap, MaxClients/8+1); !c.reading {
		return
	}
	c.require(len(bitmap) == 0 || bitmap[len(bitmap)-1] != 0)
	for id := range uint32(8 * len(bitmap)) {
		if bitmap[id/8]>>(id%8)&1 == 1 {
			*p = append(*p, id)
		}
	}
}
