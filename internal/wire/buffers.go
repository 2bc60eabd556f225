package wire

import (
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// With whole tables a server receives six gigabytes a round, nearly all in two lengths. Reusing the
// buffers spares the server from clearing, collecting and faulting in that much memory.
var bufferPools sync.Map // from length to *sync.Pool of *[]byte

// serializeBuffer is serializeBytes for a buffer that the receiver may pass to [Recycle].
func serializeBuffer(c *coder.Coder, p *[]byte) {
	if n := c.Count(len(*p), coder.Any, 1); c.Reading() {
		*p = NewBuffer(n)
	}
	c.Fixed(*p)
}

// NewBuffer returns n bytes, which the caller must overwrite.
func NewBuffer(n int) []byte {
	if pool, ok := bufferPools.Load(n); ok {
		if b, ok := pool.(*sync.Pool).Get().(*[]byte); ok {
			return *b
		}
	}
	return make([]byte, n)
}

// Recycle keeps a buffer for [NewBuffer] to reuse. The buffer must hold no secret, nothing may
// refer to it any more, and its length must not be of a peer's choosing.
func Recycle(b []byte) {
	if len(b) == 0 {
		return
	}
	pool, ok := bufferPools.Load(len(b))
	if !ok {
		pool, _ = bufferPools.LoadOrStore(len(b), new(sync.Pool))
	}
	pool.(*sync.Pool).Put(&b)
}
