package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Vote to hand the federation over from an older program to this one",
		Long: `Run this with the new program, while the server still runs the old one. Read
"Upgrading" in the changelog first.

It casts a vote to end the present era, which carries once five servers have cast it
within a week. The old program then publishes its last two rounds and exits, and this
one begins the next era. The vote raises the minimum crowd by one, because the old
program ends an era only for a change.`,
		Args: cobra.NoArgs,
	}
	home := folderFlag(cmd, "the server's")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result, err := operator.VoteToUpgrade(cmd.Context(), *home)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		}
		return err
	}
	return cmd
}
