package ledger

import "slices"

// Continues reports whether l has kept all that no block can take from an earlier ledger. If it has not,
// the two are of different histories. See "Two histories" in docs/protocol.md.
func (l *Ledger) Continues(earlier *Ledger) bool {
	return l.NextToClose() >= earlier.NextToClose() &&
		continuesEach(l.clients, earlier.clients, client.continues) &&
		continuesEach(l.newsrooms, earlier.newsrooms, Newsroom.continues)
}

// continuesEach compares two lists that are only ever appended to.
func continuesEach[T any](later, earlier []T, continues func(later, earlier T) bool) bool {
	return len(later) >= len(earlier) && slices.EqualFunc(later[:len(earlier)], earlier, continues)
}

func (c client) continues(earlier client) bool {
	return c.key == earlier.key && c.invitation == earlier.invitation && (c.ban != 0 || earlier.ban == 0) &&
		(c.last == earlier.last || c.last.Round > earlier.last.Round)
}

func (n Newsroom) continues(earlier Newsroom) bool {
	isRevived := func(r SerialRange) bool { return !slices.Equal(n.Cancelled.With(r), n.Cancelled) }
	return n.Key.Equal(earlier.Key) && n.Version >= earlier.Version && !slices.ContainsFunc(earlier.Cancelled, isRevived)
}
