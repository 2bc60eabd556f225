package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

func voteCommand() *cobra.Command {
	return groupCommand("vote", "Vote on a newsroom, a member, a server's seat, the rules, a stuck round or an upgrade",
		replaceCommand(), rulesCommand(), removeCommand(), voidCommand(), upgradeCommand(),
		newsroomVoteCommand("quota NEWSROOM NUMBER",
			"Let a newsroom use the invitations numbered 1 to NUMBER, unless they were cancelled", 2, nil),
		newsroomVoteCommand("suspend NEWSROOM", "Admit none of a newsroom's clients, and enrol no more", 1, new(true)),
		newsroomVoteCommand("resume NEWSROOM", "End a newsroom's suspension", 1, new(false)))
}

// newsroomVoteCommand returns a command that votes on a newsroom's suspension, or on its quota if
// suspended is nil.
func newsroomVoteCommand(use, short string, args int, suspended *bool) *cobra.Command {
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
		Args: exactArgs(args),
	}
	home := folderFlag(cmd, "the server's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		change := func(m *ledger.NewsroomVote) { m.Suspended = *suspended }
		if suspended == nil {
			quota, err := strconv.Atoi(args[1])
			if err != nil {
				return fmt.Errorf("%q is not a quota: give a whole number, like 5000", args[1])
			}
			change = func(m *ledger.NewsroomVote) { m.Quota = quota }
		}
		result, err := operator.VoteOnNewsroom(cmd.Context(), *home, args[0], change)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		}
		return err
	}
	return cmd
}

func voidCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "void ROUND --lost-for-good",
		Short: "End a stuck round without its posts, as a last resort",
		Long: `End a stuck round without its posts, as a last resort. Their senders send them again.

Two lying servers may have read those posts already. When the posts come back, the
liars can narrow down who sent them. Liars who control the network can also make a
round look stuck. So vote only when you know, from the operators concerned, that a
server's key or one of the round's seeds is lost for good.

It takes effect once five servers have cast the same vote, and cannot be taken back.`,
		Args: exactArgs(1),
	}
	home := folderFlag(cmd, "the server's")
	// This lets the vote be cast, so that a bulletin that is stuck can go on. There is no gain to
	// measure. It is off because liars can lure operators into voiding a round that would have come
	// out. Give it only when a key or a seed is known to be lost. See journal/void.md.
	lost := cmd.Flags().Bool("lost-for-good", false, "say that you know a key or a seed to be lost for good")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		number, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not a round's number: give one from `lanternwall status`", args[0])
		}
		if !*lost {
			return errors.New("voiding a round puts its senders at risk: read `lanternwall vote void --help`, and then add --lost-for-good")
		}
		result, err := operator.VoteToVoid(cmd.Context(), *home, number)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		}
		return err
	}
	return cmd
}
