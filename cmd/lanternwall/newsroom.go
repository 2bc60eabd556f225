package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

func newsroomCommand() *cobra.Command {
	return groupCommand("newsroom", "Make a newsroom's key, its invitations, and the client for browsers",
		newsroomInitCommand(), inviteCommand(), stockCommand(), listCommand(), cancelCommand(), pageCommand(), extensionCommand())
}

func newsroomInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --home DIR --name NAME",
		Short: "Make a newsroom's key and public card",
		Args:  cobra.NoArgs,
	}
	home := folderFlag(cmd, "the newsroom's")
	name := cmd.Flags().String("name", "", "the newsroom's `NAME`")
	cmd.MarkFlagRequired("name")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		n, err := operator.InitNewsroom(*home, *name)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(),
			"Send %s to the operators and ask them for a quota. Keep the rest of the folder secret.\n"+
				"They should check this key with you by voice: %s\n",
			filepath.Join(*home, operator.CardFile), operator.KeyText(n.Key))
		return err
	}
	return cmd
}

const fromUsage = "skip ahead to this `SERIAL`, after restoring the folder from a backup, or past cancelled ones"

func inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite --home DIR --federation FILE",
		Short: "Print invitations, one a line",
		Long: `Invite prints invitations for "lanternwall join". Each works once, and only if its
serial number is within the newsroom's quota and has not been cancelled. The folder
remembers the last serial, so none is printed twice. It needs no network.

With --page each is a link, which a source can open on a phone with nothing to install.
"lanternwall join" takes a link too.`,
		Args: cobra.NoArgs,
	}
	home := folderFlag(cmd, "the newsroom's")
	file := cmd.Flags().String("federation", "federation.toml", "the federation's `FILE`")
	count := cmd.Flags().Int("count", 1, "how many to print")
	from := cmd.Flags().Int("from", 0, fromUsage)
	cli.NotZero(cmd, "from")
	page := cmd.Flags().String("page", "", "print links to this `URL`, where you host the client for browsers")
	codes := cmd.Flags().String("qr", "", "also write each link as a QR code, into `DIR`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *page != "" || *codes != "" {
			if err := operator.CheckPage(*page); err != nil {
				return err
			}
		}
		fed, err := federation.Load(*file)
		if err != nil {
			return err
		}
		invitations, err := operator.Invite(*home, fed, *from, *count)
		if err != nil {
			return err
		}
		last := invitations[len(invitations)-1].Serial
		for _, invitation := range invitations {
			if err := printInvitation(cmd.OutOrStdout(), invitation, *page, *codes); err != nil {
				return fmt.Errorf("%w. Serials %d to %d were not printed in full, yet count as used, so that none is ever printed twice: "+
					"mend that, and invite again; if that passes your quota, ask the operators to raise it", err, invitation.Serial, last)
			}
		}
		cmd.PrintErrf("Printed serials %d to %d for %s. They need a quota of at least %d.\n",
			invitations[0].Serial, last, fed.Name, last)
		return nil
	}
	return cmd
}

func printInvitation(out io.Writer, invitation *federation.Invitation, page, codes string) error {
	text := invitation.String()
	if page != "" {
		text = invitation.Link(page)
	}
	if _, err := fmt.Fprintln(out, text); err != nil || codes == "" {
		return err
	}
	return operator.WriteQR(filepath.Join(codes, fmt.Sprintf("%d.png", invitation.Serial)), text)
}
