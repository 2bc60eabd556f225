package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ui/page"
)

func postCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "post [TEXT]",
		Short: "Hand a text to your running client, and wait until it is published",
		Long: "Hand a text of up to 160 bytes to your running client, and wait until it is published.\n" +
			"Without an argument the text is read from the input, which keeps it out of your shell's\n" +
			"history, and from other users of this machine.",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) > 1 {
				return errors.New("that is more than one text: put quotes around the whole post")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			text, err := argumentOrInput(cmd, args, "Your post: ")
			if err != nil {
				return err
			}
			return page.Post(cmd.Context(), flags.home, text, func(step string) { fmt.Fprintln(cmd.OutOrStdout(), step) })
		},
	}
	flags.addHome(cmd)
	return cmd
}
