package wire

import "github.com/lanternwall/lanternwall/internal/sys/coder"

// This file is how servers get the fragments of whole tables. See "Pulling" and "Repair" in docs/whole-tables.md.

func init() {
	register[WantFragments]()
	register[Fragment]()
	register[WantBucket]()
}

// MaxFragments is the most claims in a WantFragments.
const MaxFragments = 32

// A ClaimID names one claim of a client.
type ClaimID struct {
	Client uint32
	Hash   [32]byte
}

// WantFragments asks for fragments of some claims. The replies are a Fragment for each that the server has.
type WantFragments struct {
	Round  uint64
	Repair bool   // it asks for the server's own fragments, and not for the asker's
	Delay  uint32 // of the asker's link, in milliseconds; zero unless the link is full
	Claims []ClaimID
}

func (*WantFragments) kind() kind { return 55 }
func (m *WantFragments) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	c.Bool(&m.Repair)
	c.Uint32(&m.Delay)
	coder.List(c, &m.Claims, MaxFragments, 4+32, func(id *ClaimID) {
		c.Uint32(&id.Client)
		c.Fixed(id.Hash[:])
	})
}

// Fragment is a fragment of a client's table.
type Fragment struct {
	Client uint32
	Bytes  []byte
}

func (*Fragment) kind() kind { return 56 }
func (m *Fragment) serialize(c *coder.Coder) {
	c.Uint32(&m.Client)
	serializeBuffer(c, &m.Bytes)
}

// WantBucket asks for the sum of the server's fragments of a bucket. If it has that sum, the reply is a
// Fragment of client 0.
type WantBucket struct {
	Round  uint64
	Bucket uint32
}

func (*WantBucket) kind() kind { return 44 }
func (m *WantBucket) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	c.Uint32(&m.Bucket)
}
