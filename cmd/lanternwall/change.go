package main

import (
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/shell"
)

func applyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE --home DIR --fingerprint DIGITS",
		Short: "Prepare a new server to take a seat in a running federation",
		Long: `Apply installs FILE in a folder that "lanternwall init" has made. The server then
waits for a seat, and takes it by itself once five operators have voted for its card.

Have an operator read you the fingerprint of the present era, from "lanternwall status".`,
		Args: exactArgs(1),
	}
	home := folderFlag(cmd, "the new server's")
	fingerprint := cmd.Flags().String("fingerprint", "", "the 64 `DIGITS` of the present era")
	cmd.MarkFlagRequired("fingerprint")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		fed, err := federation.Load(args[0])
		if err != nil {
			return err
		}
		card, err := operator.Apply(cmd.OutOrStdout(), *home, fed, *fingerprint)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "\nStart this server with: lanternwall server --home %s\nThen send %s to the operators, and read them its fingerprint:\n%s\n",
			shell.Quote(*home), filepath.Join(*home, operator.CardFile), card.Fingerprint())
		return err
	}
	return cmd
}

const changeHelp = `

It carries once five servers have cast the same vote within a week. The two rounds
that are under way then finish, and the bulletin goes on after a pause of a period
or two. The server must be running: the vote is signed with its key, and sent through it.`

func replaceCommand() *cobra.Command {
	var a operator.ChangeRequest
	cmd := changeCommand("replace SEAT CARD --fingerprint DIGITS",
		"Give one of the seven seats to another server, or to new keys", &a)
	cmd.Example = `  lanternwall vote replace 4 newcomer.toml --fingerprint "1f0c 77a2 ..."`
	cmd.Args = exactArgs(2)
	cmd.Flags().StringVar(&a.Fingerprint, "fingerprint", "",
		"the card's 64 `DIGITS`, as the newcomer has read them to you")
	cmd.MarkFlagRequired("fingerprint")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		a.Card = args[1]
		if a.Seat, _ = strconv.Atoi(args[0]); a.Seat < 1 || a.Seat > federation.Size {
			return fmt.Errorf("%q is not a seat: give the departing server's number, from 1 to %d",
				args[0], federation.Size)
		}
		return nil
	}
	return cmd
}

func rulesCommand() *cobra.Command {
	cmd := changeCommand("rules [--period TIME] [--min-crowd N]", "Change the period or the minimum crowd",
		new(operator.ChangeRequest))
	cmd.MarkFlagsOneRequired("period", "min-crowd")
	return cmd
}

func changeCommand(use, short string, a *operator.ChangeRequest) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + "." + changeHelp, Args: cobra.NoArgs}
	home := folderFlag(cmd, "the server's")
	cmd.Flags().DurationVar(&a.Period, "period", 0, operator.PeriodHelp+" (default: as before)")
	cmd.Flags().IntVar(&a.MinCrowd, "min-crowd", 0,
		"the new least crowd for which a round is opened (default: as before)")
	cli.NotZero(cmd, "period", "min-crowd")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result, err := operator.VoteForChange(cmd.Context(), *home, *a)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
		}
		return err
	}
	return cmd
}
