package server

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// What a server has to say about a round, it appends to the round's feed. Each
// peer subscribes to it, and gets all of it again if either restarts. So there
// is no retransmission to get wrong, and no request that could name a share.

// heard is what one peer has said about a round, apart from its shares.
type heard struct {
	cosignature []byte              // not yet checked
	vote        *record.Verdict     // from the log
	holds       map[uint32][32]byte // from the log: the header that it has announced for each client
	unsubscribe context.CancelFunc
}

// A step is one Open.
type step struct {
	shares [federation.Size]field.Vector
	opened *share.Opened
}

// say adds a message to the feed.
func (r *round) say(m wire.Message) { r.change(func() { r.feed = append(r.feed, m) }) }

// serveFeed sends a peer the feed, past and future, until the round ends.
func (r *round) serveFeed(ctx context.Context, to int, conn wire.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	r.mu.Lock()
	if earlier := r.heard[to-1].unsubscribe; earlier != nil {
		earlier()
	}
	r.heard[to-1].unsubscribe = cancel
	r.heard[to-1].holds = nil // it may have restarted, and lost its fragments
	r.mu.Unlock()
	for sent := 0; ; sent++ {
		var feed []wire.Message
		if r.await(ctx, func() bool { feed = r.feed; return sent < len(feed) }) != nil {
			return nil
		}
		if err := conn.Send(feed[sent]); err != nil {
			return err
		}
	}
}

// listen follows one peer's feed until the round ends.
func (r *round) listen(from int) {
	// The call outlives the round a little, so that it can end cleanly and leave
	// its connection for the next.
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.ctx))
	context.AfterFunc(r.ctx, func() { time.AfterFunc(time.Second, cancel) })
	for r.ctx.Err() == nil {
		// If more clients enrol and make a share too long, the next call allows for them.
		var enrolled int
		r.s.chain.view(func(l *ledger.Ledger) { enrolled = l.Clients() })
		limit := max(record.MaxRound, field.WordSize*tally.MaxShare(r.scheme.Shape, enrolled)) + wire.Small
		said := map[topic]bool{}
		r.s.links.Call(ctx, from, &wire.Subscribe{Round: r.number}, limit, func(m wire.Message) error {
			if said[topicOf(m)] {
				return r.s.caught(from, lieRequest, r.number)
			}
			said[topicOf(m)] = true
			return r.hear(from, m)
		})
		wait.For(r.ctx, 2*tick)
	}
}

// A topic is what a message of a feed is about. A feed has one message on each,
// which bounds the work that a peer can cause with it.
type topic struct {
	kind  string
	index uint32
}

func topicOf(m wire.Message) topic {
	switch m := m.(type) {
	case *wire.Endorsement:
		return topic{"bucket", m.Bucket}
	case *wire.Share:
		return topic{"step", uint32(m.Step)}
	case *wire.Cosignature:
		return topic{kind: "cosignature"}
	}
	return topic{kind: "round"}
}

// hear takes in one message of a peer's feed.
func (r *round) hear(from int, m wire.Message) error {
	if r.ctx.Err() != nil {
		return nil
	}
	switch m := m.(type) {
	case *wire.Endorsement:
		return r.hearEndorsement(from, m)
	case *wire.Share:
		return r.hearShare(from, m)
	case *wire.Cosignature:
		r.change(func() { r.heard[from-1].cosignature = m.Lines })
		return nil
	case *wire.Round:
		return r.s.adopt(r.ctx, from, m)
	}
	return errUnexpected
}

func (r *round) hearEndorsement(from int, m *wire.Endorsement) error {
	// The peer may have seen the bucket's block a moment before this server.
	if r.await(r.ctx, func() bool { return uint64(m.Bucket) < uint64(len(r.buckets)) }) != nil {
		return nil
	}
	r.mu.Lock()
	b := r.buckets[m.Bucket]
	r.mu.Unlock()
	if !b.tree.Verify(from, m.Signature) {
		r.s.caught(from, lieReceipt, r.number)
	} else {
		r.endorse(b, from, m.Signature)
	}
	return nil
}

func (r *round) hearShare(from int, m *wire.Share) error {
	if int(m.Step) >= len(r.steps) {
		return errUnexpected
	}
	var opened *share.Opened
	r.change(func() {
		step := &r.steps[m.Step]
		if opened = step.opened; opened == nil {
			step.shares[from-1] = m.Words
		}
	})
	if opened != nil && !opened.Agrees(from, m.Words) {
		r.s.caught(from, lieShare, r.number)
	}
	return nil
}

// Open implements [tally.Peers]. It is the only way that a share leaves the server.
func (r *round) Open(ctx context.Context, number tally.Step, mine field.Vector) (*share.Opened, error) {
	step, self := &r.steps[number], r.s.self
	r.timing.mark(number.String() + "_work")
	defer r.timing.mark(number.String() + "_open")
	r.say(&wire.Share{Step: uint8(number), Words: mine})
	var opened *share.Opened
	err := r.changed.Await(ctx, func() (ok bool) {
		r.mu.Lock()
		shares := step.shares
		r.mu.Unlock()
		shares[self-1] = mine
		opened, ok = share.Open(shares, len(mine))
		return ok
	})
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	shares := step.shares
	step.opened, step.shares = opened, [federation.Size]field.Vector{}
	r.mu.Unlock()
	go func() {
		for i, words := range shares {
			if words != nil && !opened.Agrees(i+1, words) {
				r.s.caught(i+1, lieShare, r.number)
			}
		}
	}()
	return opened, nil
}
