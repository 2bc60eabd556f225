package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// Close is a server's vote to close a round, whose deadline has passed by its clock.
type Close struct {
	Round uint64
	// Absent has bit n-1 if server n could not take all of the round's uploads, as far as the voter knows.
	// A voter that names at most two vouches that clients could get in.
	Absent uint8
}

// AllAbsent is the [Close.Absent] of a voter that can vouch for nobody.
const AllAbsent = uint8(allServers)

func (Close) kind() uint8 { return 2 }

func (e Close) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	coder.Enum(c, &e.Absent, AllAbsent)
	return e
}

// closeVotes are the votes to close an open round.
type closeVotes struct {
	voters      serverSet
	namedAbsent [federation.Size]serverSet // by each voter
	rootless    serverSet
}

func (v *closeVotes) cast(from int, absent serverSet) {
	v.voters |= setOf(from)
	v.namedAbsent[from-1] = absent
}

// abort has the round close with no voucher, as soon as those before it have closed.
func (v *closeVotes) abort() {
	for _, n := range allServers.servers() {
		v.cast(n, allServers)
	}
}

func (v *closeVotes) serialize(c *coder.Coder) {
	coder.Enum(c, &v.rootless, allServers)
	coder.Enum(c, &v.voters, allServers)
	for _, n := range v.voters.servers() {
		coder.Enum(c, &v.namedAbsent[n-1], allServers)
	}
}

// vouched reports whether three voters, and so an honest one, vouch that clients could get in.
func (v *closeVotes) vouched() bool {
	vouchers := slices.DeleteFunc(v.voters.servers(), func(n int) bool { return v.namedAbsent[n-1].size() > federation.Faulty })
	return len(vouchers) > federation.Faulty
}

// absent returns the servers that three have named, and so an honest one.
func (v *closeVotes) absent() (absent serverSet) {
	for n := 1; n <= federation.Size; n++ {
		namers := 0
		for _, named := range v.namedAbsent {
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

func (e Close) check(l *Ledger, from int) error {
	r := l.unclosedRound(e.Round)
	return effectIf(r != nil && !r.closeVotes.voters.has(from))
}

func (e Close) apply(l *Ledger, from int) {
	l.unclosedRound(e.Round).closeVotes.cast(from, serverSet(e.Absent))
}

// closeRounds closes, in order, the rounds that have five votes. One that clients may not have been
// able to get into is aborted unopened.
func (l *Ledger) closeRounds() {
	for l.numClosed < min(len(l.rounds), maxUnpublished) && l.rounds[l.numClosed].closeVotes.voters.quorum() {
		r := l.rounds[l.numClosed]
		if r.closeVotes.rootless.size() > federation.Faulty {
			r.agreedVerdict = &record.Verdict{Outcome: record.RootsLost}
		} else if !r.closeVotes.vouched() || l.isUnderserved(r) || !l.admitOwed(r) || l.isOvercrowded(r) {
			r.agreedVerdict = &record.Verdict{Outcome: record.Stalled}
		}
		r.batches = r.admittedBatches()
		r.closedAt, r.closeVotes, r.admission = l.now, closeVotes{}, admission{}
		l.numClosed++
		l.renewQuotas()
	}
}

// isOvercrowded reports whether a round has more clients than a record can list, or an honest entry had more than
// it may name. Keeping only the first to come would let a crowd of false members choose who hides among them.
func (l *Ledger) isOvercrowded(r *round) bool {
	var named [federation.Size]int
	var full serverSet
	for _, t := range r.tallies {
		if named[t.Entry-1] += t.Items; named[t.Entry-1] >= record.MaxCrowd {
			full |= setOf(t.Entry)
		}
	}
	return full.size() > federation.Faulty || r.admitted()-r.contributed.size() > record.MaxCrowd
}

// admitOwed admits the items that lack only the passes of absent servers, and reports whether none is
// left out. It admits nothing if more are absent than may be faulty.
//
// Beside a server that is down, two liars could otherwise keep out any item that needs five passes. But
// that server is one of the two that may be faulty, and a faulty server may pass anything. So it is safe to
// count it as passing everything: three passes are honest all the same. See "Absent servers" in docs/protocol/round.md.
func (l *Ledger) admitOwed(r *round) bool {
	absent := r.closeVotes.absent()
	for _, t := range r.tallies {
		for place := range t.passes {
			if !l.isOwed(r, t, place, absent) {
				continue
			}
			if absent.size() > federation.Faulty {
				return false
			}
			l.admit(r, t, place)
		}
	}
	r.formBuckets()
	return true
}

func (l *Ledger) isOwed(r *round, t *tally, place int, absent serverSet) bool {
	return (t.passes[place] | absent).quorum() && l.isPending(r, t, place) && l.needsFive(&t.Roster.Items[place])
}

// admittedBatches returns the batches that a closed round still needs, without their rosters.
func (r *round) admittedBatches() (batches []Batch) {
	for _, t := range r.tallies {
		if slices.Contains(t.passes, admittedItem) {
			batches = append(batches, Batch{Entry: t.Entry, Hash: t.Hash, Items: t.Items, Dealings: t.Dealings})
		}
	}
	return batches
}
