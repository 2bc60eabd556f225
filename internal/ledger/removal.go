package ledger

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file takes back an invitation: by its newsroom's word while it is unused, and by
// five votes after that (docs/protocol.md, "Members").

// maxSpans is into how many separate spans a newsroom may cut its cancelled serials.
const maxSpans = 4096

// ErrTooManyRanges refuses a cancellation that would make one span too many.
var ErrTooManyRanges = errors.New("this newsroom has cancelled too many separate ranges; cancel a range that reaches an earlier one, which does not harm the used invitations in it")

// Cancel passes on a newsroom's cancellation.
type Cancel struct{ federation.Cancellation }

func (Cancel) kind() uint8 { return 23 }

func (e Cancel) walk(c *coder.Coder) Statement { e.Walk(c); return e }

// CanCancel reports whether c is still to be done, or why it is refused. It does not check c's signature.
func (l *Ledger) CanCancel(c federation.Cancellation) (needed bool, err error) {
	i, known := l.newsroomByKey[c.Newsroom]
	if !known {
		return false, errUnknownNewsroom
	}
	n := l.newsrooms[i]
	switch after := n.Cancelled.With(Span{c.First, c.Last}); {
	case slices.Equal(after, n.Cancelled):
		return false, nil
	case n.Suspended: // its key may be a thief's, and nothing undoes a cancellation
		return false, ErrSuspended
	case len(after) > max(len(n.Cancelled), maxSpans):
		return false, ErrTooManyRanges
	}
	return true, nil
}

func (e Cancel) check(l *Ledger, _ int) error {
	needed, _ := l.CanCancel(e.Cancellation)
	return effectIf(needed && e.Verify(l.fed))
}

func (e Cancel) apply(l *Ledger, _ int) {
	n := &l.newsrooms[l.newsroomByKey[e.Newsroom]]
	n.Cancelled = n.Cancelled.With(Span{e.First, e.Last})
}

// InvitationStates returns the newsroom that has that key, and what has become of count of its invitations.
func (l *Ledger) InvitationStates(newsroom ed25519.PublicKey, first, count int) (n Newsroom, fates []federation.InvitationState, known bool) {
	i, known := lookup(l.newsroomByKey, newsroom)
	if !known {
		return n, nil, false
	}
	n = l.newsrooms[i]
	for serial := first; serial < first+count; serial++ {
		fate := federation.InvitationUnused
		switch member, used := l.used[invitation{i, uint32(serial)}]; {
		case used && l.clients[member].barred == federation.Removed:
			fate = federation.InvitationRemoved
		case used:
			fate = federation.InvitationUsed
		case n.Cancelled.has(serial):
			fate = federation.InvitationCancelled
		}
		fates = append(fates, fate)
	}
	return n, fates, true
}

// RemovalVote is a vote to remove the member who used an invitation. Five that are alike,
// Expires aside, carry. A number would not do: it may change hands between two votes.
type RemovalVote struct {
	Newsroom [ed25519.PublicKeySize]byte
	Serial   uint32
	Expires  time.Time // when this vote lapses
}

func (RemovalVote) kind() uint8 { return 24 }

func (e RemovalVote) walk(c *coder.Coder) Statement {
	c.Fixed(e.Newsroom[:])
	c.Uint32(&e.Serial)
	c.Time(&e.Expires)
	return e
}

// SameMotion reports whether two votes count together.
func (e RemovalVote) SameMotion(o RemovalVote) bool {
	return e.Newsroom == o.Newsroom && e.Serial == o.Serial
}

func (e RemovalVote) expiry() time.Time { return e.Expires }

// target returns the index of the member that a vote is about.
func (l *Ledger) target(e RemovalVote) (uint32, bool) {
	newsroom, known := l.newsroomByKey[e.Newsroom]
	member, used := l.used[invitation{newsroom, e.Serial}]
	return member, known && used
}

func (e RemovalVote) check(l *Ledger, from int) error {
	member, exists := l.target(e)
	switch err := l.removalVotes.check(e, from, l.now); {
	case !exists:
		return errors.New("nobody has joined with that invitation: check its number with the newsroom, which can cancel an unused one by itself")
	case l.clients[member].barred != 0:
		return errors.New("that member is out for good already, so there is nothing more to do")
	case err != nil:
		return err
	case len(l.removalVotes[from-1]) >= maxMotions:
		return errors.New("this server has too many votes for removals pending; wait until some carry or lapse")
	case l.servers[from-1].spent.motions >= motionsPerRound:
		return errQuota
	}
	return nil
}

// apply touches no round: only a holding that is yet to come looks at the standing.
func (e RemovalVote) apply(l *Ledger, from int) {
	l.servers[from-1].spent.motions++
	if l.removalVotes.cast(e, from).quorum() {
		member, _ := l.target(e)
		l.clients[member].barred = federation.Removed
		l.removed = append(l.removed, removal{member, l.NextToClose()})
		l.removalVotes.deleteFunc(e.SameMotion)
	}
}

type removal struct {
	member uint32 // index
	round  uint64 // the oldest that was open
}

// A Removal has carried, or has fewer than five votes so far.
type Removal struct {
	Name     string            `json:"newsroom"`
	Newsroom ed25519.PublicKey `json:"newsroom_key"`
	Serial   uint32            `json:"invitation"`
	Round    uint64            `json:"round,omitempty"`   // the oldest that was open when it carried
	Servers  []int             `json:"servers,omitempty"` // that have voted for it, until then
}

func (l *Ledger) removalOf(member uint32, round uint64, servers []int) Removal {
	c := l.clients[member]
	n := l.newsrooms[c.newsroom]
	return Removal{n.Name, n.Key, c.serial, round, servers}
}

// Removals returns every removal that has carried, oldest first.
func (l *Ledger) Removals() []Removal {
	all := make([]Removal, len(l.removed))
	for i, r := range l.removed {
		all[i] = l.removalOf(r.member, r.round, nil)
	}
	return all
}

// PendingRemovals returns those that have votes.
func (l *Ledger) PendingRemovals() (pending []Removal) {
	for vote, servers := range l.removalVotes.motions() {
		if member, exists := l.target(vote); exists {
			pending = append(pending, l.removalOf(member, 0, servers))
		}
	}
	return pending
}
