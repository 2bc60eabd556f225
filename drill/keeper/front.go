package keeper

import (
	"context"
	"fmt"

	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/internal/front/remote"
	"github.com/lanternwall/lanternwall/internal/server"
)

// RunFaultyFront is [RunFaulty] for one of the fronts of server n.
func RunFaultyFront(ctx context.Context, r *run.Run, n, number int) error {
	home, err := server.Load(r.Home(n))
	if err != nil {
		return err
	}
	fronts := r.Fronts(n)
	if number > len(fronts) {
		return fmt.Errorf("server %d has only %d fronts", n, len(fronts))
	}
	front := fronts[number-1]
	config, err := remote.Load(front.File)
	if err != nil {
		return err
	}
	options, err := treason(r, n, home.Federation, watchFaults(ctx, activeFile(r, n, front.Host)))
	if err != nil {
		return err
	}
	if options.Keys[n] != nil { // or else the server has retired
		config.WrapClient = traitor.WrapFront(ctx, home, options)
	}
	return remote.Run(ctx, config)
}
