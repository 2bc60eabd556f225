package ledger

import (
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Admission takes five holders. Beside a server that is down, two liars could therefore keep out
// whom they like. But that server is one of the two that may be faulty, and a faulty server may claim
// to hold anything. So it is safe to count it as a holder of everything: three holders are honest
// all the same. See "Absent servers" in docs/protocol.md.

// Absent names the servers that could not take all of a round's uploads, as far as its sender knows.
type Absent struct {
	Round   uint64
	Servers uint8 // bit n-1 for server n
}

func (Absent) kind() uint8 { return 26 }

func (e Absent) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	coder.Number(c, &e.Servers, 1)
	c.Require(serverSet(e.Servers) <= allServers)
	return e
}

func (e Absent) check(l *Ledger, from int) error {
	r := l.unclosedRound(e.Round)
	return effectIf(r != nil && r.namedAbsent[from-1] == 0 && e.Servers != 0)
}

func (e Absent) apply(l *Ledger, from int) {
	l.unclosedRound(e.Round).namedAbsent[from-1] = serverSet(e.Servers)
}

// absent returns the servers that three have named, and so an honest one.
func (a *admission) absent() (absent serverSet) {
	for n := 1; n <= federation.Size; n++ {
		namers := 0
		for _, named := range a.namedAbsent {
			if named.has(n) {
				namers++
			}
		}
		if namers > federation.Faulty {
			absent |= setOf(n)
		}
	}
	return absent
}

// AwaitsNames reports whether a submission would be owed if more servers seconded from's Absent, and
// enough of them have yet to speak. A server is not expected to name itself, nor an absent one to name any.
func (l *Ledger) AwaitsNames(round uint64, from int) bool {
	r := l.unclosedRound(round)
	if r == nil {
		return false
	}
	absent, hoped := r.absent(), admission{namedAbsent: r.namedAbsent}
	for n := 1; n <= federation.Size; n++ {
		if r.namedAbsent[n-1] == 0 && !(r.closeVotes | absent).has(n) {
			hoped.namedAbsent[n-1] = r.namedAbsent[from-1] &^ setOf(n)
		}
	}
	mayBeAbsent := hoped.absent()
	for _, holders := range r.holders {
		if (holders | mayBeAbsent).quorum() && !(holders | absent).quorum() {
			return true
		}
	}
	return false
}

// admitBesideAbsent admits the submissions that lack only the holdings of absent servers, and
// reports whether none is left out. It admits nothing if more are absent than may be faulty.
// Otherwise no two headers of a client can both have enough holders.
func (l *Ledger) admitBesideAbsent(r *round, number uint64) bool {
	absent := r.absent()
	owed := slices.DeleteFunc(slices.Collect(maps.Keys(r.holders)), func(m receipt.SubmissionID) bool {
		return !(r.holders[m] | absent).quorum() || !l.mayBeAdmitted(m.Client)
	})
	if absent.size() > federation.Faulty {
		return len(owed) == 0
	}
	slices.SortFunc(owed, compareMembers)
	for _, m := range owed {
		l.admit(r, number, m)
	}
	r.formBuckets()
	return true
}
