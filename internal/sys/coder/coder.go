// Package coder writes values as bytes, and reads them back. A layout is written
// once, as a walk over its fields that serves for both, so the two directions
// cannot drift apart.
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

// A Coder moves fields in one direction. It works on the stream itself, so long
// fields are never copied. After the first error it moves nothing more.
type Coder struct {
	r    io.Reader
	left int // bytes that may still be read

	w       io.Writer // if nil, everything stays in pending
	pending []byte    // short fields, gathered into one write

	scratch [8]byte
	err     error
}

// Append adds to b what walk writes.
func Append(b []byte, walk func(*Coder)) []byte {
	c := &Coder{pending: b}
	walk(c)
	return c.pending
}

// buffers are the room for short fields. A server writes 100,000 messages a round.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Write sends to w what walk writes.
func Write(w io.Writer, walk func(*Coder)) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	c := &Coder{w: w, pending: *buffer}
	walk(c)
	c.flush()
	*buffer = c.pending[:0]
	return c.err
}

// Read lets walk take at most limit bytes from r, and reads nothing after them.
func Read(r io.Reader, limit int, walk func(*Coder)) error {
	c := &Coder{r: r, left: max(limit, 0)}
	walk(c)
	return c.err
}

// Parse lets walk read b, and reports whether it took all of it and found it valid.
func Parse(b []byte, walk func(*Coder)) bool {
	r := bytes.NewReader(b)
	return Read(r, len(b), walk) == nil && r.Len() == 0
}

// Reading reports the direction.
func (c *Coder) Reading() bool { return c.r != nil }

// More reports whether an optional last part follows. A writer says so with present. A
// reader, whose limit must be the input's length, finds out by whether any input is left.
func (c *Coder) More(present bool) bool {
	if c.Reading() {
		return c.left > 0
	}
	return present
}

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
	const short = 4 << 10
	switch {
	case c.err != nil:
	case c.Reading():
		if c.refuse(len(b) > c.left, ErrTooLarge); c.err == nil {
			c.left -= len(b)
			_, c.err = io.ReadFull(c.r, b)
		}
	case c.w == nil || len(b) <= short:
		c.pending = append(c.pending, b...)
	default:
		if c.flush(); c.err == nil {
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

// Number moves *p as size bytes.
func Number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, p *T, size int) {
	var v uint64
	if !c.Reading() {
		v = uint64(*p)
	}
	binary.BigEndian.PutUint64(c.scratch[:], v)
	if c.Fixed(c.scratch[8-size:]); c.Reading() {
		*p = T(binary.BigEndian.Uint64(c.scratch[:]))
	}
}

// Uint32 moves four bytes.
func (c *Coder) Uint32(p *uint32) { Number(c, p, 4) }

// Uint64 moves eight bytes.
func (c *Coder) Uint64(p *uint64) { Number(c, p, 8) }

// Enum moves one byte, which must not exceed last.
func Enum[T ~uint8](c *Coder, p *T, last T) {
	Number(c, p, 1)
	c.Require(*p <= last)
}

// Bool moves one byte, which must be 0 or 1.
func (c *Coder) Bool(p *bool) {
	var v uint8
	if *p {
		v = 1
	}
	if Enum(c, &v, 1); c.Reading() {
		*p = v == 1
	}
}

// Time moves Unix milliseconds as eight bytes.
func (c *Coder) Time(p *time.Time) {
	ms := p.UnixMilli()
	if Number(c, &ms, 8); c.Reading() {
		*p = time.UnixMilli(ms).UTC()
	}
}

// Count moves the length of a list of at most limit items, each of at least size
// bytes. It returns how many items the caller is to make and read: none when
// writing, and never more than the input has room for.
func (c *Coder) Count(have, limit, size int) int {
	n := uint64(have)
	Number(c, &n, 4)
	c.refuse(n > uint64(min(limit, c.left/size)), ErrTooLarge)
	if !c.Reading() || c.Failed() {
		return 0
	}
	return int(n)
}

// Length moves the length of a list, as [Coder.Count] does. When reading it makes
// the list, unless that is empty.
func Length[S ~[]T, T any](c *Coder, p *S, limit, size int) {
	if n := c.Count(len(*p), limit, size); n > 0 {
		*p = make(S, n)
	}
}

// List moves a list's length, as [Length] does, and then each item.
func List[T any](c *Coder, p *[]T, limit, size int, item func(*T)) {
	Length(c, p, limit, size)
	for i := 0; i < len(*p) && !c.Failed(); i++ {
		item(&(*p)[i])
	}
}

// Bytes moves a list of at most limit bytes.
func (c *Coder) Bytes(p *[]byte, limit int) {
	Length(c, p, limit, 1)
	c.Fixed(*p)
}

// String moves a string as [Coder.Bytes] does.
func (c *Coder) String(p *string, limit int) {
	b := []byte(*p)
	if c.Bytes(&b, limit); c.Reading() {
		*p = string(b)
	}
}
