// Lanternwall is an anonymous public bulletin for independent newsrooms. This
// command is all of it: the server, the client, the reader and their tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// The first signal asks for a clean stop; a second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "lanternwall:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "lanternwall",
		Short:         "An anonymous public bulletin for independent newsrooms",
		Long:          "Lanternwall is an anonymous public bulletin for independent newsrooms.\nTo see it work on this machine, run: lanternwall demo",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, c := range commands {
			c.GroupID = title
			root.AddCommand(c)
		}
	}
	group("For sources:", joinCommand(), clientCommand(), postCommand(), lockCommand())
	group("For readers:", readCommand(), verifyCommand(), mirrorCommand())
	group("For operators and newsrooms:", initCommand(), federationCommand(), serverCommand(), statusCommand(), voteCommand(), newsroomCommand())
	group("To try and to test:", demoCommand(), drillCommand(), swarmCommand(), mergeCommand())
	root.AddCommand(versionCommand())
	return root
}

func folderFlag(cmd *cobra.Command, whose string) *string {
	home := cmd.Flags().String("home", ".", whose+" folder, `DIR`")
	cmd.MarkFlagDirname("home")
	return home
}

// parent groups commands. Unlike cobra's default, it fails on a mistyped one.
func parent(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}

// needs checks the number of arguments, and shows the usage if it is wrong.
func needs(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("write it as: %s", cmd.UseLine())
		}
		return nil
	}
}
