package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ops/ceremony"
)

func ceremonyCommand() *cobra.Command {
	return groupCommand("ceremony", "Found a federation over the network, with six other operators",
		openCommand(), joinCeremonyCommand(),
		addressCommand("status ADDRESS", "Show who has joined a ceremony, and who has confirmed",
			func(cmd *cobra.Command, address ceremony.Address) error {
				return ceremony.Status(cmd.Context(), cmd.OutOrStdout(), address)
			}),
		addressCommand("abort ADDRESS", "End a ceremony for everyone",
			func(cmd *cobra.Command, address ceremony.Address) error {
				if err := ceremony.Abort(cmd.Context(), address); err != nil {
					return err
				}
				_, err := fmt.Fprintln(cmd.OutOrStdout(), "The ceremony is over, and no operator's folder has changed.")
				return err
			}))
}

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open --home DIR --name NAME --min-crowd N",
		Short: "Propose the rules, and wait for six operators to join",
		Long: `Open prints an address for the other six operators, and waits for them on this
server's port for clients. All seven are then shown the rules, the members and one
fingerprint, to compare aloud. No folder changes until all have confirmed it.
Ctrl-C ends the ceremony for everyone.`,
		Example: `  lanternwall ceremony open --name "The Wall" --min-crowd 1000`,
		Args:    cobra.NoArgs,
	}
	home, rules := folderFlag(cmd, "the server's"), rulesFlags(cmd)
	jammingFlag(cmd)
	timeout := cmd.Flags().Duration("timeout", time.Hour, "how long all seven have to join and confirm")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *timeout <= 0 {
			return errors.New("the ceremony needs some time: write it like --timeout 2h")
		}
		rules, err := rules()
		if err != nil {
			return err
		}
		return ceremony.Open(cmd.Context(), terminalOperator(cmd, *home), rules, *timeout)
	}
	return cmd
}

func joinCeremonyCommand() *cobra.Command {
	var home *string
	cmd := addressCommand("join ADDRESS --home DIR", "Take a seat in the ceremony that another operator has opened",
		func(cmd *cobra.Command, address ceremony.Address) error {
			return ceremony.Join(cmd.Context(), terminalOperator(cmd, *home), address)
		})
	home = folderFlag(cmd, "the server's")
	jammingFlag(cmd)
	return cmd
}

func terminalOperator(cmd *cobra.Command, home string) ceremony.Terminal {
	return ceremony.Terminal{Home: home, In: cmd.InOrStdin(), Out: cmd.OutOrStdout()}
}

// addressCommand returns a command whose one argument is a ceremony's address.
func addressCommand(use, short string, run func(*cobra.Command, ceremony.Address) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: exactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		address, err := ceremony.ParseAddress(args[0])
		if err != nil {
			return err
		}
		return run(cmd, address)
	}
	return cmd
}
