package wire

import (
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// With whole tables a server receives six gigabytes a round, nearly all in two
// lengths. Reusing the buffers spares it clearing, collecting and faulting in that much.
var spare sync.Map // from length to *sync.Pool of *[]byte

// walkBuffer is walkBytes for what may be recycled.
func walkBuffer(c *coder.Coder, p *[]byte) {
	if n := c.Count(len(*p), coder.Any, 1); c.Reading() {
		*p = NewBuffer(n)
	}
	c.Fixed(*p)
}

// NewBuffer returns n bytes, which the caller must overwrite.
func NewBuffer(n int) []byte {
	if pool, ok := spare.Load(n); ok {
		if b, ok := pool.(*sync.Pool).Get().(*[]byte); ok {
			return *b
		}
	}
	return make([]byte, n)
}

// Recycle hands over a buffer that holds no secret and that nothing refers to
// any more. Its length must not be of a peer's choosing.
func Recycle(b []byte) {
	if len(b) == 0 {
		return
	}
	pool, ok := spare.Load(len(b))
	if !ok {
		pool, _ = spare.LoadOrStore(len(b), new(sync.Pool))
	}
	pool.(*sync.Pool).Put(&b)
}
