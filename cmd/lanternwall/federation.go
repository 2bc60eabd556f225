package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/shell"
)

func federationCommand() *cobra.Command {
	return groupCommand("federation", "Assemble, check and accept a federation's file, or move a server",
		assembleCommand(), showCommand(), acceptCommand(), applyCommand(), moveCommand())
}

func assembleCommand() *cobra.Command {
	var rules func() (federation.Federation, error)
	var out string
	cmd := &cobra.Command{
		Use:   "assemble --name NAME --min-crowd N CARD...",
		Short: "Put seven servers' cards together into federation.toml",
		Long: `Assemble needs no secret, so anyone can run it. The same cards and rules give the
same fingerprint, in any order. Later, five operators can vote to replace a server,
or to change the period or the minimum crowd.`,
		Example: `  lanternwall federation assemble --name "The Wall" --min-crowd 1000 cards/*.toml`,
		RunE: func(cmd *cobra.Command, cards []string) error {
			rules, err := rules()
			if err != nil {
				return err
			}
			fed, err := operator.Assemble(rules, cards)
			if err != nil {
				return err
			}
			if err := operator.Save(out, fed); err != nil {
				return err
			}
			cmd.PrintErrf("Wrote %s. Send it to all seven operators, and compare the fingerprint by voice.\n\n", out)
			return operator.Describe(cmd.OutOrStdout(), fed, nil)
		},
	}
	rules = rulesFlags(cmd)
	jammingFlag(cmd)
	cmd.Flags().StringVar(&out, "out", "federation.toml", "the `FILE` to write")
	return cmd
}

// jammingFlag adds a flag that old scripts pass, and tells them to drop it.
func jammingFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("accept-jamming", false, "")
	cmd.Flags().MarkDeprecated("accept-jamming", "since whole tables can no longer be jammed: leave it out")
}

// rulesFlags adds the flags for a new federation's rules, and returns a function that reads them.
func rulesFlags(cmd *cobra.Command) func() (federation.Federation, error) {
	var rules federation.Federation
	var newsrooms []string
	flags := cmd.Flags()
	flags.StringVar(&rules.Name, "name", "", "the bulletin's `NAME`")
	flags.IntVar(&rules.MinCrowd, "min-crowd", 0, "the fewest participants for which a round may be opened")
	flags.DurationVar(&rules.Period, "period", 30*time.Second, operator.PeriodHelp)
	flags.DurationVar(&rules.Absence, "absence", 0,
		"how long a member may be away before it expires and must rejoin (default 2160h, 90 days)")
	flags.StringVar((*string)(&rules.Tables), "tables", string(federation.DefaultTables),
		"the `KIND` of table that clients send: factored or whole")
	flags.IntVar(&rules.Capacity, "capacity", 1000, "the posts that a whole table is sized for; factored tables ignore it")
	flags.IntVar(&rules.QuietCapacity, "quiet-capacity", 0,
		"the least that a whole table shrinks to (default: the capacity)")
	flags.IntVar(&rules.Ceiling, "ceiling", 0, "")
	flags.MarkDeprecated("ceiling", "since no table grows beyond its capacity: leave it out")
	flags.StringArrayVar(&newsrooms, "newsroom", nil, "a founding newsroom, as `CARD=QUOTA`; may be repeated")
	cmd.MarkFlagRequired("name")
	cmd.MarkFlagRequired("min-crowd")
	return func() (_ federation.Federation, err error) {
		rules.Newsrooms, err = operator.Newsrooms(newsrooms)
		return rules, err
	}
}

func showCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show FILE",
		Short: "Print a federation's rules, members, addresses and fingerprint",
		Args:  exactArgs(1),
	}
	since := cmd.Flags().String("since", "", "also print what has changed since this earlier `FILE`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		fed, err := federation.Load(args[0])
		var earlier *federation.Federation
		if err == nil && *since != "" {
			earlier, err = federation.Load(*since)
		}
		if err != nil {
			return err
		}
		return operator.Describe(cmd.OutOrStdout(), fed, earlier)
	}
	return cmd
}

func acceptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept FILE --home DIR --fingerprint DIGITS",
		Short: "Check a federation's file and install it in a server's folder",
		Long: `Accept installs FILE if it has this server's card unchanged, and the fingerprint
that the other six operators have read out to you. Do not take the fingerprint
from the message that brought the file. It prints every address, and any that
differ from the file already installed. Of two versions it keeps the newer.`,
		Args: exactArgs(1),
	}
	home := folderFlag(cmd, "the server's")
	fingerprint := cmd.Flags().String("fingerprint", "", "the 64 `DIGITS` that all seven have compared")
	cmd.MarkFlagRequired("fingerprint")
	jammingFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		fed, err := federation.Load(args[0])
		if err != nil {
			return err
		}
		n, err := operator.InstallFederation(cmd.OutOrStdout(), *home, fed, *fingerprint)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "\nThis is server %d of %s. Start it, or restart it, with: lanternwall server --home %s\n",
			n, fed.Name, shell.Quote(*home))
		return err
	}
	return cmd
}

func moveCommand() *cobra.Command {
	var to operator.Site
	cmd := &cobra.Command{
		Use:   "move --home DIR --host HOST",
		Short: "Sign new addresses for a server",
		Long: `Move signs new addresses with this server's key. The server announces them when
it next starts. The other servers and running clients then follow by themselves.`,
		Example: `  lanternwall federation move --host new.example.org --url https://new.example.org`,
		Args:    cobra.NoArgs,
	}
	home := folderFlag(cmd, "the server's")
	cmd.Flags().StringVar(&to.Host, "host", "", "the new `HOST` name or address (default: as before)")
	cmd.Flags().IntVar(&to.Port, "port", 0, "the first of its ports (default: as before)")
	cmd.Flags().StringVar(&to.URL, "url", "", "the bulletin's public `URL`, if a proxy serves it (default: as before)")
	cli.NotZero(cmd, "port")
	cmd.MarkFlagsOneRequired("host", "port", "url")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := operator.Move(cmd.OutOrStdout(), *home, to, time.Now()); err != nil {
			return err
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "\nCheck that [listen] and any [https] in server.toml suit these addresses. Then start the server, or restart it.")
		return err
	}
	return cmd
}
