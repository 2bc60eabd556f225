package operator

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Resume tells the waiting server that runs from home to go on. newest is the number of the newest
// round, or "none". The server refuses unless its log ends at that round.
func Resume(ctx context.Context, home, newest string) (string, error) {
	var word health.Word
	if n, err := strconv.ParseUint(newest, 10, 63); err == nil {
		word.NextRound = n + 1
	} else if newest != health.NewestRound(0) {
		return "", fmt.Errorf("%q is not a round: give the number of the newest round, or none if no round has ever come out", newest)
	}
	v, err := findVoter(ctx, home)
	if err != nil {
		return "", err
	}
	waiting := v.status.Waiting
	if waiting == nil {
		return "", errors.New("this server is not waiting for your word: see `lanternwall status`")
	}
	word.Signature = ed25519.Sign(v.config.Key.Identity, waiting.Signed(word.NextRound))
	if _, err := v.private.call(ctx, http.MethodPost, "/resume", must.Get(json.Marshal(word))); err != nil {
		return "", err
	}
	if waiting.Cause == health.WaitsForTrails {
		return "This server sets its ledger aside, and takes the others' snapshot.", nil
	}
	if waiting.Cause != health.WaitsForMissing {
		return "This server goes on. Once five servers take part, the others follow by themselves.", nil
	}
	return "This server goes on. Once three servers take part, the others follow by themselves.", nil
}

const lostVotesRisk = "On your word it may contradict a lost vote, and so counts among the two faulty servers for a moment. " +
	"Give the word on no more servers than make five."

// assessWaiting says for whom the server waits, and how its operator can go on without them.
func (r *Report) assessWaiting() {
	var names []string
	for _, p := range r.Peers {
		if slices.Contains(r.Waiting.Missing, p.Server) {
			names = append(names, fmt.Sprintf("server %d (%s)", p.Server, p.Name))
		}
	}
	switch r.Waiting.Cause {
	case health.WaitsForSound:
		r.advise("This server has lost its log, and under three of those that it hears have kept theirs. It signs nothing, because their logs may be old. " + lostVotesRisk)
	case health.WaitsForVotes:
		r.advise("This server has lost its votes. It signs nothing until five others decide a block without it. " + lostVotesRisk)
	case health.WaitsForTrails:
		r.advise("This server was away, and under three of the others remember its last block. It does not take their log, which may be of a second history.")
	default:
		r.advise("This server has started with others missing. It signs nothing, because they may hold rounds that it lacks.")
	}
	if names != nil {
		r.advise("It waits for %s. No time ends that wait, so call their operators first.", strings.Join(names, " and "))
	}
	// A mirror's front page says nothing while no server can confirm it, but its rounds can be read.
	read := fmt.Sprintf("`lanternwall read --server MIRROR_URL --from %d`", max(r.RoundsOut(), 1)-1)
	if newest := health.NewestRound(r.RoundsOut()); r.Waiting.Cause == health.WaitsForTrails {
		r.advise("Ask the other operators whether they have rebuilt their servers, and whether any gave the word on old data. "+
			"The newest round here is %[1]s. Check with %[2]s that a mirror has that round, and those after it. "+
			"If all is right, run `lanternwall resume %[1]s`. See \"A server waits\" in the operators' guide.", newest, read)
		return
	}
	// The number must come from outside. A command that could be copied from here would check nothing.
	r.advise("To go on without waiting, ask a mirror that ran until the servers stopped: %s. "+
		"Then run `lanternwall resume ROUND` with the last round that it prints, or with none if no round has ever come out. "+
		"A wrong word can begin a second bulletin, so first read \"A server waits\" in the operators' guide.", read)
}
