package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

const (
	voteLifetime = 7 * 24 * time.Hour
	voteTimeout  = 30 * time.Second // for the log to commit a vote
)

// A voter is the running server through which an operator casts every kind of vote.
type voter struct {
	config  homedir.Contents
	private PrivatePort
	status  *health.Status // from before the vote
}

// findServer finds the server that runs from home, whatever its state and version.
func findServer(ctx context.Context, home string) (v voter, err error) {
	if v.config, err = homedir.Load(home); err != nil {
		return v, err
	}
	if v.config.Federation, err = v.config.NewestFederation(); err != nil {
		return v, err
	}
	if v.private, err = PrivatePortOf(home); err != nil {
		return v, err
	}
	v.status, err = StatusOf(ctx, home)
	return v, err
}

// findVoter is findServer, but if the server can vote, the ledger in its status is as new as this call.
// A server that was paused for a moment does not know that it is behind.
func findVoter(ctx context.Context, home string) (voter, error) {
	v, err := findServer(ctx, home)
	if err == nil {
		err = upgrade.CheckDone(v.config.Path(homedir.DataDir))
	}
	if err == nil && v.status.CanVote() {
		v.status, err = v.private.statusAt(ctx, "/status/confirmed")
	}
	return v, err
}

// findReadyVoter finds the server that runs from home, and requires that it can vote.
func findReadyVoter(ctx context.Context, home string) (voter, error) {
	v, err := findVoter(ctx, home)
	if err != nil {
		return v, err
	}
	return v, v.checkReady()
}

func (v voter) checkReady() error {
	if v.status.CanVote() {
		return nil
	}
	return fmt.Errorf("this server cannot vote while it is %s: see `lanternwall status`, and vote when it is serving",
		v.status.State)
}

// expiry returns when a vote that is cast now should expire.
func (v voter) expiry() time.Time {
	return time.UnixMilli(v.status.Time.Add(voteLifetime).UnixMilli() + v.status.VoteLead)
}

// A progressFunc reads a server's status. Once that server's vote is in the log, or is no longer
// needed, it returns true and a sentence on where the motion stands.
type progressFunc func(*health.Status) (sentence string, done bool)

// cast submits a vote, unless progress is done already. It waits until progress is done, and
// returns its sentence.
func (v voter) cast(ctx context.Context, vote ledger.Statement, progress progressFunc) (string, error) {
	_, isChange := vote.(ledger.ChangeVote)
	return v.send(ctx, ledger.Sign(v.config.Federation, v.config.Key, vote), isChange, progress)
}

// send is cast for a vote that is signed. If that is for a change, the status of the next era no longer shows it.
func (v voter) send(ctx context.Context, signed []byte, isChange bool, progress progressFunc) (string, error) {
	if _, done := progress(v.status); !done {
		if _, err := v.private.call(ctx, http.MethodPost, "/motion", signed); err != nil {
			return "", err
		}
	}
	var err error
	for deadline := time.Now().Add(voteTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var status *health.Status
		status, err = v.private.Status(ctx)
		if ctx.Err() != nil || isChange && (err != nil || status.Era != v.status.Era) {
			break
		} else if err != nil {
			continue // a busy server may leave one question unanswered
		}
		if sentence, done := progress(status); done {
			return sentence, nil
		}
	}
	if err != nil && !isChange { // a change restarts the private port
		return "", fmt.Errorf("the vote was sent, and voting again does no harm, but %w", err)
	}
	problem := "the vote was sent but is not in the log yet"
	if isChange {
		problem = "the vote was sent, but was not seen in the log"
	}
	return "", errors.New(problem + ": see `lanternwall status`; voting again does no harm")
}
