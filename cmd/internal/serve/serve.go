// Package serve is the command that runs a server. The operators' program and the
// drill both have it, so the drill's honest servers are the ones that are shipped.
package serve

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/internal/server"
)

// Command returns the command "server".
func Command() *cobra.Command {
	var home string
	var asJSON, verbose bool
	cmd := &cobra.Command{
		Use:   "server --home DIR",
		Short: "Run one of a federation's seven servers",
		Long: `Run one of a federation's seven servers, until interrupted.

DIR holds server.key and server.toml, made by "lanternwall init", and the
federation.toml that all seven operators agreed on. The server keeps its data in
DIR/data, and rebuilds that from its peers if it is lost.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := server.Load(home)
			if err != nil {
				return err
			}
			level := slog.LevelInfo
			if verbose {
				level = slog.LevelDebug
			}
			config.Logger = cli.DetachOutput(cmd, asJSON, level)
			signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // a server outlives its terminal
			config.Restart = func() error { cli.FlushOutput(cmd); return restart() }
			return runUntilStopped(cmd.Context(), config.Logger, func() error { return server.Run(cmd.Context(), config) })
		},
	}
	cmd.Flags().StringVar(&home, "home", ".", "the server's folder")
	// Both of these change only the log, and have no measured gain and no entry in the journal. They
	// are off so that a person can read the log. Use --json for a program that collects logs, and
	// --verbose while looking for a fault.
	cmd.Flags().BoolVar(&asJSON, "json", false, "log one JSON object a line")
	cmd.Flags().BoolVar(&verbose, "verbose", false, "also log what only helps with debugging")
	return cmd
}

// restart runs this command again in place of this process, which keeps its ID and loses its
// memory. On Windows it fails.
func restart() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
