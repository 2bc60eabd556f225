package wire

import (
	"errors"
	"fmt"
	"io"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Write encodes a message: its kind, then its fields in order.
func Write(w io.Writer, m Message) error {
	return coder.Write(w, func(c *coder.Coder) {
		k := m.kind()
		coder.Number(c, &k, 1)
		m.serialize(c)
	})
}

// ErrBadMessage is wrapped in the error of a message that began, and then was malformed, too long
// or cut short. Reading such a message may have cost as much as reading the longest valid one.
var ErrBadMessage = errors.New("bad message")

// Read decodes one message of at most limit bytes, and reads nothing after it.
func Read(r io.Reader, limit int) (Message, error) {
	var m Message
	err := coder.Read(r, limit, func(c *coder.Coder) {
		var k kind
		coder.Number(c, &k, 1)
		create, known := newMessage[k]
		c.Require(known)
		if known {
			m = create()
			m.serialize(c)
		}
	})
	if err != nil && m != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadMessage, err)
	} else if err != nil {
		return nil, err
	}
	return m, nil
}

// serializeBytes reads or writes a byte string. A string that was read is never nil, so a receiver can
// tell a peer that sent an empty string from a peer that has sent no message.
func serializeBytes(c *coder.Coder, p *[]byte) {
	if n := c.Count(len(*p), coder.Any, 1); c.Reading() {
		*p = make([]byte, n)
	}
	c.Fixed(*p)
}
