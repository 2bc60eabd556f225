package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

func voteCommand() *cobra.Command {
	return parent("vote", "Vote on a newsroom, a member, a server's seat or the rules", replaceCommand(), rulesCommand(), removeCommand(),
		motionCommand("quota NEWSROOM NUMBER", "Let a newsroom use the invitations numbered 1 to NUMBER, unless they were cancelled", 2, nil),
		motionCommand("suspend NEWSROOM", "Admit none of a newsroom's clients, and enrol no more", 1, new(true)),
		motionCommand("resume NEWSROOM", "End a newsroom's suspension", 1, new(false)))
}

// motionCommand sets the suspension if one is given, and otherwise the quota.
func motionCommand(use, short string, args int, suspended *bool) *cobra.Command {
	long := short + "."
	if suspended == nil {
		long += "\n\nLowering a quota cancels the unused invitations above it for good."
	}
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Long: long + `

It takes effect once five servers have cast the same vote within a week. NEWSROOM
is a name or key from "lanternwall status", or the path of a newsroom's card.
The server must be running: the vote is signed with its key, and sent through it.`,
		Args: needs(args),
	}
	home := folderFlag(cmd, "the server's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		change := func(m *ledger.Motion) { m.Suspended = *suspended }
		if suspended == nil {
			quota, err := strconv.Atoi(args[1])
			if err != nil {
				return fmt.Errorf("%q is not a quota: give a whole number, like 5000", args[1])
			}
			change = func(m *ledger.Motion) { m.Quota = quota }
		}
		result, err := operator.Vote(cmd.Context(), *home, args[0], change)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		}
		return err
	}
	return cmd
}
