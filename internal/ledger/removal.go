package ledger

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file revokes invitations. A newsroom can cancel an unused invitation. After use, it takes
// five votes to remove the member (docs/protocol/ledger.md, "Members").

// maxRanges is how many separate ranges a newsroom's cancelled serials may form.
const maxRanges = 4096

// ErrTooManyRanges refuses a cancellation that would make one range too many.
var ErrTooManyRanges = errors.New("this newsroom has cancelled too many separate ranges; cancel a range that reaches an earlier one, which does not harm the used invitations in it")

// Cancel passes on a newsroom's cancellation.
type Cancel struct{ federation.Cancellation }

func (Cancel) kind() uint8 { return 23 }

func (e Cancel) serialize(c *coder.Coder) Statement { e.Serialize(c); return e }

// CanCancel reports whether c is still to be done, or why c is refused. It does not check
// c's signature.
func (l *Ledger) CanCancel(c federation.Cancellation) (needed bool, err error) {
	i, known := l.newsroomByKey[c.Newsroom]
	if !known {
		return false, errUnknownNewsroom
	}
	n := l.newsrooms[i]
	switch after := n.Cancelled.With(SerialRange{c.First, c.Last}); {
	case slices.Equal(after, n.Cancelled):
		return false, nil
	case n.Suspended: // its key may be a thief's, and nothing undoes a cancellation
		return false, ErrSuspended
	case len(after) > max(len(n.Cancelled), maxRanges):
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
	n.Cancelled = n.Cancelled.With(SerialRange{e.First, e.Last})
}

// InvitationStates returns the newsroom that has that key, and the states of count of its
// invitations, from serial number first on.
func (l *Ledger) InvitationStates(
	newsroom ed25519.PublicKey, first, count int,
) (n Newsroom, states []federation.InvitationState, known bool) {
	i, known := l.newsroomWithKey(newsroom)
	if !known {
		return n, nil, false
	}
	n = l.newsrooms[i]
	for serial := first; serial < first+count; serial++ {
		state := federation.InvitationUnused
		switch member, used := l.memberWithInvitation(i, uint32(serial)); {
		case used && l.clients.at(member).ban == federation.Removed:
			state = federation.InvitationRemoved
		case used:
			state = federation.InvitationUsed
		case n.Cancelled.has(serial):
			state = federation.InvitationCancelled
		}
		states = append(states, state)
	}
	return n, states, true
}

// RemovalVote is a vote to remove the member who used an invitation. Five votes that are
// equal but for Expires carry. The vote does not name the member's number, which may be
// reassigned between two votes.
type RemovalVote struct {
	Newsroom [ed25519.PublicKeySize]byte
	Serial   uint32
	Expires  time.Time // when this vote stops counting
}

func (RemovalVote) kind() uint8 { return 24 }

func (e RemovalVote) serialize(c *coder.Coder) Statement {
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

// removalTarget returns the index of the member that a vote is about.
func (l *Ledger) removalTarget(e RemovalVote) (uint32, bool) {
	newsroom, known := l.newsroomByKey[e.Newsroom]
	member, used := l.memberWithInvitation(newsroom, e.Serial)
	return member, known && used
}

func (e RemovalVote) check(l *Ledger, from int) error {
	member, exists := l.removalTarget(e)
	switch err := l.removalVotes.check(e, from, l.voteTime()); {
	case !exists:
		return errors.New("nobody has joined with that invitation: check its number with the newsroom, which can cancel an unused one by itself")
	case l.clients.at(member).ban != 0:
		return errors.New("that member is out for good already, so there is nothing more to do")
	case err != nil:
		return err
	case len(l.removalVotes[from-1]) >= maxPendingVotes:
		return errors.New("this server has too many votes for removals pending; wait until some carry or lapse")
	case l.servers[from-1].spent.votes >= votesPerRound:
		return errRateLimited
	}
	return nil
}

// apply changes no round: a removed member stays in the rounds that have admitted it.
func (e RemovalVote) apply(l *Ledger, from int) {
	l.servers[from-1].spent.votes++
	if l.removalVotes.cast(e, from).quorum() {
		member, _ := l.removalTarget(e)
		l.clients.edit(member).ban = federation.Removed
		l.removals = append(l.removals, carriedRemoval{member, l.NextToClose()})
		l.removalVotes.deleteFunc(e.SameMotion)
	}
}

type carriedRemoval struct {
	member uint32 // index into clients
	round  uint64 // the next round to close
}

// A Removal is a motion to remove a member. It has carried, or has fewer than five votes so far.
type Removal struct {
	Name     string            `json:"newsroom"`
	Newsroom ed25519.PublicKey `json:"newsroom_key"`
	Serial   uint32            `json:"invitation"`
	Round    uint64            `json:"round,omitempty"`   // the next round to close when it carried
	Servers  []int             `json:"servers,omitempty"` // its voters, until it carries
}

func (l *Ledger) removalOf(member uint32, round uint64, servers []int) Removal {
	c := l.clients.at(member)
	n := l.newsrooms[c.newsroom]
	return Removal{n.Name, n.Key, c.serial, round, servers}
}

// Removals returns every removal that has carried, oldest first.
func (l *Ledger) Removals() []Removal {
	all := make([]Removal, len(l.removals))
	for i, r := range l.removals {
		all[i] = l.removalOf(r.member, r.round, nil)
	}
	return all
}

// PendingRemovals returns the removals that have fewer than five votes so far.
func (l *Ledger) PendingRemovals() (pending []Removal) {
	for vote, servers := range l.removalVotes.motions() {
		if member, exists := l.removalTarget(vote); exists {
			pending = append(pending, l.removalOf(member, 0, servers))
		}
	}
	return pending
}
