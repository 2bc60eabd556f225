// Lanternwall is an anonymous public bulletin for independent newsrooms. This
// command is all of it: the server, the client, the reader and their tools.
package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/cmd/internal/serve"
)

func main() { cli.Main(program()) }

func program() *cobra.Command {
	root := cli.Root("To see it work on this machine, run: lanternwall demo", mirrorCommand(), deskCommand())
	cli.Group(root, "For operators and newsrooms:", initCommand(), ceremonyCommand(), federationCommand(),
		serve.Command(), frontCommand(), statusCommand(), resumeCommand(), voteCommand(), withholdCommand(), newsroomCommand(), doorCommand())
	cli.Group(root, "To try it:", demoCommand())
	return root
}

func folderFlag(cmd *cobra.Command, whose string) *string {
	home := cmd.Flags().String("home", ".", whose+" folder, `DIR`")
	cmd.MarkFlagDirname("home")
	return home
}

// groupCommand groups commands. Unlike cobra's default, it fails on a mistyped subcommand.
func groupCommand(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}

// exactArgs checks the number of arguments, and shows the usage if that number is wrong.
func exactArgs(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("write it as: %s", cmd.UseLine())
		}
		return nil
	}
}
