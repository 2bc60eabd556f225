package wire

import (
	"io"
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// A server receives six gigabytes of vectors a round, nearly all of two lengths.
// Reusing them spares it clearing, collecting and faulting in that much memory.
var spare sync.Map // from length to *sync.Pool of *field.Vector

// walkWords moves a vector. Reading refuses any word that is not below q.
func walkWords(c *coder.Coder, p *field.Vector) {
	if n := c.Count(len(*p), coder.Any, field.WordSize); c.Reading() {
		*p = NewVector(n)
		c.Take(n*field.WordSize, func(r io.Reader) error { return field.Read(r, *p) })
	} else {
		c.Fixed(p.Bytes())
	}
}

// NewVector returns a vector of n words, which the caller must overwrite.
func NewVector(n int) field.Vector {
	if pool, ok := spare.Load(n); ok {
		if v, ok := pool.(*sync.Pool).Get().(*field.Vector); ok {
			return *v
		}
	}
	return make(field.Vector, n)
}

// Recycle hands over a vector that holds no secret and that nothing refers to
// any more. Its length must not be of a peer's choosing.
func Recycle(v field.Vector) {
	pool, ok := spare.Load(len(v))
	if !ok {
		pool, _ = spare.LoadOrStore(len(v), new(sync.Pool))
	}
	pool.(*sync.Pool).Put(&v)
}
