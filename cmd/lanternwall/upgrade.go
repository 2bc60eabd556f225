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
program ends an era only for a change.

If the old program has exited and no server could save the new era, stop the server and
give --stranded. Take the fingerprint only from your own server's log, and never from
another operator. That prints a signature. One operator then adds four others' signatures
as arguments.`,
	}
	home := folderFlag(cmd, "the server's")
	stranded := cmd.Flags().String("stranded", "", "sign again the era whose `fingerprint` the old program logged as it exited")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("stranded") {
			return nil
		}
		return cobra.NoArgs(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, signatures []string) (err error) {
		var result string
		if cmd.Flags().Changed("stranded") {
			result, err = operator.SignUpgradeAgain(*home, *stranded, signatures)
		} else {
			result, err = operator.VoteToUpgrade(cmd.Context(), *home)
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		}
		return err
	}
	return cmd
}
