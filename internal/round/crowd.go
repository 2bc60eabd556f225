package round

import (
	"context"
	"slices"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/record"
)

// A round whose crowd has fallen sharply is not opened, whatever the cause. The rule reads only
// earlier verdicts, so every server reaches the same answer, and any reader can check it.
// See "A fallen crowd" in docs/protocol.md.

const (
	// crowdMemory is how many earlier rounds the rule reads.
	crowdMemory = 20
	// usualRounds is of how many opened rounds the usual crowd is the smallest. Members who come
	// for less time than that do not raise it.
	usualRounds = 5
	// leastFall is how many clients may be missing in any case, since a small crowd varies by more
	// than a quarter.
	leastFall = 20
	// maxFallen is how many rounds within crowdMemory the rule may abort. So a crowd that has really
	// shrunk gets rounds again, and members who come and go cannot keep the bulletin down.
	maxFallen = 3
)

// leastCrowd returns the fewest clients for which the rule lets a round be opened, given the rounds
// before it, oldest first.
func leastCrowd(before []record.Summary, minCrowd int) int {
	var crowds []int
	fallen := 0
	for _, r := range before {
		switch {
		case r.Participants < minCrowd: // it ended before they were counted, or another rule ended it
		case r.Outcome == record.TooFew:
			fallen++
		default:
			crowds = append(crowds, r.Participants)
		}
	}
	if len(crowds) == 0 || fallen >= maxFallen {
		return 0
	}
	usual := slices.Min(crowds[max(len(crowds)-usualRounds, 0):])
	return usual - max(usual/4, leastFall)
}

// crowd returns how many clients the round has admitted.
func (r *Round) crowd() (clients int) {
	for _, m := range slices.Concat(r.Buckets...) {
		if _, contributor := receipt.ContributorOf(m.Client); !contributor {
			clients++
		}
	}
	return clients
}

// crowdHasFallen reports whether the closed round's crowd is too far below the usual one. It must
// be so both without the previous round and with it, so that only a thin round waits for that
// round's verdict. A crowd below the federation's minimum is left to the table's audit.
func (r *Round) crowdHasFallen(ctx context.Context) (bool, error) {
	crowd, minCrowd := r.crowd(), max(r.Federation.MinCrowd, 1)
	if crowd < minCrowd {
		return false, nil
	}
	var before []record.Summary
	for n := r.Number - min(r.Number, crowdMemory); n < r.Number; n++ {
		if n == r.Number-1 && crowd >= leastCrowd(before, minCrowd) {
			return false, nil
		}
		summary, err := r.awaitSummary(ctx, n)
		if err != nil {
			return false, err
		}
		before = append(before, summary)
	}
	return crowd < leastCrowd(before, minCrowd), nil
}

// awaitSummary returns the outcome and the crowd of a round, from the ledger or else the archive.
// It returns zeros if the archive is damaged there. This server may then begin an audit that the
// others do not, but no tags are opened before five have audited.
func (h *Host) awaitSummary(ctx context.Context, n uint64) (summary record.Summary, err error) {
	err = h.Until(ctx, &h.hostChanged, func() bool {
		for _, view := range h.ledgerRounds() {
			if view.Number == n && view.Verdict != nil {
				summary = record.Summary{Outcome: view.Verdict.Outcome, Participants: view.Verdict.Participants}
				return true
			}
		}
		if n >= h.Archive.NextRound() {
			return false
		}
		h.Unlocked(func() {
			if leaves, err := h.Archive.Leaves(n, 1); err == nil {
				summary, _ = record.Summarize(leaves[0])
			}
		})
		return true
	})
	return summary, err
}
