package update

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
)

// maxDeflated is enough for a full round at the usual capacity. It bounds the
// time that a hostile server can waste with blocks that inflate to nothing.
const maxDeflated = 256 << 10

var errTooLarge = errors.New("the deflated posts are too long")

// deflate compresses a round's posts, or returns nil if compression does not pay. The posts are
// public and the same for all, so the compressed length tells nothing.
func deflate(posts []byte) []byte {
	if len(posts) > 8*maxDeflated {
		return nil // text does not shrink that far
	}
	var b bytes.Buffer
	w, _ := flate.NewWriter(&b, flate.BestCompression) // fails only for a bad level
	w.Write(posts)
	w.Close()
	if b.Len() >= len(posts) || b.Len() > maxDeflated {
		return nil
	}
	return b.Bytes()
}

// inflate undoes deflate, unless the result is longer than limit.
func inflate(deflated []byte, limit int) ([]byte, error) {
	if len(deflated) > maxDeflated {
		return nil, errTooLarge
	}
	posts, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(deflated)), int64(limit)+1))
	if err == nil && len(posts) > limit {
		return nil, errTooLarge
	}
	return posts, err
}
