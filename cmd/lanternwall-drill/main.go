// Lanternwall-drill tests a federation under load, faults and attacks. It holds the
// attackers and the lying servers, which the operators' program does not link.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/cmd/internal/serve"
	"github.com/lanternwall/lanternwall/drill"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/keeper"
	"github.com/lanternwall/lanternwall/drill/report"
	"github.com/lanternwall/lanternwall/drill/run"
)

func main() {
	// Profiles show where a drill's time goes. They are off because they take CPU and disk, by an
	// amount that was not measured. Turn them on to find out why a drill is slow. The journal has no
	// entry on this.
	if dir := os.Getenv("LANTERNWALL_PROFILE"); dir != "" && len(os.Args) > 1 {
		go profile(dir, os.Args[1])
	}
	cli.Main(drillCommand())
}

func drillCommand() *cobra.Command {
	var (
		out   string
		setup run.Setup
	)
	c := &cobra.Command{
		Use:   "lanternwall-drill WORKLOAD.json --out DIR",
		Short: "Play a workload against seven real servers, and check every promise",
		Long: "This plays a workload against seven real servers on this machine, checks what\n" +
			"the clients and readers saw against every promise, and exits non-zero if one\n" +
			"was broken. Its subcommands do the same on many machines.",
		Args: cobra.ExactArgs(1),
		RunE: func(c *cobra.Command, args []string) error {
			w, err := loadWorkload(c, args[0])
			if err != nil {
				return err
			}
			program, err := os.Executable()
			if err != nil {
				return err
			}
			result, err := drill.Local(c.Context(), w, program, setup, out, c.OutOrStdout())
			if err != nil {
				return err
			}
			return printVerdict(c, result, out)
		},
	}
	tablesFlag(c)
	setupFlags(c, &setup)
	requiredFolder(c, &out, "out", "the folder for the history and the report")
	honest := serve.Command() // for keepers to run
	honest.Hidden = true
	front := &cobra.Command{Use: "front", Hidden: true}
	front.AddCommand(serve.RunFrontCommand())
	c.AddCommand(prepareCommand(), machineCommand(), keepCommand(), watchCommand(), swarmCommand(), mergeCommand(),
		honest, front, faultyServerCommand())
	return c
}

// printVerdict prints a drill's report, and fails if a promise was broken.
func printVerdict(c *cobra.Command, result *report.Report, out string) error {
	result.Print(c.OutOrStdout())
	page := filepath.Join(out, drill.PageFile)
	if len(result.Violations) > 0 {
		return fmt.Errorf("the drill failed: see %s, and the history beside it", page)
	}
	fmt.Fprintln(c.OutOrStdout(), "The report is", page)
	return nil
}

func requiredFolder(c *cobra.Command, value *string, name, usage string) {
	c.Flags().StringVar(value, name, "", usage)
	c.MarkFlagRequired(name)
	c.MarkFlagDirname(name)
}

// setupFlags adds the flags that a drill has on one machine as on many.
func setupFlags(c *cobra.Command, setup *run.Setup) {
	// Off by default: see [run.Setup.Enrolled].
	c.Flags().BoolVar(&setup.Enrolled, "enrolled", false, "have the clients in the ledger beforehand, to warm up sooner")
	c.Flags().StringSliceVar(&setup.Builds, "builds", nil,
		"the paths `OLD,NEW` of the lanternwall programs that servers run before and after an upgrade")
}

// partFlags adds the two flags that every part of a drill has.
func partFlags(c *cobra.Command, dir, out *string) {
	requiredFolder(c, dir, "run", "a copy of the folder that prepare wrote")
	requiredFolder(c, out, "out", "the folder for what this part records")
}

