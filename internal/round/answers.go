package round

import (
	"context"
	"crypto/ed25519"
	"runtime"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/roots"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/submission/fast"
)

// partialAnswerDelay is how long a pass waits for the rest of its batch. The ledger allows few answers for each roster,
// so only a batch's first answer may be partial.
const partialAnswerDelay = time.Second

// dealingsPerTurn is how many of a batch's dealings are checked before the entry's other batches have a turn.
// Otherwise members who deal all at once would hold up everyone who uploads there after them.
const dealingsPerTurn = 16

// answers judges one round's batches, and tells the log which items this server passes.
// See "Fetching and answering" in docs/protocol/round.md.
type answers struct {
	r        *Round
	due      []*batchState // with passes that have not been submitted
	changed  task.Signal
	unlogged []signedStatement
}

// A judgement is how far a server has got with one batch.
type judgement struct {
	judging   int           // tasks that may yet pass an item
	unsealing int           // tasks that may yet store roots
	passing   int           // tasks that wait for the table
	authentic ledger.Places // the items that have passed all checks but the table's
	passed    ledger.Places
	answerAt  time.Time // zero unless an answer is due
	answered  bool
}

// start judges a batch, with this server's packets if those have come.
func (a *answers) start(b *batchState, packets []byte) {
	r, body := a.r, b.body
	b.judging++
	b.unsealing++
	r.Spawn(func() {
		found := a.authenticate(b, body, packets)
		b.unsealing--
		b.ready.Broadcast()
		a.pass(b, body, found.authentic)
		b.judging--
		for r.Sleep(r.Alive, HedgeDelay) && found.rootless != nil && b.pending != nil {
			if len(r.Roots.Missing(found.rootless, r.Number)) < len(found.rootless) { // some have been repaired
				found = a.authenticate(b, body, nil)
				a.pass(b, body, found.authentic)
			}
		}
		if b.authentic == nil && !b.saved && b.admitted == nil && b.Entry != r.Self {
			b.body = nil // or a liar could fill the memory with items that are void
		}
	})
}

// findings are the result of checking some items of a batch.
type findings struct {
	authentic []int          // the places of the pending items that their clients made
	dealt     []*roots.Dealt // the new roots of those, and of admitted items
	rootless  [][32]byte     // standing dealings whose roots this server lacks
	forged    bool           // a signature is false, which an honest entry would have seen
	rejected  int
}

// authenticate checks a batch's pending items, and stores the roots that they bring.
func (a *answers) authenticate(b *batchState, body *batch.Batch, packets []byte) (found findings) {
	r, slots := a.r, &a.r.limits[b.Entry-1].checkSlots
	turn := body.Len()
	if body.Dealings() > dealingsPerTurn {
		turn, slots = dealingsPerTurn, &r.limits[b.Entry-1].burstSlots
	}
	for first := 0; first < body.Len() && !found.forged; first += turn {
		if !r.Acquire(r.Alive, slots) {
			break
		}
		if pending, admitted := within(b.pending, first, turn), within(b.admitted, first, turn); !r.batches.liars[b.Entry-1] {
			r.Unlocked(func() { found = a.check(found, body, packets, a.entitled(body, pending), admitted) })
		}
		slots.Release()
	}
	defer func() {
		for _, d := range found.dealt {
			clear(d.Roots[:])
		}
		found.dealt = nil
	}()
	for range found.rejected {
		r.Monitor.Count(Rejected)
	}
	if found.forged {
		r.batches.reportLie(b.Entry)
	}
	if found.forged || found.dealt != nil && r.tryUnlocked(func() error { return r.Roots.Add(r.Alive, found.dealt) }) != nil {
		found.authentic = nil
	}
	return found
}

// within returns those of some places that are among the n from first on.
func within(places ledger.Places, first, n int) (some ledger.Places) {
	for place := first; place < first+n; place++ {
		if places.Has(place) {
			some.Add(place)
		}
	}
	return some
}

// entitled returns those of some items whose dealing their client may use: the very one that stands, or
// a new one by the key that has the number. It does not need the lock.
func (a *answers) entitled(body *batch.Batch, places ledger.Places) (entitled ledger.Places) {
	r := a.r
	r.Log.View(func(l *ledger.Ledger) {
		isEntitled := func(place int) bool {
			if body.Bare(place) {
				standing, stands := l.StandingDealing(body.Client(place), r.Number)
				return stands && standing.Hash == body.DealingHash(place)
			}
			member, _ := l.Client(body.Client(place))
			if server, ok := submission.ContributorOf(body.Client(place)); ok {
				member.Key = r.Federation.Server(server).Identity
			}
			return member.Key.Equal(ed25519.PublicKey(body.Dealing(place).Key[:]))
		}
		for place := range body.Len() {
			if places.Has(place) && isEntitled(place) {
				entitled.Add(place)
			}
		}
	})
	return entitled
}

