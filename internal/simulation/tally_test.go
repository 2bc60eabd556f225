package simulation

import (
	"context"
	"iter"
	"slices"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
)

// A coroutine is a call of tally.Round.Audit or Texts that runs only when it is
// resumed, and only until it would block. A nil one has not begun.
type coroutine struct {
	next   func() (struct{}, bool)
	cancel func()
	done   bool
}

func (c *coroutine) running() bool { return c != nil && !c.done }

func (c *coroutine) resume() {
	_, more := c.next()
	c.done = !more
}

func (c *coroutine) stop() {
	if c != nil {
		c.cancel()
		c.done = true
	}
}

func (l *live) stop() {
	l.audit.stop()
	l.texts.stop()
}

// begin makes a coroutine that calls f.
func (s *server) begin(r ledger.Round, f func(*tally.Round) error) *coroutine {
	c := new(coroutine)
	c.next, c.cancel = iter.Pull(func(yield func(struct{}) bool) {
		p := &ports{server: s, of: r, scheme: s.w.scheme(r.Number, r.Terms), yield: yield}
		err := f(&tally.Round{Scheme: p.scheme, Server: s.number, MinCrowd: s.w.fed.MinCrowd, Buckets: r.Buckets, Store: p, Peers: p})
		s.w.require(err == nil || err == context.Canceled, "progress: server %d, round %d: %v", s.number, r.Number, err)
	})
	return c
}

// audit moves a closed round on towards this server's vote.
func (s *server) audit(r ledger.Round) {
	d, l := s.round(r.Number)
	if l.audit == nil {
		l.audit = s.begin(r, func(t *tally.Round) error {
			verdict, sum, err := t.Audit(context.Background())
			if err != nil {
				return err
			}
			if sum != nil {
				d.sum = sum.Bytes()
			}
			if s.fault != lies {
				s.w.checkVerdict(s.number, r.Number, verdict)
			} else if !s.w.chance(s.w.helpful) {
				return nil
			}
			s.say(ledger.Vote{Round: r.Number, Verdict: verdict})
			return nil
		})
	}
	l.audit.resume()
}

// openTexts moves a round whose verdict is to publish on towards its record.
func (s *server) openTexts(r ledger.Round) {
	d, l := s.round(r.Number)
	if l.texts == nil {
		sum := s.findSum(r)
		if sum == nil {
			return
		}
		d.sum = sum.Bytes()
		l.texts = s.begin(r, func(t *tally.Round) error {
			posts, err := t.Texts(context.Background(), *r.Verdict, sum)
			if err == nil {
				s.sign(r, posts)
			}
			return err
		})
	}
	l.texts.resume()
}

// findSum returns the sum that the verdict names, from the server's own disk or
// from a peer's.
func (s *server) findSum(r ledger.Round) *tally.Sum {
	for _, p := range append([]*server{s}, s.ask()...) {
		d := p.stored[r.Number]
		if d == nil || d.sum == nil {
			continue
		}
		b := d.sum
		if p != s && p.fault == lies {
			b = s.w.spoil(b)
		}
		if sum, err := tally.ParseSum(s.w.scheme(r.Number, r.Terms), b); err == nil && sum.Hash() == r.Verdict.Sum {
			if p != s {
				s.w.tell("took a sum: server %d, round %d", s.number, r.Number)
			}
			return sum
		}
	}
	return nil
}

// ports are a tally's Store and Peers.
type ports struct {
	*server
	of     ledger.Round
	scheme submission.Scheme
	yield  func(struct{}) bool
}

// Open pushes the server's share to all, and asks again for those that it lacks.
func (p *ports) Open(_ context.Context, step tally.Step, mine field.Vector) (*share.Opened, error) {
	w, n := p.w, p.of.Number
	w.checkShare(p.server, n, step, mine)
	_, l := p.round(n)
	l.mine[step], l.theirs[step][p.number-1] = mine, mine
	for _, peer := range w.servers {
		p.give(peer, n, step)
	}
	for p.yield(struct{}{}) {
		if opened, ok := share.Open(l.theirs[step], len(mine)); ok {
			w.checkOpened(p.server, n, step, opened)
			return opened, nil
		}
		for _, peer := range w.servers {
			if l.theirs[step][peer.number-1] == nil || peer.fault == lies {
				peer.give(p.server, n, step)
			}
		}
	}
	return nil, context.Canceled
}

// give sends the server's share of a step, if it has got that far.
func (s *server) give(to *server, round uint64, step tally.Step) {
	if to == s || !s.up() || s.live[round] == nil || s.live[round].mine[step] == nil {
		return
	}
	v := s.live[round].mine[step]
	if s.fault == lies && to.fault != lies {
		v = s.bend(v, to)
	}
	s.w.send(func() {
		if to.up() && int(round) >= len(to.archive) {
			_, l := to.round(round)
			l.theirs[step][s.number-1] = v
		}
	})
}

func (p *ports) Await(_ context.Context, spans []tally.Span, fragments bool) error {
	d, l := p.round(p.of.Number)
	lacks := func(u *upload) bool { return !d.seeds[u] || fragments && !l.fragments[u] }
	for _, span := range spans {
		for slices.ContainsFunc(p.uploads(span), lacks) {
			if !p.yield(struct{}{}) {
				return context.Canceled
			}
		}
	}
	return nil
}

func (p *ports) uploads(span tally.Span) (uploads []*upload) {
	for _, m := range p.of.Buckets[span.Bucket][span.From:span.To] {
		uploads = append(uploads, p.w.uploads[m.Header])
	}
	return uploads
}

// held returns the seeds of a span. A tally that asks without waiting gets zeros,
// and so a share that the checker finds wrong.
func (p *ports) held(span tally.Span) (held []submission.Held) {
	for _, u := range p.uploads(span) {
		h := u.Held(p.number)
		if !p.stored[p.of.Number].seeds[u] {
			clear(h.Seeds[:])
		}
		held = append(held, h)
	}
	return held
}

func (p *ports) Claims(bucket int) (claims []audit.ClaimShare) {
	for _, h := range p.held(tally.Span{Bucket: bucket, To: len(p.of.Buckets[bucket])}) {
		claims = append(claims, h.ClaimShare(p.number))
	}
	return claims
}

// Key remembers its results, which are most of a schedule's cost.
func (p *ports) Key(span tally.Span) pad.Key {
	held := p.held(span)
	id := keyID{p.number, p.of.Number, span}
	if slices.ContainsFunc(held, func(h submission.Held) bool { return *h.Seeds == submission.Seeds{} }) {
		return p.scheme.KeyShare(p.number, held)
	}
	key, ok := p.w.keys.Load(id)
	if !ok {
		key = p.scheme.KeyShare(p.number, held)
		p.w.keys.Store(id, key)
	}
	return key.(pad.Key)
}

type keyID struct {
	server int
	round  uint64
	span   tally.Span
}

func (p *ports) Fragment(span tally.Span) field.Vector {
	sum, fragment := make(field.Vector, p.scheme.FragmentLen()), make(field.Vector, p.scheme.FragmentLen())
	for _, u := range p.uploads(span) {
		if p.live[p.of.Number].fragments[u] {
			share.Fragment(fragment, u.Ciphertext, p.number)
			sum.Add(fragment)
		}
	}
	return sum
}
