package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// errTooLarge is returned for a message that claims more bytes than the
// receiver allows. Nothing has been allocated for it.
var errTooLarge = errors.New("message too large")

// Write encodes a message: its kind, then its fields in order.
func Write(w io.Writer, m Message) error {
	c := coder{w: w}
	k := m.kind()
	enum(&c, &k, 255)
	m.walk(&c)
	c.flush()
	return c.err
}

// Read decodes one message of at most limit bytes, and reads nothing after it.
func Read(r io.Reader, limit int) (Message, error) {
	c := coder{r: r, budget: limit}
	var k kind
	if enum(&c, &k, 255); c.err != nil {
		return nil, c.err
	}
	empty, ok := kinds[k]
	if !ok {
		return nil, fmt.Errorf("unknown kind of message %d", k)
	}
	m := empty()
	if m.walk(&c); c.err != nil {
		return nil, c.err
	}
	return m, nil
}

// A coder moves fields from a message to w, or from r to a message. It works
// on the stream itself so that long vectors are never copied. After the first
// error it does nothing.
type coder struct {
	w       io.Writer
	pending []byte // short fields, gathered into one write

	r      io.Reader
	budget int // bytes that may still be read

	scratch [8]byte
	err     error
}

// raw writes b, or fills it.
func (c *coder) raw(b []byte) {
	const short = 4 << 10
	switch {
	case c.err != nil:
	case c.r != nil:
		if c.affords(uint64(len(b))) {
			c.budget -= len(b)
			_, c.err = io.ReadFull(c.r, b)
		}
	case len(b) <= short:
		c.pending = append(c.pending, b...)
	default:
		if c.flush(); c.err == nil {
			_, c.err = c.w.Write(b)
		}
	}
}

func (c *coder) flush() {
	if c.err == nil && len(c.pending) > 0 {
		_, c.err = c.w.Write(c.pending)
		c.pending = c.pending[:0]
	}
}

// affords reports whether n more bytes may be read, and fails the coder if not.
func (c *coder) affords(n uint64) bool {
	if c.err == nil && n > uint64(max(c.budget, 0)) {
		c.err = errTooLarge
	}
	return c.err == nil
}

// integer moves v as size big-endian bytes, and returns the value moved.
func (c *coder) integer(v uint64, size int) uint64 {
	binary.BigEndian.PutUint64(c.scratch[:], v)
	c.raw(c.scratch[8-size:])
	return binary.BigEndian.Uint64(c.scratch[:])
}

// The methods below store into a message only when reading: one message may
// be written to several connections at once.

func (c *coder) uint32(p *uint32) {
	if v := c.integer(uint64(*p), 4); c.r != nil {
		*p = uint32(v)
	}
}

func (c *coder) uint64(p *uint64) {
	if v := c.integer(*p, 8); c.r != nil {
		*p = v
	}
}

// enum moves one byte, which must not exceed last.
func enum[T ~uint8](c *coder, p *T, last T) {
	v := T(c.integer(uint64(*p), 1))
	if c.err == nil && v > last {
		c.err = fmt.Errorf("value %d out of range", v)
	}
	if c.r != nil {
		*p = v
	}
}

func (c *coder) bool(p *bool) {
	var v uint8
	if *p {
		v = 1
	}
	if enum(c, &v, 1); c.r != nil {
		*p = v == 1
	}
}

// length moves the length of a list whose items take size bytes each. It reports
// whether the caller is to make a list of n items, and read them.
func (c *coder) length(have int, size uint64) (n int, reading bool) {
	length := c.integer(uint64(have), 4)
	return int(length), c.r != nil && c.affords(length*size)
}

func (c *coder) bytes(p *[]byte) {
	if n, reading := c.length(len(*p), 1); reading {
		*p = make([]byte, n)
	}
	c.raw(*p)
}

func (c *coder) numbers(p *[]uint32) {
	if n, reading := c.length(len(*p), 4); reading {
		*p = make([]uint32, n)
	}
	for i := range *p {
		c.uint32(&(*p)[i])
	}
}

// words moves a vector. Reading refuses any word that is not below q.
func (c *coder) words(p *field.Vector) {
	if n, reading := c.length(len(*p), field.WordSize); reading {
		c.budget -= n * field.WordSize
		*p = NewVector(n)
		c.err = field.Read(c.r, *p)
	} else if c.r == nil {
		c.raw(p.Bytes())
	}
}
