package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
)

// MayEndWith reports whether l's era could still end with a succession. If it could not, the two are of different histories.
func (l *Ledger) MayEndWith(s federation.Succession) bool {
	return l.NextToClose() <= s.First && (!l.Frozen() || l.succession.SnapshotHash == s.SnapshotHash)
}

// Continues reports whether l has kept all that no block can take from an earlier ledger. If it has not,
// the two are of different histories. See "Two histories" in docs/protocol/recovery.md.
func (l *Ledger) Continues(earlier *Ledger) bool {
	return l.NextToClose() >= earlier.NextToClose() &&
		l.continuesMembers(&earlier.registry) &&
		len(l.newsrooms) >= len(earlier.newsrooms) &&
		slices.EqualFunc(l.newsrooms[:len(earlier.newsrooms)], earlier.newsrooms, Newsroom.continues)
}

func (r *registry) continuesMembers(earlier *registry) bool {
	continues := r.clients.size >= earlier.clients.size
	for i := uint32(0); continues && i < earlier.clients.size; i++ {
		last, before := r.latest.at(i), earlier.latest.at(i)
		continues = r.clients.at(i).continues(earlier.clients.at(i)) && (*last == *before || last.Round > before.Round)
	}
	return continues
}

func (c *client) continues(earlier *client) bool {
	return c.key == earlier.key && c.invitation == earlier.invitation && (c.ban != 0 || earlier.ban == 0)
}

func (n Newsroom) continues(earlier Newsroom) bool {
	isRevived := func(r SerialRange) bool { return !slices.Equal(n.Cancelled.With(r), n.Cancelled) }
	return n.Key.Equal(earlier.Key) && n.Version >= earlier.Version && !slices.ContainsFunc(earlier.Cancelled, isRevived)
}
