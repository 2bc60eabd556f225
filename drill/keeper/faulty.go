package keeper

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// inProcessKinds are the faults that cannot be inflicted from another process.
var inProcessKinds = append([]string{"skew"}, workload.Hostile...)

// activeFile is where a keeper lists the active faults, for its bent children to read.
func activeFile(r *run.Run, n int, host string) string {
	return filepath.Join(r.Home(n), "faults-"+host)
}

// RunFaulty runs the real server n in this process. It skews the server's clock and rewrites its
// messages for as long as the keeper lists such faults. It also gives the ledger the members that it has beforehand.
func RunFaulty(ctx context.Context, r *run.Run, n int) (err error) {
	for err == nil && ctx.Err() == nil {
		err = runFaultyForEra(ctx, r, n)
	}
	return err
}

// runFaultyForEra returns when the era ends, because a traitor signs its lies for one era.
func runFaultyForEra(ctx context.Context, r *run.Run, n int) error {
	config, err := server.Load(r.Home(n))
	if err != nil {
		return err
	}
	if _, err := config.Federation.Number(config.Key); err != nil {
		return server.Run(ctx, config) // the server has retired
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func(era int) {
		for len(r.Workload.Replacements) > 0 && wait.Sleep(ctx, 100*time.Millisecond) {
			fed, err := federation.Load(filepath.Join(r.Home(n), homedir.FederationFile))
			if err == nil && fed.Era() > era {
				stop()
			}
		}
	}(config.Federation.Era())
	if r.Enrolled {
		config.Found = r.Populate
	}
	active := watchFaults(ctx, activeFile(r, n, r.Addresses.Hosts[n-1]))
	config.Now = func() time.Time {
		if active("skew") {
			return time.Now().Add(workload.ClockSkew)
		}
		return time.Now()
	}
	options, err := treason(r, n, config.Federation, active)
	if err != nil {
		return err
	}
	if len(options.Keys) > 0 {
		config = traitor.Wrap(ctx, config, options)
	}
	return server.Run(ctx, config)
}

// treason returns what server n knows and does as a traitor. It has no keys if the server is never hostile.
func treason(r *run.Run, n int, fed *federation.Federation, active func(kind string) bool) (traitor.Options, error) {
	// A workload has no kind for a server's floods: whoever pries, floods too.
	on := func(kind string) bool { return active(kind) || kind == traitor.Flood && active(traitor.Pry) }
	options := traitor.Options{Keys: map[int]*federation.ServerKey{}, On: on, Seed: r.Workload.Seed, RTT: r.Workload.RTT()}
	for _, colluder := range r.Workload.Colluders(n) {
		theirs, err := server.Load(r.Home(colluder))
		if err != nil {
			return options, err
		}
		if _, err := fed.Number(theirs.Key); err == nil {
			options.Keys[colluder] = theirs.Key
		}
	}
	return options, nil
}

// watchFaults returns a cheap test of whether a kind of fault is listed in a file.
func watchFaults(ctx context.Context, path string) (active func(kind string) bool) {
	var kinds atomic.Pointer[[]string]
	read := func() {
		text, _ := os.ReadFile(path) // no file, no faults
		listed := strings.Fields(string(text))
		kinds.Store(&listed)
	}
	read()
	go func() {
		for wait.Sleep(ctx, 20*time.Millisecond) {
			read()
		}
	}()
	return func(kind string) bool { return slices.Contains(*kinds.Load(), kind) }
}
