package wire

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Head shows a server how far the bulletin has got. It converts to and from a record.Head. A peer is
// sent the receiver's own Head in reply, and a client nothing.
type Head struct {
	Round        uint64
	Root         [32]byte
	Cosignatures [federation.Size][72]byte
}

func (*Head) kind() kind { return 51 }
func (m *Head) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	c.Fixed(m.Root[:])
	for i := range m.Cosignatures {
		c.Fixed(m.Cosignatures[i][:])
	}
}
