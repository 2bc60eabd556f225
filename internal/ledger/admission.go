package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
)

// admission counts the holdings of a round that has not closed. A client is in the
// round when five servers hold the same header from that client, or are [Absent] at the close.
// With factored tables, a server's contribution is admitted in the same way.
type admission struct {
	// counted has, for each client, the servers whose holding has been counted. Only one holding
	// of each server counts, so a liar adds at most one header a client to holders. Once the
	// client is admitted, its set is allServers.
	counted              []serverSet
	countedContributions [federation.Size]serverSet         // the same, for each server's contribution
	holders              map[receipt.SubmissionID]serverSet // of each header that fewer than five servers hold
	cost                 [federation.Size]uint32            // of each server's statements so far
	namedAbsent          [federation.Size]serverSet         // by each server
	newlyAdmitted        []receipt.SubmissionID             // admitted in this block; empty between blocks
}

// maxAdmitted is the most clients and contributions that one round can admit.
const maxAdmitted = MaxClients + federation.Size

const allServers serverSet = 1<<federation.Size - 1

// A statement costs its length and statementCost more. An honest server that sent
// each holding in a statement of its own would spend 5 a client, so it never reaches
// the limit. A liar that pads one new holding to a full statement soon reaches it.
const (
	statementCost = 4
	costPerClient = 8
	costSlack     = 4 * MaxHoldings
)

// countedFor returns the servers whose holding of a client or a contributor has been counted.
func (a *admission) countedFor(id uint32) *serverSet {
	if server, ok := receipt.ContributorOf(id); ok {
		return &a.countedContributions[server-1]
	}
	return &a.counted[id]
}

// countsHolding reports whether from's holding of that client or contributor would be counted.
func (l *Ledger) countsHolding(r *round, from int, id uint32) bool {
	_, contributor := receipt.ContributorOf(id)
	if (contributor || int64(id) < int64(len(r.counted))) && r.countedFor(id).has(from) {
		return false
	}
	return l.mayBeAdmitted(id)
}

// mayBeAdmitted reports whether a client is in good standing, or a contributor is wanted.
func (l *Ledger) mayBeAdmitted(id uint32) bool {
	if _, ok := receipt.ContributorOf(id); ok {
		return l.factored()
	}
	c := l.client(id)
	return c != nil && l.standing(c, id) == federation.Enrolled
}

func (e Holdings) check(l *Ledger, from int) error {
	r := l.unclosedRound(e.Round)
	if r == nil {
		return errNoEffect
	}
	if r.cost[from-1] >= uint32(costPerClient*len(l.leases)+costSlack) {
		return errRateLimited
	}
	counts := func(m receipt.SubmissionID) bool { return l.countsHolding(r, from, m.Client) }
	return effectIf(slices.ContainsFunc(e.Submissions, counts))
}

func (e Holdings) apply(l *Ledger, from int) {
	r := l.unclosedRound(e.Round)
	r.cost[from-1] += uint32(len(e.Submissions) + statementCost)
	if missing := len(l.leases) + 1 - len(r.counted); missing > 0 {
		r.counted = append(r.counted, make([]serverSet, missing)...)
	}
	if r.holders == nil {
		r.holders = make(map[receipt.SubmissionID]serverSet)
	}
	for _, m := range e.Submissions {
		if !l.countsHolding(r, from, m.Client) {
			continue
		}
		if holders := r.holders[m] | setOf(from); holders.quorum() {
			*r.countedFor(m.Client) = allServers
			delete(r.holders, m)
			l.admit(r, e.Round, m)
		} else {
			*r.countedFor(m.Client) |= setOf(from)
			r.holders[m] = holders
		}
	}
}

func (l *Ledger) admit(r *round, number uint64, m receipt.SubmissionID) {
	r.newlyAdmitted = append(r.newlyAdmitted, m)
	if l.client(m.Client) != nil { // and not a contributor
		l.leases[m.Client-1].idleSweeps = 0
	}
	l.noteAdmission(number, m)
}

// formBuckets cuts the submissions that this block admitted into buckets.
func (r *round) formBuckets() {
	r.buckets = slices.AppendSeq(r.buckets, slices.Chunk(r.newlyAdmitted, receipt.MaxBucketSize))
	r.newlyAdmitted = nil
}
