package round

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// A round whose crowd has fallen sharply is not opened, whatever the cause. The rule reads only
// earlier verdicts, so every server reaches the same answer, and any reader can check it.
// See "A fallen crowd" in docs/protocol/round.md.

const (
	// crowdMemory is how many counted rounds the usual crowd is taken from.
	crowdMemory = 20
	// usualRounds is how many of those must have reached the usual crowd. Members who come for fewer
	// rounds do not raise it, and whoever would lower it must thin nearly all of them.
	usualRounds = 5
	// longestGap is how many rounds back the rule looks for counted ones. It is a week at the usual period.
	longestGap = 20_000
	// leastFall is how many clients may be missing in any case, since a small crowd varies by more
	// than a quarter.
	leastFall = 20
	// maxFallen is how many rounds the rule may abort among any crowdMemory+1. So a crowd that has really
	// shrunk gets rounds again, and members who come and go cannot keep the bulletin down.
	maxFallen = 3

	rereadInterval = 250 * time.Millisecond // of a damaged round
)

// counted reports whether a round had a crowd that was large enough to be opened.
func counted(r record.Summary, minCrowd int) bool {
	return r.Participants >= minCrowd && r.Outcome != record.TooFew
}

// leastCrowd returns the fewest clients for which the rule lets a round be opened, given the rounds
// before it, oldest first. Once mayFall of them have fallen, only a fall by half counts.
func leastCrowd(before []record.Summary, minCrowd, mayFall int) int {
	var crowds []int
	fallen, convictedSince := 0, 0
	for i, r := range slices.Backward(before) {
		if counted(r, minCrowd) && len(crowds) < crowdMemory {
			crowds = append(crowds, r.Participants-convictedSince)
		}
		if r.Participants >= minCrowd && r.Outcome == record.TooFew && len(before)-i <= crowdMemory {
			fallen++
		}
		convictedSince += r.Convicted
	}
	if len(crowds) == 0 || fallen >= maxFallen {
		return 0
	}
	slices.Sort(crowds)
	usual := crowds[max(len(crowds)-usualRounds, 0)]
	if fallen >= mayFall {
		return usual - max(usual/2, leastFall)
	}
	return usual - max(usual/4, leastFall)
}

// crowd returns how many clients the round has admitted.
func (r *Round) crowd() (clients int) {
	for _, bucket := range r.Buckets {
		for _, m := range bucket {
			if _, contributor := submission.ContributorOf(m.Client); !contributor {
				clients++
			}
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
	for back, found := uint64(2), 0; back <= min(r.Number, longestGap) && found < crowdMemory; back++ {
		summary, err := r.awaitSummary(ctx, r.Number-back)
		if err != nil {
			return false, err
		}
		if before = append(before, summary); counted(summary, minCrowd) {
			found++
		}
	}
	slices.Reverse(before)
	mayFall := int(r.Federation.WithinAnHour(maxFallen))
	if crowd >= leastCrowd(before, minCrowd, mayFall) {
		return false, nil
	}
	previous, err := r.awaitSummary(ctx, r.Number-1)
	return crowd < leastCrowd(append(before, previous), minCrowd, mayFall), err
}

// awaitSummary returns the outcome and the crowd of a round, from the ledger or else the archive.
// If the archive is damaged there, it waits for the repair. A guess could make this server vote falsely.
func (h *Host) awaitSummary(ctx context.Context, n uint64) (record.Summary, error) {
	for {
		summary, damaged, err := h.readSummary(ctx, n)
		if !damaged || !h.Sleep(ctx, rereadInterval) {
			return summary, cmp.Or(err, ctx.Err())
		}
	}
}

func (h *Host) readSummary(ctx context.Context, n uint64) (summary record.Summary, damaged bool, err error) {
	err = h.Until(ctx, &h.hostChanged, func() bool {
		for _, view := range h.ledgerRounds() {
			if view.Number == n && view.Verdict != nil {
				v := view.Verdict
				summary = record.Summary{Outcome: v.Outcome, Participants: v.Participants, Convicted: len(v.Convicted)}
				return true
			}
		}
		if n >= h.Archive.NextRound() {
			return false
		}
		h.Unlocked(func() {
			leaves, err := h.Archive.Leaves(n, 1)
			if damaged = err != nil; !damaged {
				summary, _ = record.Summarize(leaves[0])
			}
		})
		return true
	})
	return summary, damaged, err
}
