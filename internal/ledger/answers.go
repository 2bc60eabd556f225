package ledger

import (
	"iter"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// MaxAnswers is how many answers one [Answers] can hold.
const MaxAnswers = 384

// Answers says which items the server passes. It has their batches and their roots on disk. It names each
// batch once. A later statement may add passes.
type Answers struct {
	Round   uint64
	Answers []Answer
}

// An Answer is about one batch.
type Answer struct {
	Batch  [32]byte
	Passed Places
}

// Places is a set of places in a batch, as a bitmap. Nil is the empty set.
type Places []byte

// Add puts a place in the set.
func (p *Places) Add(place int) {
	for len(*p) <= place/8 {
		*p = append(*p, 0)
	}
	(*p)[place/8] |= 1 << (place % 8)
}

// Has reports whether a place is in the set.
func (p Places) Has(place int) bool { return place/8 < len(p) && p[place/8]>>(place%8)&1 == 1 }

// A server's quota of answers for a round is counted in bytes. It has room to answer every roster three times,
// so only a liar that pads its statements reaches it.
const (
	answerBase       = 32 + 4
	answersPerRoster = 3
)

func (Answers) kind() uint8 { return 12 }

func (e Answers) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	named := make(map[[32]byte]bool)
	coder.List(c, &e.Answers, MaxAnswers, answerBase, func(a *Answer) {
		c.Fixed(a.Batch[:])
		c.Bytes((*[]byte)(&a.Passed), batch.MaxItems/8)
		c.Require(!named[a.Batch])
		named[a.Batch] = true
	})
	return e
}

// newPasses yields the pending items to which e adds from's pass. Each is judged when it is reached.
func (e Answers) newPasses(l *Ledger, r *round, from int) iter.Seq2[*tally, int] {
	return func(yield func(*tally, int) bool) {
		for _, a := range e.Answers {
			t := r.tallyOf[a.Batch]
			for place := 0; t != nil && place < min(t.Items, 8*len(a.Passed)); place++ {
				if a.Passed.Has(place) && !t.passes[place].has(from) && l.isPending(r, t, place) && !yield(t, place) {
					return
				}
			}
		}
	}
}

func (e Answers) check(l *Ledger, from int) error {
	r := l.unclosedRound(e.Round)
	if r == nil {
		return errNoEffect
	}
	if r.spentOnAnswers[from-1] >= answersPerRoster*r.answerBytes+MaxStatement {
		return errRateLimited
	}
	for range e.newPasses(l, r, from) {
		return nil
	}
	return errNoEffect
}

func (e Answers) apply(l *Ledger, from int) {
	r := l.unclosedRound(e.Round)
	for _, a := range e.Answers {
		r.spentOnAnswers[from-1] += uint64(answerBase + len(a.Passed))
	}
	for t, place := range e.newPasses(l, r, from) {
		t.passes[place] |= setOf(from)
		if l.hasEnoughPasses(t, place) {
			l.admit(r, t, place)
		}
	}
}

func (l *Ledger) hasEnoughPasses(t *tally, place int) bool {
	if l.needsFive(&t.Roster.Items[place]) {
		return t.passes[place].quorum()
	}
	return t.passes[place].size() > federation.Faulty
}

// needsFive reports whether an item brings secrets that three honest servers must hold: roots, or a whole
// table's fragments. A bare factored claim needs only one honest holder.
func (l *Ledger) needsFive(item *batch.Item) bool { return !item.Bare() || !l.factored() }
