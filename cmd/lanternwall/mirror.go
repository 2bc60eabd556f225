package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

func mirrorCommand() *cobra.Command {
	var source cli.BulletinFlags
	cmd := &cobra.Command{
		Use:   "mirror --federation FILE --dir DIR",
		Short: "Keep a verified copy of the bulletin, and serve it",
		Long: `Mirror copies every round into a folder, verifying each, and serves the same pages,
feed, API and transparency log as a server. It needs no key and nobody's permission.`,
		Example: "  lanternwall mirror --federation federation.toml --dir /var/lib/lanternwall-mirror",
		Args:    cobra.NoArgs,
	}
	source.Add(cmd)
	dir := cmd.Flags().String("dir", "", "keep the copy in `DIR`")
	address := cmd.Flags().String("listen", "127.0.0.1:8080", "serve HTTP at `HOST:PORT`")
	var site web.Options
	cmd.Flags().StringVar(&site.Contact, "contact", "", "the `ADDRESS` at which readers can report an unlawful post")
	// Off by default: see [web.Options.AllowIndexing] and journal/records.md.
	cmd.Flags().BoolVar(&site.AllowIndexing, "index", false, "let search engines index the pages")
	cmd.MarkFlagRequired("dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		fed, reader, err := source.Open()
		if err != nil {
			return err
		}
		log := cli.DetachOutput(cmd, false, slog.LevelInfo)
		m, err := mirror.OpenWhenAble(cmd.Context(), *dir, fed, log)
		if err != nil {
			return err
		}
		defer m.Close()
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("cannot serve the mirror (%w): choose another address with --listen", err)
		}
		defer listener.Close()
		m.Site = site
		if site.Contact == "" && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
			return errors.New("a public mirror must say where to report an unlawful post: give an address with --contact")
		}
		reader.OnError = cli.RateLimitErrors(reader, func(url string, err error) { log.Warn("a server failed; still trying", "server", url, "error", err) })
		fmt.Fprintf(cmd.OutOrStdout(), "Mirroring %q at http://%s/\n", fed.Name, listener.Addr())
		return m.Run(cmd.Context(), reader, listener, log)
	}
	return cmd
}
