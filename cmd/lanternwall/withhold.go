package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

func withholdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withhold --home DIR --reason TEXT ROUND POST",
		Short: "Erase one post from this server, mirror or desk, and say so in its place",
		Long: `Withhold erases a post's text from this disk, and so from these pages, feed, search
and API. Readers see a notice with your reason, and can still get the text from any
server that has it. The server, mirror or desk may be running or stopped.

ROUND and POST are the numbers in the post's address, /round/ROUND/post/POST.`,
		Example: `  lanternwall withhold --home /var/lib/lanternwall --reason "Order 27/114 of the Hamburg Regional Court" 4200 3
  lanternwall withhold --home /var/lib/lanternwall --undo 4200 3`,
		Args: exactArgs(2),
	}
	home := folderFlag(cmd, "the server's, the mirror's or the desk's")
	reason := cmd.Flags().String("reason", "", "the `TEXT` that everyone will see in the post's place")
	undo := cmd.Flags().Bool("undo", false, "stop withholding the post, and fetch it again")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		round, badRound := strconv.ParseUint(args[0], 10, 62)
		post, badPost := strconv.Atoi(args[1])
		var done string
		switch place := (archive.Place{Round: round, Post: post}); {
		case badRound != nil || badPost != nil:
			return errors.New("ROUND and POST must be numbers: for the post at /round/4200/post/3, write 4200 3")
		case *undo == (*reason != ""):
			return errors.New("give either --reason, with the words that readers will see in the post's place, or --undo")
		case *undo:
			done, err = operator.Restore(*home, place)
		default:
			if done, err = operator.Withhold(cmd.Context(), *home, place, *reason); err == nil {
				err = desk.Erase(*home, place)
			}
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), done)
		}
		return err
	}
	return cmd
}
