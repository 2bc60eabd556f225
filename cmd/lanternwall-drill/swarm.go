package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/drill"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/quota"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/swarm"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

func swarmCommand() *cobra.Command {
	var (
		dir, out  string
		slice, of int
		metered   bool
	)
	c := &cobra.Command{
		Use:   "swarm --run DIR --slice I --of N --out DIR",
		Short: "Host one slice of the clients of a drill on many machines",
		Args:  cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			name := "swarm" + strconv.Itoa(slice)
			return drill.RunPart(dir, out, name, func(r *run.Run, recorder *history.Recorder) error {
				if !metered && r.Workload.Limits(workload.CPU.OfClients) {
					return meterSwarm(c.Context(), r, filepath.Join(out, name+"-metered.log"))
				}
				shareMachine(of / max(len(r.ClientHosts), 1))
				return swarm.Run(c.Context(), r, slice, of, recorder)
			})
		},
	}
	partFlags(c, &dir, &out)
	c.Flags().IntVar(&slice, "slice", 0, "which slice, from 0")
	c.Flags().IntVar(&of, "of", 1, "how many slices there are")
	c.Flags().BoolVar(&metered, "metered", false, "the parent process enforces the workload's cpu")
	c.Flags().MarkHidden("metered")
	return c
}

// shareMachine fits the runtime to a machine that has so many swarms. With many, idle threads cost CPU, and the
// collector's usual headroom would be half of a crowd's memory. Settings in the environment come first.
func shareMachine(swarms int) {
	if swarms <= 2 {
		return
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(2*runtime.GOMAXPROCS(0)/swarms, 2))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}

// meterSwarm runs this command again as a child, and holds that to the workload's limits.
// A process that has stopped itself could not resume.
func meterSwarm(ctx context.Context, r *run.Run, log string) error {
	program, err := os.Executable()
	child := &localnet.Process{Path: program, Args: slices.Concat(os.Args[1:], []string{"--metered"}), Log: log}
	if err := cmp.Or(err, child.Start()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		quota.Enforce(ctx, r, r.Timeline(ctx), []*localnet.Process{child}, workload.CPU.OfClients, func(over bool) { quota.Stop(child, over) })
		<-ctx.Done()
		child.Stop()
	}()
	if err := child.Wait(); err != nil {
		return fmt.Errorf("the swarm failed (%w): see %s", err, log)
	}
	return nil
}
