package wire

import (
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// WantTexts asks for one published round, to get texts that another copy of the round lacked. A
// peer is sent a Round, and a client an Update with the posts. A server that has not published the
// round sends neither.
type WantTexts struct{ Round uint64 }

func (*WantTexts) kind() kind                 { return 60 }
func (m *WantTexts) serialize(c *coder.Coder) { c.Uint64(&m.Round) }

// WantGaps asks a peer which texts it lacks. The reply is a Gaps.
type WantGaps struct {
	AskBack bool // the caller's own Gaps has changed in Faulty
}

func (*WantGaps) kind() kind                 { return 61 }
func (m *WantGaps) serialize(c *coder.Coder) { c.Bool(&m.AskBack) }

// MaxGaps is the most that a Gaps lists.
const MaxGaps = 100

// MaxVersion is the length of the longest version in a Gaps.
const MaxVersion = 64

// Gaps lists the posts whose texts a server lacks, and says which build the server runs. Nothing is
// verified: it is only shown to the peers' operators.
type Gaps struct {
	Version []byte
	Total   uint32
	Newest  []Gap
	Faulty  bool // by its own state, or that of its fronts
}

// A Gap is a post whose text the server lacks.
type Gap struct {
	Round  uint64
	Post   uint32 // from 1
	Reason []byte // empty unless the server withholds it
}

func (*Gaps) kind() kind { return 62 }
func (m *Gaps) serialize(c *coder.Coder) {
	c.Bytes(&m.Version, MaxVersion)
	c.Uint32(&m.Total)
	coder.List(c, &m.Newest, MaxGaps, 8+4+1, func(g *Gap) {
		c.Uint64(&g.Round)
		c.Uint32(&g.Post)
		c.Bytes(&g.Reason, record.MaxReason)
	})
	c.Bool(&m.Faulty)
}
