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
// (docs/protocol/ledger.md, "Members"). A member is its key and its invitation, for good.

const (
	// sweepsPerAbsence is how many sweeps for idle leases happen in [federation.Federation.MaxAbsence].
	sweepsPerAbsence = 4
	// quarantineRounds is for how many rounds after a lease's end its number is not assigned again. By then
	// no terms name a sealing key that its member used, and no server keeps its roots.
	quarantineRounds = 2 + maxKeyAge
	// MaxRejoins is how many requests one [Rejoin] can hold.
	MaxRejoins = 512
)

// numberPool says who has each number.
type numberPool struct {
	leases     paged[lease] // number n is at n-1
	ticket     federation.Ticket
	sinceSweep time.Duration // a period for each round published since the last sweep

	freeNumbers []freeNumber // ordered by endedInRound and then by number; no item ever changes

	recents     paged[recent] // in no order
	nextToPrune uint32
}

// A lease assigns a number to a member. It is kept after its end, because a round that admitted
// the member may still be unpublished.
type lease struct {
	member     uint32 // index into clients
	recent     uint32 // one more than an index into recents, or zero
	idleSweeps uint8  // since the member was last admitted; above sweepsPerAbsence, the lease has ended
}

// A freeNumber is that of a lease that has ended.
type freeNumber struct {
	number       uint32
	endedInRound uint64 // the round whose verdict ended the lease
}

func (n lease) live() bool { return n.idleSweeps <= sweepsPerAbsence }

// nextNumber returns the number to assign next, or 0 if there is none. A reused
// number must have been out of use in every round that the ledger remembers.
func (l *Ledger) nextNumber() uint32 {
	switch {
	case len(l.freeNumbers) > 0 && l.freeNumbers[0].endedInRound+quarantineRounds < l.firstRound:
		return l.freeNumbers[0].number
	case l.leases.size < MaxClients:
		return l.leases.size + 1
	}
	return 0
}

// assignNumber gives the next number to a member that has none.
func (l *Ledger) assignNumber(member uint32) {
	number := l.nextNumber()
	if number > l.leases.size {
		l.leases.push(lease{})
	} else {
		l.freeNumbers = l.freeNumbers[1:]
	}
	*l.leases.edit(number - 1), l.clients.edit(member).number = lease{member: member}, number
}

// advanceAbsence counts a published round towards every member's absence, and sweeps when a
// sweep is due. Nothing else counts, so neither an outage nor a proposer's clock can expire anyone.
func (l *Ledger) advanceAbsence(r *round, round uint64) {
	l.sinceSweep += l.fed.Period
	if l.sinceSweep*sweepsPerAbsence < l.fed.MaxAbsence() {
		return
	}
	l.sinceSweep, l.ticket = 0, l.nextTicket(r)
	for i := range l.leases.size {
		if n := l.leases.edit(i); n.live() {
			if n.idleSweeps++; !n.live() {
				l.dropRecent(i + 1)
				l.clients.edit(n.member).number = 0
				l.freeNumbers = append(l.freeNumbers, freeNumber{i + 1, round})
			}
		}
	}
}

// nextTicket is unpredictable, because honest clients' claims are random, and so are their batches' hashes.
func (l *Ledger) nextTicket(r *round) federation.Ticket {
	prefix := slices.Concat([]byte("lanternwall/v1 ticket"), l.ticket[:])
	sum := sha256.Sum256(coder.Append(prefix, func(c *coder.Coder) { serializeBuckets(c, &r.buckets) }))
	return federation.Ticket(sum[:])
}

// Ticket returns what an expired member must sign to rejoin.
func (l *Ledger) Ticket() federation.Ticket { return l.ticket }

func (n *numberPool) serialize(c *coder.Coder, members uint32) {
	free := slices.SortedFunc(slices.Values(n.freeNumbers), func(a, b freeNumber) int { return cmp.Compare(a.number, b.number) })
	ended := 0
	n.leases.serialize(c, MaxClients, func(i uint32, p *lease) {
		c.Uint32(&p.member)
		coder.Enum(c, &p.idleSweeps, sweepsPerAbsence+1)
		if !p.live() {
			if c.Reading() {
				free = append(free, freeNumber{number: i + 1})
			}
			c.Uint64(&free[ended].endedInRound)
			ended++
		}
		c.Require(p.member < members)
	})
	if c.Reading() {
		n.freeNumbers = free
	}
	c.Fixed(n.ticket[:])
	coder.Number(c, &n.sinceSweep, 8)
}

// reindexNumbers rebuilds what a snapshot leaves out, and reports whether no member has
// two numbers.
func (l *Ledger) reindexNumbers() bool {
	for i := range l.leases.size {
		if n := l.leases.at(i); n.live() {
			c := l.clients.edit(n.member)
			if c.number != 0 {
				return false
			}
			c.number = i + 1
		}
	}
	slices.SortFunc(l.freeNumbers, func(a, b freeNumber) int {
		return cmp.Or(cmp.Compare(a.endedInRound, b.endedInRound), cmp.Compare(a.number, b.number))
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
		if !l.verifier.genuine(r) {
			l.servers[from-1].spent.relayedForgery = true
			return
		}
		member, _ := l.memberWithKey(r.Client[:])
		l.assignNumber(member)
	}
}
