package round

import (
	"crypto/ed25519"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// packInterval is how long uploads gather into a batch that is not full.
	packInterval = 2 * Tick
	// maxBacklog bounds an entry's unlogged rosters, in bytes for each unit of [ledger.Ledger.Scale].
	// At the deadline each peer submits them too.
	maxBacklog = 512 << 10
	// leastRosterCost is what the log charges for a statement, however short.
	leastRosterCost = 8 << 10
	// maxSmallRosters is how many rosters may be unlogged before the entry waits for full batches.
	maxSmallRosters = 8
	// packingRequests is how many of a peer's requests for unlogged rosters make the entry pack. A swamped peer asks twice.
	packingRequests = 2
)

// An entry takes clients' uploads to one round, packs them into batches, and submits the rosters.
// It uses no roots and no sealing key. See "The entry" in docs/protocol/round.md.
type entry struct {
	r        *Round
	taken    map[uint32]bool // by client
	unpacked []*submission.Submission
	dealings int // among those
	unlogged []signedStatement
	scale    int // the ledger's as the round began, so no more than any peer's at the deadline
	packing  task.Semaphore
	changed  task.Signal          // there may be something to pack
	askedBy  [federation.Size]int // how often each peer has asked for the unlogged rosters

	named, allowed int  // as in [ledger.Ledger.Allowance], but with all that the entry has queued
	heldBack       bool // it has been out of allowance in this round
}

func newEntry(r *Round) *entry {
	e := &entry{r: r, scale: r.ledgerScale(), taken: map[uint32]bool{}, packing: task.Semaphore{Free: 1}}
	r.Log.View(func(l *ledger.Ledger) { e.named, e.allowed = l.Allowance(r.Number, r.Self) })
	return e
}

// greet returns a client's number, and Send if the round wants a claim of it. If the client is
// admitted already, its receipts follow.
func (e *entry) greet(c *Client) (client uint32, reply wire.Reply) {
	r := e.r
	r.Log.View(func(l *ledger.Ledger) {
		var standing federation.Standing
		switch client, standing = l.Lookup(c.Key); {
		case standing != federation.Enrolled:
			reply = wire.Refused
		case l.Wants(r.Number, client):
			reply = wire.Send
		case r.Number < l.NextToClose() && !r.receipts.isAdmitted(client):
			reply = wire.Closed
		default:
			reply = wire.Admitted
		}
	})
	if reply == wire.Admitted || reply == wire.Send && e.taken[client] {
		r.receipts.sendTo(client, c)
	}
	return client, reply
}

// offer decides the reply to an Offer.
func (e *entry) offer(c *Client, again bool) wire.Reply {
	client, reply := e.greet(c)
	if reply != wire.Send {
		return reply
	}
	if e.r.layout.Bodies == nil && e.taken[client] {
		return wire.Admitted // or it will be: the client only asks whether its upload has come
	}
	if e.r.layout.Bodies == nil || e.taken[client] {
		return wire.Refused
	}
	return e.r.layout.Bodies.Offer(client, again)
}

// take queues a client's first upload for packing. It returns Send if the entry has an upload of the client now.
func (e *entry) take(c *Client, m *wire.Upload, body []byte) wire.Reply {
	r := e.r
	client, reply := e.greet(c)
	switch {
	case reply != wire.Send || e.taken[client]:
		return reply
	case len(m.Claim) != r.layout.Claim || len(body) != r.layout.Body:
		return wire.Refused
	}
	sub, reply := e.complete(c.Key, client, m)
	switch {
	case reply != wire.Send || e.taken[client]: // on another connection, meanwhile
		return reply
	case e.isFull():
		r.turnedAwayAt = r.Now()
		return wire.Stalled
	}
	e.taken[client] = true
	if r.layout.Bodies != nil && r.layout.Bodies.Take(sub.Header, body) != nil {
		return wire.Refused
	}
	r.receipts.sendTo(client, c)
	e.queue(sub)
	return wire.Send
}

// complete fills in what an upload leaves out, and checks its dealing. The reply is Send if all is well.
func (e *entry) complete(key ed25519.PublicKey, client uint32, m *wire.Upload) (sub *submission.Submission, reply wire.Reply) {
	r := e.r
	if m.Deal != nil {
		r.Unlocked(func() {
			sub = m.Submission(r.format.Federation, client, r.format.Life, [32]byte{})
			if !key.Equal(ed25519.PublicKey(sub.Dealing.Key[:])) || !sub.Dealing.Verify() {
				reply = wire.Refused
			}
		})
		return sub, reply
	}
	var standing ledger.Dealing
	r.Log.View(func(l *ledger.Ledger) { standing, _ = l.StandingDealing(client, r.Number) })
	if submission.NameOf(standing.Hash) != m.Dealing || !r.Roots.Has(standing.Hash, r.Number) {
		return nil, wire.Undealt
	}
	return m.Submission(r.format.Federation, client, r.format.Life, standing.Hash), wire.Send
}

