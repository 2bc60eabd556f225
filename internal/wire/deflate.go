package wire

import (
	"bytes"
	"compress/flate"
	"io"
)

// maxDeflated is enough for a full round at the usual capacity. It bounds the
// time that a hostile server can waste with blocks that inflate to nothing.
const maxDeflated = 256 << 10

// Deflate returns a message with an encoded round in as few bytes as it can.
// Every client fetches every round, and its posts are text. The round is public
// and the same for all, so its compressed length tells nothing.
func Deflate(encoded []byte) *Round {
	var b bytes.Buffer
	w, _ := flate.NewWriter(&b, flate.BestCompression) // fails only for a bad level
	w.Write(encoded)
	w.Close()
	if b.Len() >= len(encoded) || b.Len() > maxDeflated {
		return &Round{Bytes: encoded}
	}
	return &Round{Bytes: b.Bytes(), Deflated: true}
}

// Inflate returns the encoded round, unless that is longer than limit.
func (m *Round) Inflate(limit int) ([]byte, error) {
	if !m.Deflated {
		return m.Bytes, nil
	}
	if len(m.Bytes) > maxDeflated {
		return nil, errTooLarge
	}
	b := bytes.NewBuffer(make([]byte, 0, min(2*len(m.Bytes), limit)))
	if _, err := b.ReadFrom(io.LimitReader(flate.NewReader(bytes.NewReader(m.Bytes)), int64(limit)+1)); err != nil {
		return nil, err
	}
	if b.Len() > limit {
		return nil, errTooLarge
	}
	return b.Bytes(), nil
}
