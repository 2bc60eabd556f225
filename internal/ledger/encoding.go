package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// The layouts that statements and snapshots have in common.

func serializeSubmissionIDs(c *coder.Coder, p *[]receipt.SubmissionID, limit int) {
	coder.List(c, p, limit, 1, func(m *receipt.SubmissionID) { serializeSubmissionID(c, m) })
}

func serializeSubmissionID(c *coder.Coder, m *receipt.SubmissionID) {
	coder.Number(c, &m.Client, 4)
	c.Fixed(m.Header[:])
}

func serializeVerdict(c *coder.Coder, v *record.Verdict) {
	coder.Number(c, &v.Outcome, 1)
	for _, n := range []*int{&v.Participants, &v.Count, &v.Unrecovered} {
		coder.Number(c, n, 4)
		c.Require(*n >= 0)
	}
	c.Fixed(v.Sum[:])
	serializeClients(c, &v.Convicted)
	c.Require(v.Outcome.Valid())
}

// serializeClients encodes an ascending set of clients as a bitmap with no trailing zero
// byte. A list would be shorter for one culprit, but a vote must fit in a
// statement even if every client is convicted.
func serializeClients(c *coder.Coder, p *[]uint32) {
	var bitmap []byte
	if !c.Reading() && len(*p) > 0 {
		bitmap = make([]byte, slices.Max(*p)/8+1)
		for _, id := range *p {
			bitmap[id/8] |= 1 << (id % 8)
		}
	}
	c.Bytes(&bitmap, MaxClients/8+1)
	if !c.Reading() {
		return
	}
	c.Require(len(bitmap) == 0 || bitmap[len(bitmap)-1] != 0)
	for id := range uint32(8 * len(bitmap)) {
		if bitmap[id/8]>>(id%8)&1 == 1 {
			*p = append(*p, id)
		}
	}
}
