package ledger

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// admission is the state of a round that has not closed. Entries name items in a [Roster], servers pass
// them in [Answers], and a client's first item with enough passes is its only one in the round.
// See "Admission" in docs/protocol/ledger.md.
type admission struct {
	openedAt       time.Time     // when the round got its terms
	served         time.Duration // of a long round's time so far
	tallies        []*tally      // in the log's order
	namedBy        []byte        // for number n, at n-1: the serverSet of the entries that have named it in a live item
	contributed    serverSet     // the servers whose contribution is admitted
	spentOnAnswers [federation.Size]uint64

	// These follow from the tallies.
	tallyOf        map[[32]byte]*tally
	spentOnRosters [federation.Size]uint64
	answerBytes    uint64 // of an answer to each roster
	namedWeight    [federation.Size]int
	admittedWeight int
	lapsed         int // so many of the first are known to have lapsed

	newlyAdmitted []submission.Ref // admitted in this block; empty between blocks
}

// A tally counts the answers to one roster.
type tally struct {
	Batch
	passes []serverSet // by place: who has passed the item, or else voidItem or admittedItem

	servedBefore time.Duration // the ledger's served time when the roster came
}

const (
	voidItem = allServers + 1 + iota
	admittedItem
)

// maxAdmitted is the most clients and contributions that one round can admit.
const maxAdmitted = MaxClients + federation.Size

func (r *round) addTally(b Batch) *tally {
	t := &tally{Batch: b, passes: make([]serverSet, b.Items)}
	if r.tallyOf == nil {
		r.tallyOf = make(map[[32]byte]*tally)
	}
	r.batches, r.tallies, r.tallyOf[b.Hash] = append(r.batches, b), append(r.tallies, t), t
	r.spentOnRosters[b.Entry-1] += uint64(b.Items + rosterCharge)
	r.answerBytes += uint64(answerBase + (b.Items+7)/8)
	for i := range b.Roster.Items {
		r.namedWeight[b.Entry-1] += batch.Weight(b.Roster.Items[i].Bare())
	}
	return t
}

func (r *round) markAdmitted(t *tally, place int) {
	t.passes[place] = admittedItem
	r.admittedWeight += batch.Weight(t.Roster.Items[place].Bare())
}

// wants reports whether r has yet to admit a client that is in good standing, or a contribution that it needs.
func (l *Ledger) wants(r *round, number uint64, id uint32) bool {
	if server, ok := submission.ContributorOf(id); ok {
		return !r.contributed.has(server)
	}
	c := l.client(id)
	return c != nil && l.standing(c, id) == federation.Enrolled && !l.recentOf(id).admissions.include(number)
}

// isPending reports whether more passes would admit an item.
func (l *Ledger) isPending(r *round, t *tally, place int) bool {
	if t.passes[place] > allServers {
		return false
	}
	number, item := t.Roster.Round, &t.Roster.Items[place]
	_, contribution := submission.ContributorOf(item.Client)
	return l.wants(r, number, item.Client) && (contribution || !l.recentOf(item.Client).admissions.showCopy(number, item))
}

func (l *Ledger) admit(r *round, t *tally, place int) {
	number, item := t.Roster.Round, &t.Roster.Items[place]
	ref := submission.Ref{Client: item.Client, Place: uint16(place), Batch: t.Hash}
	if server, ok := submission.ContributorOf(item.Client); ok {
		r.contributed |= setOf(server)
	} else {
		n := l.attend(item.Client)
		n.admissions.add(admitted{number, item.Name, item.Previous})
		l.noteAdmission(number, item)
		if ref.Stands = item.Bare() || t.passes[place].quorum(); ref.Stands && !item.Bare() {
			n.dealings.add(Dealing{item.Dealing, number})
		}
	}
	r.markAdmitted(t, place)
	r.newlyAdmitted = append(r.newlyAdmitted, ref)
}

// admitted counts the clients and contributions in the round's buckets.
func (r *round) admitted() (n int) {
	for _, bucket := range r.buckets {
		n += len(bucket)
	}
	return n
}

// formBuckets cuts the items that this block admitted into buckets.
func (r *round) formBuckets() {
	r.buckets = slices.AppendSeq(r.buckets, slices.Chunk(r.newlyAdmitted, submission.MaxBucketSize))
	r.newlyAdmitted = nil
}

// Unpassed returns the places of a batch's pending items that a server has not passed. It is nil if there
// is none, as after the close.
func (l *Ledger) Unpassed(round uint64, batch [32]byte, server int) (places Places) {
	r := l.unclosedRound(round)
	if r == nil || r.tallyOf[batch] == nil {
		return nil
	}
	t := r.tallyOf[batch]
	for place := range t.Items {
		if l.isUnpassed(r, t, place, server) {
			places.Add(place)
		}
	}
	return places
}

// StillUnpassed takes an earlier result of [Ledger.Unpassed], and reports whether it still tells truly if there is any such
// item, and if one has a dealing. It looks up one member, where Unpassed looks up all.
func (l *Ledger) StillUnpassed(round uint64, batch [32]byte, server int, earlier Places) bool {
	r := l.unclosedRound(round)
	if r == nil || r.tallyOf[batch] == nil || earlier == nil {
		return false
	}
	t, sample := r.tallyOf[batch], 0
	for place := range t.Items {
		if earlier.Has(place) {
			if sample = place; !t.Roster.Items[place].Bare() {
				break
			}
		}
	}
	return l.isUnpassed(r, t, sample, server)
}

func (l *Ledger) isUnpassed(r *round, t *tally, place, server int) bool {
	return !t.passes[place].has(server) && l.isPending(r, t, place)
}

// PassedPending reports whether an item that a server has passed is still pending. It reads a byte for
// each item of the round.
func (l *Ledger) PassedPending(round uint64, server int) bool {
	if r := l.unclosedRound(round); r != nil {
		for _, t := range r.tallies {
			for place, passes := range t.passes {
				if passes.has(server) && l.isPending(r, t, place) {
					return true
				}
			}
		}
	}
	return false
}

// A ShortItem is a pending item that its entry and three other servers have passed.
type ShortItem struct {
	Place  int
	Others [federation.Faulty + 1]int
}

// OnePassShort returns those of a batch's items that a server's pass would make five. It reads a byte for each item.
func (l *Ledger) OnePassShort(round uint64, batch [32]byte, server int) (short []ShortItem) {
	r := l.unclosedRound(round)
	if r == nil || r.tallyOf[batch] == nil {
		return nil
	}
	t := r.tallyOf[batch]
	for place, passes := range t.passes {
		if passes.size() == federation.Quorum-1 && passes.has(t.Entry) && l.isUnpassed(r, t, place, server) {
			short = append(short, ShortItem{place, [federation.Faulty + 1]int((passes &^ setOf(t.Entry)).servers())})
		}
	}
	return short
}

// CountWanted counts those of the clients that a round [Ledger.Wants].
func (l *Ledger) CountWanted(round uint64, clients []uint32) (all int, byNewsroom map[string]int) {
	byNewsroom = map[string]int{}
	for _, id := range clients {
		if l.Wants(round, id) {
			all++
			byNewsroom[l.newsrooms[l.client(id).newsroom].Name]++
		}
	}
	return all, byNewsroom
}

// Wants reports whether a round is open, and has yet to admit a client that is in good standing, or a
// contribution that it needs.
func (l *Ledger) Wants(round uint64, client uint32) bool {
	r := l.unclosedRound(round)
	return r != nil && l.wants(r, round, client)
}
