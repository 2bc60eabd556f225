package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

// withNewsroomClient gives a newsroom's command its flags, and makes run its action. run is
// given the command's arguments.
func withNewsroomClient(cmd *cobra.Command, run func(*operator.NewsroomClient, []string) error) *cobra.Command {
	home := folderFlag(cmd, "the newsroom's")
	file := cmd.Flags().String("federation", "federation.toml", "the federation's `FILE`")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		fed, err := federation.Load(*file)
		if err != nil {
			return err
		}
		newsroom, err := operator.OpenNewsroomClient(*home, fed)
		if err != nil {
			return err
		}
		return run(newsroom, args)
	}
	return cmd
}

func listCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list --home DIR --federation FILE",
		Short: "Show which invitations are unused, used, cancelled or removed",
		Long:  "List asks all seven servers, and shows what three agree on. It does not show who is taking part.",
		Args:  cobra.NoArgs,
	}
	return withNewsroomClient(cmd, func(newsroom *operator.NewsroomClient, _ []string) error {
		return newsroom.List(cmd.Context(), cmd.OutOrStdout())
	})
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel INVITATION --home DIR --federation FILE",
		Short: "Cancel an unused invitation for good",
		Long: `INVITATION is its number, a range like 20-29, or the invitation itself.
It needs no vote. A member who has already joined is not affected.`,
		Args: exactArgs(1),
	}
	return withNewsroomClient(cmd, func(newsroom *operator.NewsroomClient, args []string) error {
		serials, err := newsroom.ParseSerials(args[0])
		if err != nil {
			return err
		}
		return newsroom.Cancel(cmd.Context(), cmd.OutOrStdout(), serials)
	})
}

func removeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NEWSROOM NUMBER",
		Short: "Remove the member who joined with a newsroom's invitation of that NUMBER",
		Long: `Remove the member who joined with a newsroom's invitation of that NUMBER.

It takes effect once five servers have cast the same vote within a week. It is
public, and cannot be undone. A round that has admitted the member keeps its post.`,
		Args: exactArgs(2),
	}
	home := folderFlag(cmd, "the server's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		serial, err := strconv.ParseUint(args[1], 10, 32)
		if err != nil {
			return fmt.Errorf("%q is not an invitation's number: give a whole number, as in `lanternwall newsroom list`",
				args[1])
		}
		result, err := operator.VoteToRemove(cmd.Context(), *home, args[0], uint32(serial))
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		}
		return err
	}
	return cmd
}