// check verifies the dealings and MACs of the entitled items, and adds to found. It also opens the packets of admitted items, which
// is cheaper than repairing their roots. It does not need the lock.
func (a *answers) check(found findings, body *batch.Batch, packets []byte, entitled, admitted ledger.Places) findings {
	r := a.r
	secrets := r.secrets(r.Number, r.Terms)
	var held submission.ServerRoots
	defer clear(held[:])
	for place := range body.Len() {
		if !entitled.Has(place) && (!admitted.Has(place) || body.Bare(place)) {
			continue
		}
		header, dealing := body.Header(place), body.Dealing(place)
		if dealing != nil && body.Dealings() > dealingsPerTurn {
			runtime.Gosched() // or each step of the log would wait for a whole time slice of every such task
		}
		if dealing != nil && !fast.Verify(dealing) {
			found.forged = true
			return found
		}
		var unsealed *submission.ServerRoots
		switch packet := body.Packet(place, packets); {
		case r.Roots.Get(&header, &held):
		case dealing == nil:
			found.rootless = append(found.rootless, header.Dealing)
			continue
		case packet == nil || len(secrets) == 0:
			continue
		default:
			for i := 0; unsealed == nil && i < len(secrets); i++ {
				unsealed, _ = secrets[i].Unseal(dealing, r.Self, packet)
			}
			if unsealed == nil {
				found.rejected++
				continue
			}
			held = *unsealed
			clear(unsealed[:])
		}
		key := held.MACKey(&header, r.Self)
		right := key.Upload(body.ClaimHash(place)).Equal(body.MAC(place, r.Self))
		if !right {
			found.rejected++
		} else if entitled.Has(place) {
			found.authentic = append(found.authentic, place)
		}
		if unsealed != nil && (right || admitted.Has(place)) {
			found.dealt = append(found.dealt, roots.DealtOf(dealing, &held))
		}
	}
	return found
}

// pass saves a batch, and then passes those authentic items to which the table agrees.
func (a *answers) pass(b *batchState, body *batch.Batch, places []int) {
	r := a.r
	if places = slices.DeleteFunc(places, b.authentic.Has); len(places) == 0 {
		return
	}
	for _, place := range places {
		b.authentic.Add(place)
	}
	if b.body = body; r.batches.save(b) != nil {
		return
	}
	pass := func(i int) { a.add(b, places[i]) }
	if r.layout.Bodies == nil {
		for i := range places {
			pass(i)
		}
	} else {
		headers := make([]submission.Header, len(places))
		for i, place := range places {
			headers[i] = body.Header(place)
		}
		b.passing++
		r.layout.Bodies.Judge(r.Open, b.Entry, headers, pass)
		b.passing--
	}
}

// add passes an item of a batch that is saved.
func (a *answers) add(b *batchState, place int) {
	if b.passed.Add(place); b.answerAt.IsZero() {
		b.answerAt, a.due = a.r.Now().Add(partialAnswerDelay), append(a.due, b)
		a.changed.Broadcast()
	}
}

// run submits the answers that are due, at most once a tick.
func (a *answers) run() {
	for r := a.r; r.Until(r.Open, &a.changed, func() bool { return len(a.due) > 0 }) == nil; r.Sleep(r.Open, Tick) {
		a.submit(false)
	}
}

// submit submits the answers that are ready, or else all that there are.
func (a *answers) submit(all bool) {
	r := a.r
	var ready []ledger.Answer
	a.due = slices.DeleteFunc(a.due, func(b *batchState) bool {
		if !all && b.passing > 0 && (b.answered || b.answerAt.After(r.Now())) {
			return false
		}
		if b.answerAt, b.answered = (time.Time{}), true; b.pending != nil {
			ready = append(ready, ledger.Answer{Batch: b.Hash, Passed: slices.Clone(b.passed)})
		}
		return true
	})
	var statements []signedStatement
	for some := range slices.Chunk(ready, ledger.MaxAnswers) {
		statements = append(statements, r.sign(ledger.Answers{Round: r.Number, Answers: some}))
	}
	a.unlogged = append(a.unlogged, statements...) // before the lock is released
	r.submitSigned(statements)
}

// awaitLogged waits until the ledger has every pass so far, or no use for it.
func (a *answers) awaitLogged(until context.Context) {
	a.submit(true)
	a.r.awaitLogged(until, slices.Clone(a.unlogged))
}
