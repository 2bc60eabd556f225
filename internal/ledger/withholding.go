package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// This file keeps each server's list of withheld posts, so that the list outlives that server's
// disk. No rule of the ledger reads it, and it binds no other server. See "Withholding" in docs/protocol/records.md.

const (
	// MaxWithholdings is how many posts one server can ever name. A snapshot has at most 156 bytes for each.
	MaxWithholdings = 10_000
	// WithholdingsPerRound is how many one server may submit between two closes.
	WithholdingsPerRound = 128
)

var errTooManyWithheld = errors.New("the ledger has no room for more of this server's withheld posts")

// A Withholding says that the server withholds a post, or has ceased to. The ledger keeps the
// one with the highest Serial, even if that is a lifting, so a replay changes nothing.
type Withholding struct {
	Round  uint64
	Post   int // counts from 1
	Serial int64
	Reason string // empty for a lifting
}

func (Withholding) kind() uint8 { return 27 }

func (e Withholding) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	coder.Number(c, &e.Post, 8)
	coder.Number(c, &e.Serial, 8)
	c.String(&e.Reason, record.MaxReason)
	c.Require(e.Post > 0 && e.Serial > 0 && (e.Reason == "" || record.CheckReason(e.Reason) == nil))
	return e
}

func comparePlaces(a, b Withholding) int {
	return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Post, b.Post))
}

func (e Withholding) check(l *Ledger, from int) error {
	s := &l.servers[from-1]
	switch i, named := slices.BinarySearchFunc(s.withholdings, e, comparePlaces); {
	case named && e.Serial <= s.withholdings[i].Serial:
		return errNoEffect
	case !named && len(s.withholdings) >= MaxWithholdings:
		return errTooManyWithheld
	case s.spent.withholdings >= WithholdingsPerRound:
		return errRateLimited
	}
	return nil
}

func (e Withholding) apply(l *Ledger, from int) {
	s := &l.servers[from-1]
	if i, named := slices.BinarySearchFunc(s.withholdings, e, comparePlaces); named {
		s.withholdings[i] = e
	} else {
		s.withholdings = slices.Insert(s.withholdings, i, e)
	}
	s.spent.withholdings++
}

// Withholdings returns a server's newest statement on each post that it has named, by round and post.
func (l *Ledger) Withholdings(server int) []Withholding {
	return slices.Clone(l.servers[server-1].withholdings)
}

func (s *serverState) serializeWithholdings(c *coder.Coder) {
	var last Withholding
	coder.List(c, &s.withholdings, MaxWithholdings, 1, func(p *Withholding) {
		e := p.serialize(c).(Withholding)
		c.Require(comparePlaces(last, e) < 0)
		if last = e; c.Reading() {
			*p = e
		}
	})
}
