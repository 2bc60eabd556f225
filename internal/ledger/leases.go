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

// This file leases client numbers to members, and expires the leases of absent members
// (docs/protocol.md, "Members"). A member is its key and its invitation, for good.

const (
	// sweepsPerAbsence is how many sweeps for idle leases happen in [federation.Federation.MaxAbsence].
	sweepsPerAbsence = 4
	// quarantineRounds is for how many rounds after a lease's end the terms may name a sealing
	// key that its member used. A server that knows a number's hash chain does not verify the
	// signature, so until then the number's old holder could pass for its new holder.
	quarantineRounds = 2 + maxKeyAge
	// MaxRejoins is how many requests one [Rejoin] can hold.
	MaxRejoins = 512
)

// numberPool says who has each number.
type numberPool struct {
	leases     []lease // number n is at n-1
	ticket     federation.Ticket
	sinceSweep time.Duration // a period for each round published since the last sweep

	freeNumbers []uint32 // of ended leases, ordered by endedInRound and then by number
}

// A lease assigns a number to a member. It is kept after its end, because a round that admitted
// the member may still be unpublished.
type lease struct {
	member       uint32 // index into clients
	idleSweeps   uint8  // since the member was last admitted; above sweepsPerAbsence, the lease has ended
	endedInRound uint64 // the round whose verdict ended the lease
}

func (n lease) live() bool { return n.idleSweeps <= sweepsPerAbsence }

// nextNumber returns the number to assign next, or 0 if there is none. A reused
// number must have been out of use in every round that the ledger remembers.
func (l *Ledger) nextNumber() uint32 {
	switch {
	case len(l.freeNumbers) > 0 && l.leases[l.freeNumbers[0]-1].endedInRound+quarantineRounds < l.firstRound:
		return l.freeNumbers[0]
	case len(l.leases) < MaxClients:
		return uint32(len(l.leases) + 1)
	}
	return 0
}

// assignNumber gives the next number to a member that has none.
func (l *Ledger) assignNumber(member uint32) {
	number := l.nextNumber()
	if int(number) > len(l.leases) {
		l.leases = append(l.leases, lease{})
	} else {
		l.freeNumbers = l.freeNumbers[1:]
	}
	l.leases[number-1], l.clients[member].number = lease{member: member}, number
}

// advanceAbsence counts a published round towards every member's absence, and sweeps when a
// sweep is due. Nothing else counts, so neither an outage nor a proposer's clock can expire anyone.
func (l *Ledger) advanceAbsence(r *round, round uint64) {
	l.sinceSweep += l.fed.Period
	if l.sinceSweep*sweepsPerAbsence < l.fed.MaxAbsence() {
		return
	}
	l.sinceSweep, l.ticket = 0, l.nextTicket(r)
	for i := range l.leases {
		n := &l.leases[i]
		if n.live() {
			n.idleSweeps++
			if !n.live() {
				n.endedInRound, l.clients[n.member].number = round, 0
				l.freeNumbers = append(l.freeNumbers, uint32(i+1))
			}
		}
	}
}

// nextTicket is unpredictable, because honest clients' headers are random.
func (l *Ledger) nextTicket(r *round) federation.Ticket {
	prefix := slices.Concat([]byte("lanternwall/v1 ticket"), l.ticket[:])
	sum := sha256.Sum256(coder.Append(prefix, func(c *coder.Coder) {
		for _, bucket := range r.buckets {
			for _, m := range bucket {
				c.Fixed(m.Header[:])
			}
		}
	}))
	return federation.Ticket(sum[:])
}

// Ticket returns what an expired member must sign to rejoin.
func (l *Ledger) Ticket() federation.Ticket { return l.ticket }

func (n *numberPool) serialize(c *coder.Coder, members int) {
	coder.List(c, &n.leases, MaxClients, 1, func(p *lease) {
		c.Uint32(&p.member)
		coder.Enum(c, &p.idleSweeps, sweepsPerAbsence+1)
		if !p.live() {
			c.Uint64(&p.endedInRound)
		}
		c.Require(int64(p.member) < int64(members))
	})
	c.Fixed(n.ticket[:])
	coder.Number(c, &n.sinceSweep, 8)
}

// reindexNumbers rebuilds what a snapshot leaves out, and reports whether no member has
// two numbers.
func (l *Ledger) reindexNumbers() bool {
	for i, n := range l.leases {
		switch c := &l.clients[n.member]; {
		case !n.live():
			l.freeNumbers = append(l.freeNumbers, uint32(i+1))
		case c.number != 0:
			return false
		default:
			c.number = uint32(i + 1)
		}
	}
	slices.SortStableFunc(l.freeNumbers, func(a, b uint32) int {
		return cmp.Compare(l.leases[a-1].endedInRound, l.leases[b-1].endedInRound)
	})
	return true
}

// Rejoin passes on expired members' rejoin requests. The server must have verified each, as
// for [Enrol].
type Rejoin struct{ Requests []federation.RejoinRequest }

func (Rejoin) kind() uint8 { return 22 }

func (e Rejoin) serialize(c *coder.Coder) Statement {
	coder.List(c, &e.Requests, MaxRejoins, 1, func(r *federation.RejoinRequest) { r.Serialize(c) })
	return e
}

// CanRejoin says why r would be refused now, if it would. It does not check r's signature.
// The newsroom's quota plays no part: lowering the quota removes nobody, and expiry frees no
// invitation.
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
	if l.servers[from-1].spent.relayedForgery {
		return errRateLimited
	}
	canRejoin := func(r federation.RejoinRequest) bool { return l.CanRejoin(r) == nil }
	return effectIf(slices.ContainsFunc(e.Requests, canRejoin))
}

func (e Rejoin) apply(l *Ledger, from int) {
	for _, r := range e.Requests {
		if l.CanRejoin(r) != nil {
			continue
		}
		if !r.Verify(l.fed) {
			l.servers[from-1].spent.relayedForgery = true
			return
		}
		l.assignNumber(l.clientByKey[r.Client])
	}
}
