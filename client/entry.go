package client

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file chooses whom to talk to (docs/protocol.md, "Choosing an entry").

// believed is how many servers must say a thing for one of them to be honest.
const believed = federation.Size - federation.Quorum + 1

// What keeps a client out of rounds. See [Status.Problem] and [Join].
var (
	ErrUnreachable = errors.New("no server can be reached: check the network, and the proxy if there is one")
	ErrExcluded    = errors.New("this client was excluded for a malformed table: ask your newsroom for a new invitation")
	ErrSuspended   = errors.New("the newsroom that invited you is suspended: ask it what to do")
	ErrUsed        = errors.New("the invitation has already been used: ask your newsroom for another")
	ErrInvalid     = errors.New("the federation does not accept the invitation: ask your newsroom for another")

	errStalled = errors.New("the federation is stalled: try again later")

	refusals = map[wire.Reason]error{wire.Invalid: ErrInvalid, wire.Used: ErrUsed, wire.NoQuota: ErrInvalid, wire.Withdrawn: ErrSuspended}
)

// complaint returns why a server says that it cannot serve the client, or nil.
func complaint(m *wire.Status) error {
	switch {
	case m.Standing == wire.Excluded:
		return ErrExcluded
	case m.Standing == wire.Suspended:
		return ErrSuspended
	case m.Stalled:
		return errStalled
	}
	return nil
}

// A peer is what the client knows of one server.
type peer struct {
	server int
	link   *link // or nil
	sample sample

	trouble  error // what went wrong there last, or nil
	since    time.Time
	failures int       // since it last delivered something co-signed
	retry    time.Time // not before then is it dialled as an entry
}

// chooseEntry makes the entry the first server in the client's order that is
// fit. A client so returns to its own first choice when that has recovered.
// If it stayed wherever it had fled to, every stall and restart would leave more
// of the crowd with the liars, who never admit to trouble.
func (s *session) chooseEntry() {
	for _, p := range s.peers {
		if p.link == nil && s.due(p.retry) {
			s.connect(p)
		}
		if s.fit(p.link) {
			s.entry = p.link
			if !s.state.Confirmed {
				s.state.Number = p.link.status.Client
			}
			return
		}
		if s.entry == nil && p.link != nil && p.link.status != nil {
			s.entry = p.link // better than none: it will say when it recovers
		}
		if s.pending(p.link) {
			return
		}
	}
}

// fit reports whether a link can be the entry.
func (s *session) fit(l *link) bool {
	return l != nil && l.status != nil && l.status.Standing == wire.Enrolled && !l.status.Stalled &&
		(l.owed.IsZero() || !s.due(l.owed.Add(s.prompt)))
}

// pending reports whether a link is new, and may be about to become fit.
func (s *session) pending(l *link) bool {
	switch {
	case l == nil:
		return false
	case l.status == nil:
		return !s.due(l.opened.Add(s.prompt))
	}
	enrolling := l.status.Standing == wire.Unknown && !s.state.Confirmed && l.refusal == nil && !l.status.Stalled
	return enrolling && !s.due(l.opened.Add(3*s.patience))
}

// needed reports whether there is a reason to keep a link open.
func (s *session) needed(l *link) bool {
	return l == s.entry || l.helper || s.pending(l) || s.awaited(l)
}

func (s *session) onStatus(l *link, m *wire.Status) {
	if l.status == nil {
		s.compareClocks(l, m)
		if m.Standing == wire.Unknown && l.owed.IsZero() {
			l.send(&wire.Enrol{Enrolment: s.id.Enrolment})
		}
	}
	l.status = m
	if err := complaint(m); err != nil {
		s.blame(l.peer, err)
	} else if m.Standing == wire.Enrolled {
		l.peer.trouble = nil
	}
}

// blame notes a server's trouble, and backs off from it.
func (s *session) blame(p *peer, trouble error) {
	wait := min(s.prompt<<min(p.failures, 10), 2*s.period)
	wait = s.between(wait/2, wait)
	if s.entry == nil && trouble == ErrUnreachable {
		// The fault may be ours, and then trying burdens nobody. Be back in time for
		// the next record, without which no post of that round can go again.
		wait = min(wait, s.between(s.period/4, s.period/2))
		if r := s.round(s.want); r != nil && s.local(r.terms.Deadline).After(s.now) {
			wait = min(wait, s.local(r.terms.Deadline).Sub(s.now)+s.between(s.period/100, s.period/20))
		}
	}
	p.trouble, p.since, p.retry = trouble, s.now, s.now.Add(wait)
	p.failures++
}

// trouble returns what was recently wrong with a server, or nil.
func (s *session) trouble(p *peer) error {
	if p.link != nil && p.link == s.entry || s.now.Sub(p.since) < 3*s.period+4*s.patience {
		return p.trouble
	}
	return nil
}

// dropDead ends the links that have kept the client waiting for too long. Others
// were asked long before, so this can be generous to slow networks.
func (s *session) dropDead() {
	for _, p := range s.peers {
		l := p.link
		if l == nil {
			continue
		}
		moved, writing := l.progress()
		if l.status == nil && s.due(l.opened.Add(4*s.patience)) ||
			l.status != nil && !l.owed.IsZero() && s.due(l.owed.Add(2*s.patience)) ||
			l.status != nil && writing && s.due(moved.Add(2*s.patience)) {
			s.drop(l)
		}
	}
}

// drop ends a link that has failed.
func (s *session) drop(l *link) {
	if l.status == nil || complaint(l.status) == nil && l.refusal == nil {
		s.blame(l.peer, ErrUnreachable)
	}
	s.hangUp(l)
}

func (s *session) hangUp(l *link) {
	p := l.peer
	if (!l.owed.IsZero() || l.status != nil && l.status.Standing == wire.Unknown) && !p.retry.After(s.now) {
		s.blame(p, p.trouble) // or it would be dialled again at once
	}
	l.close()
	p.link = nil
	if s.entry == l {
		s.entry = nil
	}
	s.wake = s.now // the rules that have run in this step may want another link
}

// shun moves a server to the end of the order. Nobody is ever given up on, and
// the last two places go to the last two shunned.
func (s *session) shun(p *peer) {
	s.peers = append(slices.DeleteFunc(s.peers, func(q *peer) bool { return q == p }), p)
}

// diagnose says what is wrong, believing no fewer than three servers.
func (s *session) diagnose() (stalled bool, problem error) {
	count := func(trouble error) (n int) {
		for _, p := range s.peers {
			if s.trouble(p) == trouble {
				n++
			}
		}
		return n
	}
	if s.entry == nil && count(ErrUnreachable) >= federation.Quorum {
		return false, ErrUnreachable
	}
	problem = s.diskErr
	if !s.fit(s.entry) {
		stalled = count(errStalled) > 0 && count(errStalled)+count(ErrUnreachable) >= believed
		for _, err := range []error{ErrInvalid, ErrUsed, ErrSuspended, ErrExcluded} {
			if count(err) >= believed {
				problem = err
			}
		}
	}
	// An entry that claims to be well cannot hide a stall for long.
	if r := s.round(s.want); r != nil && s.entry != nil && s.due(s.local(r.terms.Deadline).Add(2*s.period)) {
		stalled = stalled || s.due(r.learned.Add(2*s.period))
	}
	return stalled, problem
}
