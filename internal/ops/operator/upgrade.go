package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

// VoteToUpgrade has the older program that runs from home vote to end its era, and stop there.
// It waits until the log has the vote, and returns a sentence on where the upgrade stands.
func VoteToUpgrade(ctx context.Context, home string) (string, error) {
	v, err := findServer(ctx, home) // an older program cannot confirm its status
	if err == nil {
		err = v.checkReady()
	}
	if err != nil {
		return "", err
	}
	fed, data := v.config.Federation, v.config.Path(homedir.DataDir)
	if needed, err := upgrade.Needed(data); err != nil {
		return "", err
	} else if !needed {
		return "Nothing to do: this server's data need no upgrade.", nil
	}
	change := upgrade.Change(fed)
	wanted := health.StatusOf(change)
	if v.status.LedgerTime.IsZero() {
		return "", errors.New("the server's program is older than commit cd2b45a: upgrade to that first, as the changelog says")
	}
	if slices.ContainsFunc(v.status.Changes, func(c health.ChangeStatus) bool { return c.FirstRound != 0 && c.ID != wanted.ID }) {
		return "", errors.New("another change has carried: run this again once `lanternwall status` shows the next era")
	}
	if err := cmp.Or(v.checkEra(), fed.Allows(change)); err != nil {
		return "", err
	}
	if err := checkReplaceable(v.config.Path(homedir.FederationFile)); err != nil {
		return "", err
	}
	if err := upgrade.Fence(data); err != nil {
		return "", fmt.Errorf("cannot write to the data folder (%w): run this as the server's user, and check the disk", err)
	}
	signed := upgrade.Vote(fed, v.status.Server, v.config.Key, v.expiry())
	sentence, err := v.send(ctx, signed, true, func(s *health.Status) (string, bool) { return changeProgress(s, wanted) })
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s\nOnce %d have voted, the old program publishes two more rounds, and exits with an error that says \"is a directory\". "+
		"Start this program then, unless a service manager does.\n"+
		"If you move, restore or rebuild this server before then, run this again at once, or the old program will not exit.", sentence, federation.Quorum), nil
}

// checkReplaceable replaces the federation's file by itself, as the old program will have to. That program
// erases its log before it meets the fence, so this file will be its only copy of the succession.
func checkReplaceable(path string) error {
	file, _, err := durable.Read(path)
	if err == nil {
		err = durable.WritePublicFile(path, file)
	}
	if err != nil {
		return fmt.Errorf("no vote was cast, since the upgrade would lose the members unless the server can replace %s (%w): "+
			"make it an ordinary file in a folder that the server may write, and not a mount of its own", path, err)
	}
	return nil
}
