package wire

import (
	"bytes"
	"compress/flate"
	"io"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// maxDeflated is enough for a full round at the usual capacity. It bounds the
// time that a hostile server can waste with blocks that inflate to nothing.
const maxDeflated = 256 << 10

// primer returns the start of a round, which is the dictionary for the next on the
// same connection. It holds the sealing keys: 8.5 KB that seldom change.
func primer(encoded []byte) []byte { return encoded[:min(len(encoded), 9<<10)] }

// Deflate returns a message with an encoded round in as few bytes as it can.
// Every client fetches every round, and its posts are text. The round is public
// and the same for all, so its compressed length tells nothing.
//
// If previous is not nil, it must be the last round sent on the connection.
func Deflate(encoded, previous []byte) *Round {
	var b bytes.Buffer
	w, _ := flate.NewWriterDict(&b, flate.BestCompression, primer(previous)) // fails only for a bad level
	w.Write(encoded)
	w.Close()
	if b.Len() >= len(encoded) || b.Len() > maxDeflated {
		return &Round{Bytes: encoded}
	}
	return &Round{Bytes: b.Bytes(), Deflated: true}
}

// An Inflater reads the rounds of one connection. It must see all of them, in order.
type Inflater struct{ primer []byte }

// Inflate returns the encoded round, unless that is longer than limit.
func (i *Inflater) Inflate(m *Round, limit int) (encoded []byte, err error) {
	if encoded = m.Bytes; m.Deflated {
		encoded, err = inflate(m.Bytes, i.primer, limit)
	}
	i.primer = append(i.primer[:0], primer(encoded)...)
	return encoded, err
}

func inflate(deflated, dictionary []byte, limit int) ([]byte, error) {
	if len(deflated) > maxDeflated {
		return nil, coder.ErrTooLarge
	}
	b := bytes.NewBuffer(make([]byte, 0, min(2*len(deflated)+len(dictionary), limit)))
	if _, err := b.ReadFrom(io.LimitReader(flate.NewReaderDict(bytes.NewReader(deflated), dictionary), int64(limit)+1)); err != nil {
		return nil, err
	}
	if b.Len() > limit {
		return nil, coder.ErrTooLarge
	}
	return b.Bytes(), nil
}
