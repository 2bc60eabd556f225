package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
)

func pageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "page --card FILE --federation FILE --out DIR",
		Short: "Write the client for browsers, as static files to host",
		Long: `Page writes the client as WebAssembly, with the page around it. A release carries both.
Any other program needs Go, a copy of the repository and about a minute. The same commit, version of
Go, card and federation file give the same bytes, so anyone can check what a newsroom serves.
The page shows the name on the card, and takes only that newsroom's invitations.

Whoever serves these files can change them, and read what is posted through them.
See docs/browser.md.`,
		Args: cobra.NoArgs,
	}
	file := cmd.Flags().String("federation", "federation.toml", "the federation's `FILE`")
	out := cmd.Flags().String("out", "page", "write the files into `DIR`")
	card := cmd.Flags().String("card", "", "the newsroom's public card, the `FILE` card.toml in its folder")
	cmd.MarkFlagRequired("card")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		newsroom, err := homedir.ReadFile(*card, federation.ParseNewsroom, "give the card.toml in the newsroom's folder")
		if err != nil {
			return err
		}
		fed, err := federation.Load(*file)
		if err != nil {
			return err
		}
		if warning, err := browser.CheckServers(fed); err != nil {
			return err
		} else if warning != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", warning)
		}
		program, err := browser.Load(cmd.Context())
		if err != nil {
			return err
		}
		if err := browser.NewSite(program, fed, newsroom, browser.Options{}).Write(*out); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(),
			"Serve %s over HTTPS, under a host name of its own, with the headers in %s.\n"+
				"The files' hashes are in %s.\nWrite it again whenever a server moves or is replaced.\n",
			*out, filepath.Join(*out, browser.NginxFile), filepath.Join(*out, browser.ManifestFile))
		return err
	}
	return cmd
}
