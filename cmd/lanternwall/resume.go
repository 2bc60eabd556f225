package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume ROUND --home DIR",
		Short: "Let a waiting server go on without the missing ones",
		Long: `A server that starts with others missing may have to wait, since they may hold
rounds that it lacks. "lanternwall status" says so. Resume ends that wait.

ROUND is the newest round that has come out, or "none". Take it from a mirror,
and not from this server. The server refuses unless its log ends at that round.
If a later round exists, your word can begin a second bulletin: first read
"A server waits" in the operators' guide.`,
		Args: exactArgs(1),
	}
	home := folderFlag(cmd, "the server's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		sentence, err := operator.Resume(cmd.Context(), *home, args[0])
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), sentence)
		}
		return err
	}
	return cmd
}
