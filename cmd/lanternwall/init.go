package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
)

func initCommand() *cobra.Command {
	var site operator.Site
	cmd := &cobra.Command{
		Use:   "init --home DIR --name ORGANISATION --host HOST",
		Short: "Make a server's keys, settings and public card",
		Long: `Init is the first step in forming a federation. Each of the seven organisations
runs it on its own machine; no secret ever leaves that machine.

The server will use four ports: PORT for clients, PORT+1 for peers, PORT+3 for
the bulletin, and PORT+4, on loopback only, for status and metrics.
With --https the bulletin is on port 443 instead.`,
		Example: `  lanternwall init --home /var/lib/lanternwall --name "Press Watch" --host wall.example.org --https`,
		Args:    cobra.NoArgs,
	}
	home := folderFlag(cmd, "the server's")
	cmd.Flags().StringVar(&site.Name, "name", "", "your `ORGANISATION`, as readers will see it")
	cmd.Flags().StringVar(&site.Host, "host", "", "the `HOST` name or address at which others reach this server")
	cmd.Flags().IntVar(&site.Port, "port", 7401, "the first of its ports")
	cmd.Flags().StringVar(&site.URL, "url", "",
		"the bulletin's public `URL`, if a proxy serves it (default http://HOST:PORT+3, or https://HOST)")
	// Off by default: see HTTPS in homedir.Settings, and journal/founding.md.
	cmd.Flags().BoolVar(&site.HTTPS, "https", false,
		"serve the bulletin over HTTPS, and agree to the terms of the authority that certifies it")
	cmd.Flags().StringVar(&site.Authority, "authority", "",
		"the `URL` of that authority's ACME directory (default: Let's Encrypt)")
	cmd.Flags().StringVar(&site.Contact, "contact", "",
		"the `ADDRESS` at which readers can report an unlawful post (default: your name alone)")
	cmd.MarkFlagRequired("name")
	cmd.MarkFlagRequired("host")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := operator.Init(*home, site); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "Back up %s, and show it to nobody.\nNext, one operator runs `lanternwall ceremony open`, and six `lanternwall ceremony join`.\nSend %s to the others only if you use files, or join a running federation.\n",
			filepath.Join(*home, homedir.KeyFile), filepath.Join(*home, operator.CardFile))
		return err
	}
	return cmd
}
