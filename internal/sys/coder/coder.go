// Package coder writes values as bytes, and reads them back. A layout is written once, as a
// function, usually named serialize, that passes each field in turn to a [Coder]. That function both
// reads and writes, so the two cannot drift apart.
//
// Numbers are big-endian, and a list follows its length in four bytes. Limits and
// requirements bind only the reader. Writing never stores into a value, so one
// value may be written by several goroutines at once.
package coder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"sync"
	"time"
)

// ErrTooLarge is the error for input that claims more bytes than the reader
// allows. Nothing has been allocated for it.
var ErrTooLarge = errors.New("message too large")

var errMalformed = errors.New("malformed message")

// Any is the limit for a list that only the size of the input bounds.
const Any = math.MaxInt

// A Coder either reads fields or writes them. It works on the stream itself, so long fields are
// never copied. After the first error it does nothing more.
type Coder struct {
	r    io.Reader
	left int // bytes that may still be read

	w       io.Writer // if nil, everything stays in pending
	pending []byte    // short fields, gathered into one write

	scratch [binary.MaxVarintLen64]byte
	err     error
}

// Append adds to b what serialize writes.
func Append(b []byte, serialize func(*Coder)) []byte {
	c := &Coder{pending: b}
	serialize(c)
	return c.pending
}

// buffers hold short fields. A server writes 100,000 messages a round.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Write sends to w what serialize writes.
func Write(w io.Writer, serialize func(*Coder)) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	c := &Coder{w: w, pending: *buffer}
	serialize(c)
	c.flush()
	*buffer = c.pending[:0]
	return c.err
}

// Read lets serialize take at most limit bytes from r, and reads nothing after them.
func Read(r io.Reader, limit int, serialize func(*Coder)) error {
	c := &Coder{r: r, left: max(limit, 0)}
	serialize(c)
	return c.err
}

// Parse lets serialize read b, and reports whether it took all of it and found it valid.
func Parse(b []byte, serialize func(*Coder)) bool {
	r := bytes.NewReader(b)
	return Read(r, len(b), serialize) == nil && r.Len() == 0
}

// Reading reports whether c reads, rather than writes.
func (c *Coder) Reading() bool { return c.r != nil }

// Failed reports whether there has been an error.
func (c *Coder) Failed() bool { return c.err != nil }

// Require refuses the input unless ok.
func (c *Coder) Require(ok bool) { c.refuse(!ok, errMalformed) }

func (c *Coder) refuse(bad bool, err error) {
	if bad && c.Reading() && c.err == nil {
		c.err = err
	}
}

// Fixed writes b, or fills it.
func (c *Coder) Fixed(b []byte) {
	const short, maxPending = 4 << 10, 1 << 20
	switch {
	case c.err != nil:
	case c.Reading():
		c.refuse(len(b) > c.left, ErrTooLarge)
		if c.err == nil {
			c.left -= len(b)
			_, c.err = io.ReadFull(c.r, b)
		}
	case c.w == nil || len(b) <= short && len(c.pending) < maxPending:
		c.pending = append(c.pending, b...)
	default:
		c.flush()
		if c.err == nil {
			_, c.err = c.w.Write(b)
		}
	}
}

func (c *Coder) flush() {
	if c.err == nil && len(c.pending) > 0 {
		_, c.err = c.w.Write(c.pending)
		clear(c.pending) // it may have held seeds
		c.pending = c.pending[:0]
	}
}

// Number reads or writes *p as size bytes.
func Number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, p *T, size int) {
	var v uint64
	if !c.Reading() {
		v = uint64(*p)
	}
	binary.BigEndian.PutUint64(c.scratch[:], v)
	c.Fixed(c.scratch[8-size : 8])
	if c.Reading() {
		*p = T(binary.BigEndian.Uint64(c.scratch[:]))
	}
}

// Uint32 reads or writes four bytes.
func (c *Coder) Uint32(p *uint32) { Number(c, p, 4) }

// Uint64 reads or writes eight bytes.
func (c *Coder) Uint64(p *uint64) { Number(c, p, 8) }

// Uvarint reads or writes seven bits a byte, as [binary.AppendUvarint] does. It must be the shortest form.
func (c *Coder) Uvarint(p *uint64) {
	if !c.Reading() {
		c.Fixed(binary.AppendUvarint(c.scratch[:0], *p))
		return
	}
	size := 0
	for more := true; more && size < len(c.scratch); size++ {
		c.Fixed(c.scratch[size : size+1])
		more = c.scratch[size] >= 0x80
	}
	*p, _ = binary.Uvarint(c.scratch[:size]) // zero if it is too long
	c.Require(binary.PutUvarint(c.scratch[:], *p) == size)
}

// Enum reads or writes one byte, which must not exceed last.
func Enum[T ~uint8](c *Coder, p *T, last T) {
	Number(c, p, 1)
	c.Require(*p <= last)
}

// Bool reads or writes one byte, which must be 0 or 1.
func (c *Coder) Bool(p *bool) {
	var v uint8
	if *p {
		v = 1
	}
	Enum(c, &v, 1)
	if c.Reading() {
		*p = v == 1
	}
}

// Time reads or writes Unix milliseconds as eight bytes.
func (c *Coder) Time(p *time.Time) {
	ms := p.UnixMilli()
	Number(c, &ms, 8)
	if c.Reading() {
		*p = time.UnixMilli(ms).UTC()
	}
}

// Count reads or writes the length of a list of at most limit items, each of at least size bytes.
// It returns how many items the caller is to make and read: none when writing, and never more than
// the input has room for.
func (c *Coder) Count(have, limit, size int) int {
	n := uint64(have)
	Number(c, &n, 4)
	return c.bound(n, limit, size)
}

func (c *Coder) bound(n uint64, limit, size int) int {
	c.refuse(n > uint64(min(limit, c.left/size)), ErrTooLarge)
	if !c.Reading() || c.Failed() {
		return 0
	}
	return int(n)
}

// Length reads or writes the length of a list, as [Coder.Count] does. When reading it makes the
// list, unless the list is empty.
func Length[S ~[]T, T any](c *Coder, p *S, limit, size int) {
	if n := c.Count(len(*p), limit, size); n > 0 {
		*p = make(S, n)
	}
}

// List reads or writes a list's length, as [Length] does, and then each item.
func List[T any](c *Coder, p *[]T, limit, size int, item func(*T)) {
	Length(c, p, limit, size)
	for i := 0; i < len(*p) && !c.Failed(); i++ {
		item(&(*p)[i])
	}
}

// Bytes reads or writes a list of at most limit bytes.
func (c *Coder) Bytes(p *[]byte, limit int) {
	Length(c, p, limit, 1)
	c.Fixed(*p)
}

// VarBytes is like [Coder.Bytes], but the length is a [Coder.Uvarint], and what is read is never nil.
func (c *Coder) VarBytes(p *[]byte, limit int) {
	n := uint64(len(*p))
	if c.Uvarint(&n); c.Reading() {
		*p = make([]byte, c.bound(n, limit, 1))
	}
	c.Fixed(*p)
}

// String reads or writes a string as [Coder.Bytes] does.
func (c *Coder) String(p *string, limit int) {
	b := []byte(*p)
	c.Bytes(&b, limit)
	if c.Reading() {
		*p = string(b)
	}
}
