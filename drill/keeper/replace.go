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
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A holder is the server that has the keeper's seat.
type holder struct {
	process       *localnet.Process
	home, private string
}

// holder returns the newcomer once the seat's founder has retired. Faults affect only the founder.
func (k *keeper) holder() holder {
	if exists(filepath.Join(k.Home(k.number), homedir.RetiredFile)) {
		private := k.Addresses.Local(k.number, run.NewcomerPorts+localnet.Private)
		return holder{&k.newcomer, k.NewcomerHome(k.number), private}
	}
	return holder{&k.server.Process, k.Home(k.number), k.Addresses.Local(k.number, localnet.Private)}
}

// startNewcomer starts the server that will take this seat, if there is one. The newcomer waits for
// its era by itself.
func (k *keeper) startNewcomer() error {
	if !exists(k.NewcomerHome(k.number)) {
		return nil
	}
	k.newcomer.Path, k.newcomer.Log = k.server.Path, strings.TrimSuffix(k.server.Log, ".log")+"-newcomer.log"
	k.newcomer.Args = []string{"server", "--home", k.NewcomerHome(k.number)}
	return k.newcomer.Start()
}

// operatorsHome returns the newcomer's home once that server has the seat. A founder that is down never retires.
func (k *keeper) operatorsHome() string {
	if c, err := homedir.Load(k.NewcomerHome(k.number)); err == nil && c.Federation.EverHadSeat(c.Key) {
		return c.Home
	}
	return k.holder().home
}

// vote acts as the seat's operator, who votes for a replacement from when it is due until it has
// happened. A founder that is ever hostile never votes.
func (k *keeper) vote(ctx context.Context, timeline *run.Timeline, r workload.Replacement) {
	start, _, err := timeline.AwaitStart(ctx)
	path := filepath.Join(k.NewcomerHome(r.Server), operator.CardFile)
	card, unreadable := homedir.ReadFile(path, federation.ParseServerCard, "prepare the run again")
	if err != nil || unreadable != nil { // the checker then reports the missing replacement
		return
	}
	for pause := time.Until(start.Add(k.Workload.Periods(r.Period - 1))); wait.Sleep(ctx, pause); pause = time.Second {
		home := k.operatorsHome()
		fed, err := federation.Load(filepath.Join(home, homedir.FederationFile))
		if err == nil && fed.Server(r.Server).Identity.Equal(card.Identity) {
			return
		}
		if home != k.Home(k.number) || len(k.Workload.FaultsOf(k.number, workload.Hostile...)) == 0 {
			change := operator.ChangeRequest{Seat: r.Server, Card: path, Fingerprint: card.Fingerprint()}
			operator.VoteForChange(ctx, home, change) // fails if it is too early, or if the server is down
		}
	}
}
