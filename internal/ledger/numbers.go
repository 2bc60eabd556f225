package ledger

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file lends numbers to members, and takes them back from those who have been away
// (docs/protocol.md, "Members"). A member is its key and its invitation, for good.

const (
	// sweeps is how many times the numbers are swept in the longest absence.
	sweeps = 4
	// quarantine is how many rounds after a lease's end may name a sealing key that knew
	// its member. A server that knows a number's chain does not look at the signature,
	// so until then the old holder could pass for a new one.
	quarantine = 2 + maxKeyAge
	// MaxRejoins is how many one [Rejoin] can hold.
	MaxRejoins = 512
)

// numbers says who has each number.
type numbers struct {
	leases []lease // number n is at n-1
	ticket federation.Ticket
	worked time.Duration // a period for each round published since the last sweep

	vacant []uint32 // the numbers whose leases have ended, in order of that and then of number
}

// A lease stays after its end, because a round that admitted its member may still be unpublished.
type lease struct {
	member uint32 // index
	idle   uint8  // sweeps since the member was last admitted; beyond sweeps, the lease has ended
	ended  uint64 // the round whose verdict ended it
}

func (n lease) live() bool { return n.idle <= sweeps }

// nextNumber returns the number that is to be lent next, or 0 if there is none. An old
// one must have been out of use in every round that the ledger remembers.
func (l *Ledger) nextNumber() uint32 {
	switch {
	case len(l.vacant) > 0 && l.leases[l.vacant[0]-1].ended+quarantine < l.first:
		return l.vacant[0]
	case len(l.leases) < MaxClients:
		return uint32(len(l.leases) + 1)
	}
	return 0
}

// lend gives the next number to a member that has none.
func (l *Ledger) lend(member uint32) {
	number := l.nextNumber()
	if int(number) > len(l.leases) {
		l.leases = append(l.leases, lease{})
	} else {
		l.vacant = l.vacant[1:]
	}
	l.leases[number-1], l.clients[member].number = lease{member: member}, number
}

// age counts a published round towards everyone's absence. Nothing else does, so
// neither an outage nor a proposer's clock can expire anyone.
func (l *Ledger) age(r *round, round uint64) {
	if l.worked += l.fed.Period; l.worked*sweeps < l.fed.MaxAbsence() {
		return
	}
	l.worked, l.ticket = 0, l.nextTicket(r)
	for i := range l.leases {
		n := &l.leases[i]
		if n.live() {
			if n.idle++; !n.live() {
				n.ended, l.clients[n.member].number = round, 0
				l.vacant = append(l.vacant, uint32(i+1))
			}
		}
	}
}

// nextTicket cannot be foreseen, because honest clients' headers are random.
func (l *Ledger) nextTicket(r *round) federation.Ticket {
	sum := sha256.Sum256(coder.Append(slices.Concat([]byte("lanternwall/v1 ticket"), l.ticket[:]), func(c *coder.Coder) {
		for _, bucket := range r.buckets {
			for _, m := range bucket {
				c.Fixed(m.Header[:])
			}
		}
	}))
	return federation.Ticket(sum[:])
}

// Ticket returns what a member must sign to come back.
func (l *Ledger) Ticket() federation.Ticket { return l.ticket }

func (n *numbers) walk(c *coder.Coder, members int) {
	coder.List(c, &n.leases, MaxClients, 1, func(p *lease) {
		c.Uint32(&p.member)
		if coder.Enum(c, &p.idle, sweeps+1); !p.live() {
			c.Uint64(&p.ended)
		}
		c.Require(int64(p.member) < int64(members))
	})
	c.Fixed(n.ticket[:])
	coder.Number(c, &n.worked, 8)
}

// reindexNumbers rebuilds what a snapshot leaves out, and reports whether no member has two numbers.
func (l *Ledger) reindexNumbers() bool {
	for i, n := range l.leases {
		switch c := &l.clients[n.member]; {
		case !n.live():
			l.vacant = append(l.vacant, uint32(i+1))
		case c.number != 0:
			return false
		default:
			c.number = uint32(i + 1)
		}
	}
	slices.SortStableFunc(l.vacant, func(a, b uint32) int { return cmp.Compare(l.leases[a-1].ended, l.leases[b-1].ended) })
	return true
}

// Rejoin passes on expired members' returns. The server must have verified each, as for [Enrol].
type Rejoin struct{ Requests []federation.RejoinRequest }

func (Rejoin) kind() uint8 { return 22 }

func (e Rejoin) walk(c *coder.Coder) Statement {
	coder.List(c, &e.Requests, MaxRejoins, 1, func(r *federation.RejoinRequest) { r.Walk(c) })
	return e
}

// CanRejoin says why r would be refused now, if it would. It does not check r's signature.
// The newsroom's quota plays no part: lowering it removes nobody, and expiry gives nothing back to it.
func (l *Ledger) CanRejoin(r federation.RejoinRequest) error {
	switch _, standing := l.Lookup(r.Client[:]); {
	case standing != federation.Expired:
		return errors.New("this key is not that of an expired member")
	case r.Ticket != l.ticket:
		return errors.New("the ticket is out of date")
	case l.nextNumber() == 0:
		return ErrFull
	}
	return nil
}

func (e Rejoin) check(l *Ledger, from int) error {
	if l.servers[from-1].spent.forged {
		return errQuota
	}
	return effectIf(slices.ContainsFunc(e.Requests, func(r federation.RejoinRequest) bool { return l.CanRejoin(r) == nil }))
}

func (e Rejoin) apply(l *Ledger, from int) {
	for _, r := range e.Requests {
		if l.CanRejoin(r) != nil {
			continue
		}
		if !r.Verify(l.fed) {
			l.servers[from-1].spent.forged = true
			return
		}
		l.lend(l.clientByKey[r.Client])
	}
}
