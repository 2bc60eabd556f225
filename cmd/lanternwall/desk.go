package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/internal/desk"
)

func deskCommand() *cobra.Command {
	var source cli.BulletinFlags
	var o desk.Options
	cmd := &cobra.Command{
		Use:   "desk --federation FILE",
		Short: "Search every post on your own machine, as a newsroom",
		Long: `Desk keeps a verified copy of the bulletin, indexes it, and serves pages on which
journalists search it, save searches, and star, hide or annotate posts. No server sees
what they look for. It prints a sign-in address, and lets in only those who have that.`,
		Example: "  lanternwall desk --federation federation.toml --dir desk",
		Args:    cobra.NoArgs,
	}
	source.Add(cmd)
	cmd.Flags().StringVar(&o.Dir, "dir", "desk", "keep the copy, the index and the notes in `DIR`")
	address := cmd.Flags().String("listen", "127.0.0.1:8090", "serve HTTP at `HOST:PORT`")
	cmd.Flags().StringVar(&o.URL, "url", "", "the `ADDRESS` at which journalists reach the desk, if it is behind a proxy")
	cmd.Flags().BoolVar(&o.Reindex, "reindex", false, "make the index again; stars, notes and saved searches stay")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.URL != "" && !regexp.MustCompile(`^https?://[^/?#@\s]+/?$`).MatchString(o.URL) {
			return errors.New("give --url an address with no path, like https://desk.example.org")
		}
		fed, reader, err := source.Open()
		if err != nil {
			return err
		}
		if o.Listener, err = net.Listen("tcp", *address); err != nil {
			return fmt.Errorf("cannot serve the desk (%w): choose another address with --listen", err)
		}
		defer o.Listener.Close()
		local := o.Listener.Addr().(*net.TCPAddr).IP.IsLoopback()
		if !local && o.URL == "" {
			return errors.New("other machines can reach that address: say with --url what journalists will type, like https://desk.example.org")
		}
		d, err := desk.Open(fed, o)
		if err != nil {
			return err
		}
		defer d.Close()
		log := cli.DetachOutput(cmd, false, slog.LevelInfo)
		if !local && !strings.HasPrefix(o.URL, "https:") {
			log.Warn("the token and the searches cross the network unencrypted: use a VPN, or a proxy with HTTPS")
		}
		reader.OnError = cli.RateLimitErrors(reader, func(url string, err error) { log.Warn("a server failed; still trying", "server", url, "error", err) })
		fmt.Fprintf(cmd.OutOrStdout(), "The desk for %q is open. Sign in here, and share this only with your newsroom:\n\n  %s\n\n", fed.Name, d.SignIn())
		return d.Run(cmd.Context(), reader, log)
	}
	return cmd
}
