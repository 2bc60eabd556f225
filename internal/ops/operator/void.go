package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
)

// VoteToVoid casts the vote of the server that runs from home, to end a stuck round without its
// posts. It waits until the log has the vote, and says where the motion stands.
func VoteToVoid(ctx context.Context, home string, number uint64) (string, error) {
	v, err := findReadyVoter(ctx, home)
	if err != nil {
		return "", err
	}
	progress := func(s *health.Status) (sentence string, done bool) { return voidProgress(s, number) }
	_, done := progress(v.status)
	if round := roundOf(v.status, number); !done && round.Stage != health.Stuck {
		return "", fmt.Errorf("round %d is not stuck: `lanternwall status` names the rounds that are", number)
	} else if !done && round.HasTexts {
		return "", fmt.Errorf("this server has opened the posts of round %d, so they are not lost: "+
			"help the other operators to bring back their servers; if that cannot be done, see \"A round is stuck\" in the operators' guide", number)
	}
	return v.cast(ctx, ledger.VoidVote{Round: number}, progress)
}

// voidProgress is the [progressFunc] of a vote to void a round.
func voidProgress(s *health.Status, number uint64) (sentence string, done bool) {
	switch round := roundOf(s, number); {
	case number < s.NextRound:
		return fmt.Sprintf("Round %d has ended. The bulletin shows whether it was voided or published.", number), true
	case round.Stage == health.Voided:
		return fmt.Sprintf("Carried: round %d is voided. Each of its posts goes again only if its sender says so.", number), true
	case round.Stage == health.Confirmed:
		return fmt.Sprintf("Nothing to vote on: five servers have opened round %d, so it can only be published.",
			number), true
	case slices.Contains(round.VoidVotes, s.Server):
		return fmt.Sprintf("Voted to void round %d: %d of the %d votes it needs.",
			number, len(round.VoidVotes), federation.Quorum), true
	}
	return "", false
}

// roundOf returns an unpublished round, or the zero value.
func roundOf(s *health.Status, number uint64) health.RoundStatus {
	if i := slices.IndexFunc(s.Rounds, func(r health.RoundStatus) bool { return r.Number == number }); i >= 0 {
		return s.Rounds[i]
	}
	return health.RoundStatus{}
}

// assessStuck says what to do about each stuck round. Two liars who control the network can
// make a round look stuck, and gain by its voiding. So the advice asks for a cause.
func (r *Report) assessStuck() {
	for _, round := range r.Rounds {
		if round.Stage != health.Stuck || !r.CanVote() {
			continue
		}
		if round.HasTexts {
			r.advise("Round %d is stuck, and no later round can come out. This server has opened its posts, so do not void it yet. "+
				"Tell the other operators, and bring back every missing server. "+
				"If a key or a seed is lost for good, a void may be the only way out: read \"A round is stuck\" in the operators' guide.", round.Number)
			continue
		}
		r.advise("Round %d is stuck: five servers have not opened its posts, and no later round can come out. "+
			"First bring back every missing server. A copy of its server.key is enough.", round.Number)
		if round.LacksSeeds {
			r.advise("This server lacks a seed of round %d, and no peer has supplied it. Tell the other operators.",
				round.Number)
		}
		if slices.Contains(round.VoidVotes, r.Server) {
			r.advise("You have voted to void round %d. It has %d of the %d votes it needs. Rebuild no server meanwhile.",
				round.Number, len(round.VoidVotes), federation.Quorum)
		} else {
			r.advise("If a key or a seed is lost for good, five operators can end round %[1]d with `lanternwall vote void %[1]d`. "+
				"That puts its senders at risk, so first read \"A round is stuck\" in the operators' guide.", round.Number)
		}
	}
}
