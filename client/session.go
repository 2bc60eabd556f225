package client

import (
	"context"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A session is one call of Run. One goroutine owns all of it, and wakes only
// for a message or for a time that some rule is waiting for.
//
// The rules decide when and to whom the client speaks. None of them sees the
// queue, and none waits for the network.
type session struct {
	*Client
	ctx        context.Context
	hooks      trace.Hooks
	rand       *rand.Rand // for schedules only
	arrivals   chan arrival
	goroutines sync.WaitGroup

	now  time.Time // when this step began
	wake time.Time // the earliest time that a rule of this step waits for
	clock
	waits

	peers []*peer // all seven, in this client's order of preference
	entry *link

	want    uint64    // the next record
	askAt   time.Time // not before then are others asked for it
	asked   int       // where in peers to go on asking
	rounds  [2]*round // those whose terms are known, at their number modulo 2
	sealer  submission.Sealer
	crowd   int
	diskErr error
}

// waits all follow from the period.
type waits struct {
	period   time.Duration
	patience time.Duration // for receipts, after the last byte
	prompt   time.Duration // for a greeting or an answer, before asking another server
	lead     time.Duration // to build a submission and sync the outbox
}

func waitsFor(period time.Duration) waits {
	patience := max(period/7, 2*time.Second)
	return waits{period, patience, patience / 2, min(max(period/100, 100*time.Millisecond), period/10)}
}

func newSession(ctx context.Context, c *Client) *session {
	s := &session{Client: c, ctx: ctx, hooks: trace.From(ctx), arrivals: make(chan arrival), waits: waitsFor(c.fed.Period)}
	var seed [32]byte
	crand.Read(seed[:])
	if s.hooks.Seed != nil {
		seed = *s.hooks.Seed
	}
	s.rand = rand.New(rand.NewChaCha8(seed))
	for _, i := range s.rand.Perm(federation.Size) {
		s.peers = append(s.peers, &peer{server: i + 1})
	}
	s.want = c.resume()
	s.askAt = time.Now().Add(2 * s.patience)
	s.tick()
	return s
}

func (s *session) run() {
	defer s.goroutines.Wait()
	defer s.sealer.Erase()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for s.ctx.Err() == nil {
		select {
		case a := <-s.arrivals:
			s.tick()
			s.receive(a)
		case <-timer.C:
			s.tick()
		case <-s.ctx.Done():
			return
		}
		s.step()
		timer.Reset(time.Until(s.wake))
	}
}

// step applies every rule once.
func (s *session) step() {
	s.wake = s.now.Add(s.period)
	s.dropDead()
	s.chooseEntry()
	s.askForLateRecord()
	for _, r := range s.rounds {
		if r != nil {
			s.contribute(r)
		}
	}
	for _, p := range s.peers {
		switch l := p.link; {
		case !l.greeted():
		case !s.needed(l):
			s.hangUp(l)
		case l == s.entry || l.helper:
			s.follow(l)
		}
	}
	s.report()
}

// needed reports whether there is a reason to keep a link open.
func (s *session) needed(l *link) bool {
	return l == s.entry || l.helper || s.pending(l) || s.mayBringReceipt(l)
}

// due reports whether t has come. If not, there will be a step when it has.
func (s *session) due(t time.Time) bool {
	if !s.now.Before(t) {
		return true
	}
	if t.Before(s.wake) {
		s.wake = t
	}
	return false
}

// between returns a random duration from low to high.
func (s *session) between(low, high time.Duration) time.Duration {
	return low + time.Duration(s.rand.Int64N(int64(high-low)+1))
}

func (s *session) receive(a arrival) {
	l, err := a.link, a.err
	if !l.open() {
		return // closed since
	}
	if err == nil {
		err = s.handle(l, a.message)
	}
	if err != nil {
		s.drop(l)
	}
}

// Between two new records a link may cost this much, and a message counts for at
// least a 512th of it. An honest server comes near only after a long absence.
const allowance = 4 * record.MaxRound

func (s *session) handle(l *link, m wire.Message) error {
	cost := allowance / 512
	var round []byte
	if m, ok := m.(*wire.Round); ok {
		var err error
		if round, err = m.Inflate(record.MaxRound); err != nil {
			return err
		}
		cost = max(cost, len(m.Bytes), len(round))
	}
	if l.spent += cost; l.spent > allowance {
		s.shun(l.peer)
		return errors.New("too much said")
	}
	if m, ok := m.(*wire.Status); ok {
		s.onStatus(l, m)
		return nil
	}
	if !l.greeted() {
		return errors.New("no greeting")
	}
	switch m := m.(type) {
	case *wire.Refusal:
		l.refusal = refusals[m.Reason]
		s.blame(l.peer, l.refusal)
	case *wire.Round:
		return s.onRound(l, round)
	case *wire.Answer:
		s.onAnswer(l, m)
	case *wire.Receipt:
		return s.onReceipt(l, m)
	default:
		return errors.New("unexpected message")
	}
	return nil
}
