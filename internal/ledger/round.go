package ledger

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// maxUnpublished is how many closed rounds may wait to be published. Further
// closes wait too, so the state stays bounded if publishing stalls.
const maxUnpublished = 16

// A View is what the log has fixed about one round so far. Its slices and
// its verdict are shared with the ledger, which never changes them.
type View struct {
	Number  uint64
	Terms   record.Terms       // none for the two that open an era, this one or the next
	Buckets [][]receipt.Member // who is admitted; only ever appended to, until the close
	Closed  time.Time          // zero until it closes
	Agreed  bool               // its verdict is known, though it may wait for that of the round before
	Verdict *record.Verdict    // nil until it is decided
	Decided time.Time
	Next    record.Terms // of round Number+2, once decided

	// With factored tables, the servers' hashes of their points, in log order.
	// Both are only ever appended to. Texts is empty until a verdict to publish.
	Tags, Texts []Commitment

	// After a verdict to publish, the round is either confirmed or voided.
	RecordHash [32]byte // of the record that five servers have opened; zero until then
	VoidVotes  []int    // the servers whose operators have voted to void it
}

// Confirmed reports whether five servers have opened the same record.
func (r View) Confirmed() bool { return r.RecordHash != [32]byte{} }

// Voided reports whether five operators have ended the round without its posts.
func (r View) Voided() bool { return len(r.VoidVotes) >= federation.Quorum }

// Aborted reports whether the round is known to end without posts.
func (r View) Aborted() bool {
	return r.Verdict != nil && r.Verdict.Outcome != record.Published || r.Voided()
}

// EnoughContributions reports whether an honest server is sure to be among
// those whose contributions are admitted. If none is, the liars may know every
// coin of a round of factored tables, so it must abort before any is opened.
func (r View) EnoughContributions() bool {
	n := 0
	for _, bucket := range r.Buckets {
		for _, m := range bucket {
			if _, ok := receipt.ContributorOf(m.Client); ok {
				n++
			}
		}
	}
	return n > federation.Faulty
}

// InNextEra reports whether the round is left to the next era, which will open with it.
func (r View) InNextEra() bool { return r.Terms.None() && r.Verdict == nil }

// Record returns the record of a decided round, without its posts.
//
// A block has the time at which the one before it was voted, so after a stall
// the log's time of a close can be earlier than posts in the round were written.
// The record never says less than the deadline, which three honest clocks had passed.
func (r View) Record() record.Record {
	closed := r.Closed
	if closed.Before(r.Terms.Deadline) {
		closed = r.Terms.Deadline
	}
	verdict := *r.Verdict
	if r.Voided() { // its convictions stand
		verdict.Outcome, verdict.Unrecovered = record.Voided, verdict.Count
	}
	return record.Record{Number: r.Number, Verdict: verdict, Closed: closed, Next: r.Next}
}

type round struct {
	terms     record.Terms
	buckets   [][]receipt.Member
	closedAt  time.Time
	verdict   *record.Verdict
	decidedAt time.Time

	admission // until the close
	closes    set
	vouched   set // those of closes that were taking uploads

	commitments // from the close on
	endVotes    // from the verdict on

	// From the close to the verdict.
	giveUps set
	ballots [federation.Size][32]byte // the hash of each server's verdict, or zero
	agreed  *record.Verdict           // the one that has five votes
}

// Rounds returns the rounds whose terms are known and that five servers have
// not yet published, oldest first. It is empty until the opening.
func (l *Ledger) Rounds() []View {
	rounds := make([]View, len(l.rounds))
	for i, r := range l.rounds {
		rounds[i] = View{Number: l.first + uint64(i), Terms: r.terms, Buckets: slices.Clip(r.buckets),
			Closed: r.closedAt, Agreed: r.agreed != nil || r.verdict != nil, Verdict: r.verdict, Decided: r.decidedAt, Tags: slices.Clip(r.tags), Texts: slices.Clip(r.texts)}
		if r.verdict != nil {
			rounds[i].Next = l.rounds[i+2].terms
			rounds[i].RecordHash, rounds[i].VoidVotes = r.confirmed(), r.void.servers()
		}
	}
	return rounds
}

// decided returns how many of l.rounds have a verdict.
func (l *Ledger) decided() int { return max(len(l.rounds)-2, 0) }

// find returns round n if it is in l.rounds[from:to].
func (l *Ledger) find(n uint64, from, to int) *round {
	if n < l.first+uint64(from) || n >= l.first+uint64(to) || l.beyond(n) {
		return nil
	}
	return l.rounds[n-l.first]
}

