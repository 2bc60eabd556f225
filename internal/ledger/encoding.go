package ledger

import (
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// The layouts that statements and snapshots have in common.

func serializeVerdict(c *coder.Coder, v *record.Verdict) {
	coder.Number(c, &v.Outcome, 1)
	for _, n := range []*int{&v.Participants, &v.Count, &v.Unrecovered} {
		coder.Number(c, n, 4)
		c.Require(*n >= 0)
	}
	c.Fixed(v.Sum[:])
	serializeClients(c, &v.Convicted, record.MaxConvicted)
	c.Require(v.Outcome.Valid())
}

// serializeClients encodes an ascending list of clients.
func serializeClients(c *coder.Coder, p *[]uint32, limit int) {
	least := uint32(0)
	coder.List(c, p, limit, 4, func(id *uint32) {
		c.Uint32(id)
		c.Require(least <= *id && *id <= MaxClients)
		least = *id + 1
	})
}

func serializeStatement[S Statement](c *coder.Coder, p *S) {
	if decoded := (*p).serialize(c).(S); c.Reading() {
		*p = decoded
	}
}

func serializeOptional[T any](c *coder.Coder, p **T, serialize func(*coder.Coder, *T)) {
	present := *p != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.Reading() {
		*p = new(T)
	}
	serialize(c, *p)
}