func (e *entry) queue(sub *submission.Submission) {
	e.unpacked = append(e.unpacked, sub)
	if sub.Dealing != nil {
		e.dealings++
	}
	e.raiseNamed(e.named + batch.Weight(sub.Dealing == nil))
	if len(e.unpacked) == 1 || len(e.unpacked) == batch.MaxItems {
		e.changed.Broadcast()
	}
}

func (r *Round) ledgerScale() (scale int) {
	r.Log.View(func(l *ledger.Ledger) { scale = l.Scale() })
	return scale
}

func rosterCost(signed []byte) int { return max(len(signed), leastRosterCost) }

// isOutOfAllowance reports whether the ledger could refuse a roster if the entry took one more upload.
func (e *entry) isOutOfAllowance() bool { return e.named+batch.Weight(false) >= e.allowed }

func (e *entry) raiseNamed(weight int) {
	e.named = max(e.named, weight)
	e.heldBack = e.heldBack || e.isOutOfAllowance()
}

// isFull reports whether one more upload could take the unlogged rosters past maxBacklog, or use up the allowance.
func (e *entry) isFull() bool {
	items := len(e.unpacked) + 1
	backlog := batch.RosterSize(items, e.dealings+1) + (items/batch.MaxItems+1)*leastRosterCost
	for _, roster := range e.unlogged {
		backlog += rosterCost(roster.bytes)
	}
	return backlog > e.scale*maxBacklog || e.isOutOfAllowance()
}

// update forgets the rosters that a block has logged.
func (e *entry) update() {
	e.unlogged = e.r.withoutLogged(e.unlogged)
	e.r.Log.View(func(l *ledger.Ledger) {
		// Rosters from before a restart can use up the allowance unseen. If the old one still suffices, none has been refused.
		named, allowed := l.Allowance(e.r.Number, e.r.Self)
		e.raiseNamed(named)
		e.allowed = allowed
	})
	e.changed.Broadcast()
}

// run packs batches until the round closes.
func (e *entry) run() {
	r := e.r
	hasFullBatch := func() bool { return len(e.unpacked) >= batch.MaxItems }
	for r.Until(r.Open, &e.changed, func() bool {
		return hasFullBatch() || len(e.unpacked) > 0 && len(e.unlogged) < maxSmallRosters
	}) == nil {
		gathering, cancel := r.Timeout(r.Open, packInterval)
		e.pack(1)
		r.Until(gathering, &e.changed, hasFullBatch)
		cancel()
	}
}

// packAll packs every upload that has been taken so far.
func (e *entry) packAll() { e.pack(len(e.unpacked)/batch.MaxItems + 1) }

// pack makes up to so many batches, and submits their rosters.
func (e *entry) pack(batches int) {
	r := e.r
	if !r.Acquire(r.Open, &e.packing) {
		return
	}
	defer e.packing.Release()
	for ; batches > 0 && len(e.unpacked) > 0; batches-- {
		subs := e.unpacked[:min(len(e.unpacked), batch.MaxItems)]
		var b *batch.Batch
		var packets [federation.Size][]byte
		var roster signedStatement
		r.Unlocked(func() {
			b = r.format.Pack(r.Self, subs)
			for i := range packets {
				packets[i] = batch.PacketsFor(subs, i+1)
			}
			roster = r.sign(ledger.Roster{Roster: *b.Roster()})
		})
		e.unpacked, e.dealings = slices.Delete(e.unpacked, 0, len(subs)), e.dealings-b.Dealings()
		e.unlogged = append(e.unlogged, roster)
		r.batches.add(b).packets = packets
		r.Unlocked(func() { r.Log.Submit(roster.bytes) })
	}
}

// serveUnlogged sends a peer the rosters of all that the entry has taken, and that the ledger does not have.
func (e *entry) serveUnlogged(to int, conn wire.Sender) error {
	r, again := e.r, e.askedBy[to-1] > 0
	if e.askedBy[to-1]++; e.askedBy[to-1] <= packingRequests {
		e.packAll()
	}
	for _, roster := range slices.Clone(e.unlogged) {
		if again && !r.WaitToResend(r.Open, to, len(roster.bytes)) {
			return nil
		}
		if err := r.Send(conn, &wire.Data{Bytes: roster.bytes}); err != nil {
			return err
		}
	}
	return nil
}