func prepareCommand() *cobra.Command {
	var (
		dir   string
		hosts []string
		setup run.Setup
	)
	c := &cobra.Command{
		Use:   "prepare WORKLOAD.json --run DIR --hosts A,B,C,D,E,F,G",
		Short: "Write the keys and files of a drill on many machines",
		Args:  cobra.ExactArgs(1),
		RunE: func(c *cobra.Command, args []string) error {
			w, err := loadWorkload(c, args[0])
			if err != nil {
				return err
			}
			if len(hosts) != len(setup.Addresses.Hosts) {
				return errors.New("give --hosts seven names or addresses, one for each server; they may repeat")
			}
			copy(setup.Addresses.Hosts[:], hosts)
			return run.Prepare(dir, w, setup)
		},
	}
	tablesFlag(c)
	setupFlags(c, &setup)
	requiredFolder(c, &dir, "run", "the folder to write, and then copy to every machine")
	c.Flags().StringSliceVar(&hosts, "hosts", nil, "the machines of servers 1 to 7")
	c.Flags().StringSliceVar(&setup.FrontHosts, "front-hosts", nil,
		"machines for fronts, dealt to servers 1 to 7 in turn (default: each server's own)")
	c.Flags().StringSliceVar(&setup.ClientHosts, "client-hosts", nil, "the machines of the clients; the first also has the readers")
	c.Flags().IntVar(&setup.Addresses.BasePort, "port", 7400, "the first of 256 ports to use")
	// Off by default: see [run.Setup.RealRTT] and journal/full-links.md.
	c.Flags().BoolVar(&setup.RealRTT, "real-rtt", false, "add no delay: the network has the workload's rtt_ms")
	c.Flags().IntVar(&setup.Ready, "ready", 0,
		"start after a round with this many participants (default: every client)")
	return c
}

func machineCommand() *cobra.Command {
	var dir, out, host string
	c := &cobra.Command{
		Use:   "machine --run DIR --host NAME --out DIR",
		Short: "Run every part that a prepared drill has on one machine",
		Args:  cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			return drill.Machine(c.Context(), dir, host, program, out, c.OutOrStdout())
		},
	}
	partFlags(c, &dir, &out)
	c.Flags().StringVar(&host, "host", "", "this machine, as it was named to prepare")
	c.MarkFlagRequired("host")
	return c
}

func keepCommand() *cobra.Command {
	var (
		dir, out, host string
		n              int
	)
	c := &cobra.Command{
		Use:   "keep --run DIR --server N --out DIR",
		Short: "Run one server of a prepared drill and its fronts, play their faults and measure them",
		Args:  cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			return drill.RunPart(dir, out, "server"+strconv.Itoa(n), func(r *run.Run, recorder *history.Recorder) error {
				return keeper.Run(c.Context(), r, n, host, program, out, recorder)
			})
		},
	}
	partFlags(c, &dir, &out)
	c.Flags().IntVar(&n, "server", 0, "the server's number, 1 to 7")
	c.Flags().StringVar(&host, "host", "", "run what the server has on this machine (default: its own)")
	c.MarkFlagRequired("server")
	return c
}

func watchCommand() *cobra.Command {
	var dir, out string
	c := &cobra.Command{
		Use:   "watch --run DIR --out DIR",
		Short: "Run the seven readers of a prepared drill, and show its progress",
		Args:  cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			return drill.RunPart(dir, out, drill.Readers, func(r *run.Run, recorder *history.Recorder) error {
				return drill.Watch(c.Context(), r, recorder, c.OutOrStdout())
			})
		},
	}
	partFlags(c, &dir, &out)
	return c
}

// faultyServerCommand is what a keeper runs in place of a server or front that is to turn hostile, and of a
// server whose clock is to be skewed or that has members beforehand.
func faultyServerCommand() *cobra.Command {
	var (
		dir      string
		n, front int
	)
	c := &cobra.Command{
		Use:    "bent --run DIR --server N --front I",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			r, err := run.Open(dir)
			if err != nil {
				return err
			}
			if front > 0 {
				return keeper.RunFaultyFront(c.Context(), r, n, front)
			}
			return keeper.RunFaulty(c.Context(), r, n)
		},
	}
	requiredFolder(c, &dir, "run", "the prepared folder")
	c.Flags().IntVar(&n, "server", 0, "the server's number")
	c.Flags().IntVar(&front, "front", 0, "the front's number, or 0 for the server itself")
	return c
}
