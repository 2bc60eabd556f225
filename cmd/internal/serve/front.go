package serve

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/internal/front/remote"
)

// RunFrontCommand returns the command "run", for under "front".
func RunFrontCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Run a front, on any machine",
		Long: `Run a front, from the file that "lanternwall front add" wrote. It takes clients
while it is linked to its server, and writes nothing to disk.

When interrupted, it drains: its clients move elsewhere between two uploads.
That takes up to two periods. A second signal stops it at once.`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return errors.New("give the one file that `lanternwall front add` wrote")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := remote.Load(args[0])
			if err != nil {
				return err
			}
			config.Logger = cli.DetachOutput(cmd, asJSON, slog.LevelInfo)
			signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // a front outlives its terminal
			return remote.Run(cmd.Context(), config)
		},
	}
	// This is off for the same reason as the server's.
	cmd.Flags().BoolVar(&asJSON, "json", false, "log one JSON object a line")
	return cmd
}
