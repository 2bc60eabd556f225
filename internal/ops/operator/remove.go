package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
)

// VoteToRemove casts the vote of the server that runs from home, to remove the member who joined with
// one of a newsroom's invitations. It waits until the log has the vote, and says where the
// motion stands.
func VoteToRemove(ctx context.Context, home, newsroom string, serial uint32) (string, error) {
	v, err := findReadyVoter(ctx, home)
	if err != nil {
		return "", err
	}
	n, err := draftNewsroomVote(v.status.Newsrooms, newsroom)
	if err != nil {
		return "", err
	}
	same := func(r ledger.Removal) bool { return r.Newsroom.Equal(n.Newsroom) && r.Serial == serial }
	progress := func(s *health.Status) (sentence string, done bool) {
		if slices.ContainsFunc(s.Removed, same) {
			return fmt.Sprintf("Carried: the member who joined with invitation %d of %s is removed for good.",
				serial, n.Name), true
		}
		i := slices.IndexFunc(s.Removals, same)
		if i < 0 || !slices.Contains(s.Removals[i].Servers, s.Server) {
			return "", false
		}
		return fmt.Sprintf("Voted to remove the member who joined with invitation %d of %s: %d of the %d votes it needs. Each lasts a week from when it was first cast, and cannot be renewed.",
			serial, n.Name, len(s.Removals[i].Servers), federation.Quorum), true
	}
	vote := ledger.RemovalVote{Newsroom: [32]byte(n.Newsroom), Serial: serial, Expires: v.expiry()}
	return v.cast(ctx, vote, progress)
}