func (l *Ledger) filling(n uint64) *round  { return l.find(n, l.closed, len(l.rounds)) }
func (l *Ledger) auditing(n uint64) *round { return l.find(n, l.decided(), l.closed) }

func effectIf(ok bool) error {
	if !ok {
		return errNoEffect
	}
	return nil
}

func (e Close) check(l *Ledger, from int) error {
	r := l.filling(e.Round)
	return effectIf(r != nil && !r.closes.has(from))
}

func (e Close) apply(l *Ledger, from int) {
	r := l.filling(e.Round)
	r.closes |= only(from)
	r.vouched |= only(from)
}

func (e Stall) check(l *Ledger, from int) error { return Close(e).check(l, from) }

func (e Stall) apply(l *Ledger, from int) { l.filling(e.Round).closes |= only(from) }

// closeRounds closes, in order, the rounds that have five votes. Unless three of them,
// and so an honest one, vouch that clients could get in, the round is aborted unopened.
func (l *Ledger) closeRounds() {
	for l.closed < min(len(l.rounds), maxUnpublished) && l.rounds[l.closed].closes.quorum() {
		r := l.rounds[l.closed]
		if r.vouched.size() <= federation.Faulty {
			r.agreed = &record.Verdict{Outcome: record.Stalled}
		}
		r.closedAt, r.closes, r.vouched, r.admission = l.now, 0, 0, admission{}
		l.closed++
		for i := range l.servers {
			l.servers[i].spent = spent{}
		}
	}
}

func (e GiveUp) check(l *Ledger, from int) error {
	r := l.auditing(e.Round)
	return effectIf(r != nil && !r.giveUps.has(from))
}

func (e GiveUp) apply(l *Ledger, from int) { l.auditing(e.Round).giveUps |= only(from) }

func (e VerdictVote) check(l *Ledger, from int) error {
	r := l.auditing(e.Round)
	return effectIf(r != nil && r.agreed == nil && r.ballots[from-1] == [32]byte{})
}

// Ballot returns the hash by which votes are compared.
func (e VerdictVote) Ballot(fed *federation.Federation) [32]byte {
	id := fed.ID()
	return sha256.Sum256(coder.Append(append([]byte("lanternwall/v1 ledger ballot"), id[:]...), func(c *coder.Coder) { e.walk(c) }))
}

func (e VerdictVote) apply(l *Ledger, from int) {
	r := l.auditing(e.Round)
	r.ballots[from-1] = e.Ballot(l.fed)
	if votersFor(r.ballots, r.ballots[from-1]).quorum() {
		r.agreed = &e.Verdict
	}
}

// decideRounds gives verdicts in order. A round that has both five votes and
// five give-ups at the end of a block keeps its posts.
func (l *Ledger) decideRounds() {
	for l.decided() < l.closed {
		switch r := l.rounds[l.decided()]; {
		case r.agreed != nil:
			l.decide(r, *r.agreed)
		case r.giveUps.quorum():
			l.decide(r, record.Verdict{Outcome: record.GaveUp})
		default:
			return
		}
	}
}

// decide ends r, the oldest round without a verdict, and adds the round two after it.
func (l *Ledger) decide(r *round, v record.Verdict) {
	*r = round{terms: r.terms, buckets: r.buckets, closedAt: r.closedAt, verdict: &v, decidedAt: l.now,
		commitments: l.settle(r.commitments, l.first+uint64(l.decided()), v)}
	for _, id := range v.Convicted {
		if c := l.client(id); c != nil {
			c.barred = cmp.Or(c.barred, federation.Excluded)
		}
	}
	if v.Outcome == record.Published {
		l.age(r, l.first+uint64(l.decided()))
	}
	l.rounds = append(l.rounds, &round{terms: l.nextTerms(r)})
}

// A round that was dropped lately may still be named, or the two servers that
// are always last would seem to be ever further behind.
func (e Published) check(l *Ledger, from int) error {
	recent := e.Round < l.first+uint64(l.decided()) && e.Round+maxUnpublished >= l.first
	return effectIf(recent && e.Round >= l.servers[from-1].published)
}

func (e Published) apply(l *Ledger, from int) { l.servers[from-1].published = e.Round + 1 }

// dropPublished forgets the rounds that five servers have published. Three of
// them are honest, so whoever still lacks such a round can fetch it.
func (l *Ledger) dropPublished() {
	for l.decided() > 0 {
		var have set
		for i, s := range l.servers {
			if s.published > l.first {
				have |= only(i + 1)
			}
		}
		if !have.quorum() {
			return
		}
		l.rounds = slices.Delete(l.rounds, 0, 1)
		l.first++
		l.closed--
	}
}
