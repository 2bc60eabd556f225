package operator

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
)

func TestAVoteLastsAWeekAfterTheTimeIsSetBack(t *testing.T) {
	const lead = 1000 * time.Hour
	status := &health.Status{Time: time.Unix(1e9, 0), VoteLead: lead.Milliseconds()}
	vote := ledger.NewsroomVote{Expires: voter{status: status}.expiry()}
	status.SetMembers(nil, []ledger.NewsroomMotion{{NewsroomVote: vote}}, nil)
	shown, want := status.NewsroomMotions[0].Expires, status.Time.Add(voteLifetime)
	if !vote.Expires.Equal(want.Add(lead)) || !shown.Equal(want) {
		t.Errorf("it expires at %v, and is shown to at %v", vote.Expires, shown)
	}
}
