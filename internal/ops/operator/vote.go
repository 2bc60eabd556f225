package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// VoteOnNewsroom casts the vote of the server that runs from home, for a change to the
// newsroom that has that name, key or card. It waits until the log has the
// vote, and returns a sentence on where the motion stands.
func VoteOnNewsroom(ctx context.Context, home, newsroom string, change func(*ledger.NewsroomVote)) (string, error) {
	v, err := findReadyVoter(ctx, home)
	if err != nil {
		return "", err
	}
	motion, err := draftNewsroomVote(v.status.Newsrooms, newsroom)
	if err != nil {
		return "", err
	}
	before := motion
	change(&motion)
	if motion.Quota < 0 || motion.Quota > federation.MaxQuota {
		return "", fmt.Errorf("the quota must be from 0 to %d", federation.MaxQuota)
	}
	if motion.SameMotion(before) {
		return fmt.Sprintf("Nothing to vote on: %s already has %s.", motion.Name, describeQuota(motion)), nil
	}
	motion.Expires = v.expiry()
	return v.cast(ctx, motion, func(s *health.Status) (string, bool) { return newsroomProgress(s, motion) })
}

// draftNewsroomVote returns the next motion on a newsroom, with nothing changed. A name is
// never looked up among pending motions: any one server can put a name there,
// with a key of its own.
func draftNewsroomVote(known []health.Newsroom, nameOrPath string) (ledger.NewsroomVote, error) {
	found := slices.DeleteFunc(slices.Clone(known),
		func(n health.Newsroom) bool { return n.Name != nameOrPath && KeyText(n.Key) != nameOrPath })
	if _, state, _ := durable.Stat(nameOrPath); len(found) == 0 && state == durable.Present {
		card, err := homedir.ReadFile(nameOrPath, federation.ParseNewsroom,
			"give the card.toml that `lanternwall newsroom init` made")
		if err != nil {
			return ledger.NewsroomVote{}, err
		}
		found = []health.Newsroom{{Newsroom: ledger.Newsroom{Newsroom: card}}}
		if i := slices.IndexFunc(known, func(n health.Newsroom) bool { return n.Key.Equal(card.Key) }); i >= 0 {
			found[0] = known[i]
		}
	}
	switch len(found) {
	case 0:
		return ledger.NewsroomVote{}, fmt.Errorf("no newsroom is called %q: give a name from `lanternwall status`, or the path of a new one's card",
			nameOrPath)
	case 1:
		n := found[0]
		return ledger.NewsroomVote{Newsroom: n.Key, Name: n.Name, Quota: n.Quota, Suspended: n.Suspended,
			Version: n.Version + 1}, nil
	}
	return ledger.NewsroomVote{}, fmt.Errorf("%d newsrooms are called %q: give the key or the card of the one you mean",
		len(found), nameOrPath)
}

// newsroomProgress is the [progressFunc] of a vote on a newsroom.
func newsroomProgress(s *health.Status, m ledger.NewsroomVote) (sentence string, done bool) {
	var after health.Newsroom // with what would be cancelled once the motion carried
	for _, n := range s.Newsrooms {
		if !n.Key.Equal(m.Newsroom) {
			continue
		}
		if n.Version < m.Version {
			after = n
			after.Cancelled = n.Cancelled.With(ledger.SerialRange{First: m.Quota + 1, Last: n.Quota})
			continue
		}
		if n.Quota != m.Quota || n.Suspended != m.Suspended {
			return fmt.Sprintf("Another motion on %s carried first: see `lanternwall status`.", m.Name), true
		}
		return fmt.Sprintf("Carried: %s has %s.%s",
			m.Name, describeQuota(m), describeCancelled("are", n)), true
	}
	for _, p := range s.NewsroomMotions {
		if p.SameMotion(m) && slices.Contains(p.Servers, s.Server) {
			return fmt.Sprintf("Voted for %s (key %s) to have %s: %d of the %d votes it needs. Each lasts a week from when it was first cast, and cannot be renewed. All end if another motion on this newsroom carries first.%s",
				m.Name, KeyText(m.Newsroom), describeQuota(m), len(p.Servers), federation.Quorum,
				describeCancelled("would be", after)), true
		}
	}
	return "", false
}

func describeCancelled(verb string, n health.Newsroom) string {
	if len(n.Cancelled) == 0 {
		return ""
	}
	return fmt.Sprintf(" Its unused invitations numbered %s %s cancelled for good.", listCancelled(n), verb)
}

func listCancelled(n health.Newsroom) string {
	if n.MoreCancelled > 0 {
		return fmt.Sprintf("%s (and lower ranges: %d)", n.Cancelled, n.MoreCancelled)
	}
	return n.Cancelled.String()
}

func describeQuota(m ledger.NewsroomVote) string {
	if m.Suspended {
		return fmt.Sprintf("a quota of %d, suspended", m.Quota)
	}
	return fmt.Sprintf("a quota of %d, not suspended", m.Quota)
}
