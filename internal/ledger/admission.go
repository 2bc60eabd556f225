package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
)

// admission counts the holdings of a round that is filling. A client is in the
// round when five servers hold the same header of its, and in no other way.
// With factored tables, a server's contribution is admitted in the same way.
type admission struct {
	// heard has, for each client, the servers whose holding has been counted:
	// one each, so a liar adds at most one header a client to holders. Once the
	// client is admitted it is everyone.
	heard         []set
	contributions [federation.Size]set    // the same, for each server's contribution
	holders       map[receipt.Member]set  // headers that have fewer than five
	cost          [federation.Size]uint32 // of each server's statements so far
	fresh         []receipt.Member        // admitted in this block; empty between blocks
}

// maxMembers is the most that one round can admit.
const maxMembers = MaxClients + federation.Size

const everyone set = 1<<federation.Size - 1

// A statement costs its length and statementCost more. An honest server that sent
// each holding in a statement of its own would spend 5 a client, so it never runs
// out; a liar that pads one new holding to a full statement soon does.
const (
	statementCost = 4
	costPerClient = 8
	costSlack     = 4 * MaxHoldings
)

// heardFor returns the set that is kept for a client or a contributor.
func (a *admission) heardFor(id uint32) *set {
	if server, ok := receipt.ContributorOf(id); ok {
		return &a.contributions[server-1]
	}
	return &a.heard[id]
}

// counts reports whether from's holding of that client or contributor would be counted.
func (l *Ledger) counts(r *round, from int, id uint32) bool {
	if _, ok := receipt.ContributorOf(id); ok {
		return l.factored() && !r.heardFor(id).has(from)
	}
	if int64(id) < int64(len(r.heard)) && r.heard[id].has(from) {
		return false
	}
	c := l.client(id)
	return c != nil && l.standing(c, id) == federation.Enrolled
}

func (e Holdings) check(l *Ledger, from int) error {
	r := l.filling(e.Round)
	if r == nil {
		return errNoEffect
	}
	if r.cost[from-1] >= uint32(costPerClient*len(l.leases)+costSlack) {
		return errQuota
	}
	return effectIf(slices.ContainsFunc(e.Members, func(m receipt.Member) bool { return l.counts(r, from, m.Client) }))
}

func (e Holdings) apply(l *Ledger, from int) {
	r := l.filling(e.Round)
	r.cost[from-1] += uint32(len(e.Members) + statementCost)
	if missing := len(l.leases) + 1 - len(r.heard); missing > 0 {
		r.heard = append(r.heard, make([]set, missing)...)
	}
	if r.holders == nil {
		r.holders = make(map[receipt.Member]set)
	}
	for _, m := range e.Members {
		if !l.counts(r, from, m.Client) {
			continue
		}
		if holders := r.holders[m] | only(from); holders.quorum() {
			*r.heardFor(m.Client) = everyone
			r.fresh = append(r.fresh, m)
			delete(r.holders, m)
			if l.client(m.Client) != nil { // and not a contributor
				l.leases[m.Client-1].idle = 0
			}
		} else {
			*r.heardFor(m.Client) |= only(from)
			r.holders[m] = holders
		}
	}
}

// formBuckets cuts the members that this block admitted into buckets.
func (r *round) formBuckets() {
	r.buckets = slices.AppendSeq(r.buckets, slices.Chunk(r.fresh, receipt.MaxMembers))
	r.fresh = nil
}
