package keeper

import (
	"context"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A holder is the server that has the keeper's seat.
type holder struct {
	process       *localnet.Process
	home, private string
}

// holder returns the newcomer once the seat's founder has retired. Faults befall only the founder.
func (k *keeper) holder() holder {
	if exists(filepath.Join(k.Home(k.number), server.RetiredFile)) {
		return holder{&k.newcomer, k.NewcomerHome(k.number), k.Addresses.Local(k.number, run.NewcomerPorts+localnet.Private)}
	}
	return holder{&k.process, k.Home(k.number), k.Addresses.Local(k.number, localnet.Private)}
}

// startNewcomer starts the server that will take this seat, if there is one. It waits by itself.
func (k *keeper) startNewcomer() error {
	if !exists(k.NewcomerHome(k.number)) {
		return nil
	}
	k.newcomer.Path, k.newcomer.Log = k.process.Path, strings.TrimSuffix(k.process.Log, ".log")+"-newcomer.log"
	k.newcomer.Args = []string{"server", "--home", k.NewcomerHome(k.number)}
	return k.newcomer.Start()
}

// vote is the seat's operator, who votes for each replacement from when it is due until
// it has happened. A founder that is ever hostile never votes.
func (k *keeper) vote(ctx context.Context, timeline *run.Timeline, r workload.Replacement) {
	start, _, err := timeline.AwaitStart(ctx)
	path := filepath.Join(k.NewcomerHome(r.Server), operator.CardFile)
	card, unreadable := server.ReadFile(path, federation.ParseServer, "prepare the run again")
	if err != nil || unreadable != nil { // the checker misses the replacement
		return
	}
	for pause := time.Until(start.Add(k.Workload.Periods(r.Period - 1))); wait.Sleep(ctx, pause); pause = time.Second {
		home := k.holder().home
		if fed, err := federation.Load(filepath.Join(home, server.FederationFile)); err == nil && fed.Server(r.Server).Identity.Equal(card.Identity) {
			return
		}
		if home != k.Home(k.number) || len(k.Workload.Befalls(k.number, workload.Hostile...)) == 0 {
			operator.VoteForChange(ctx, home, operator.ChangeRequest{Seat: r.Server, Card: path, Fingerprint: card.Fingerprint()}) // it may be too early, or down
		}
	}
}
