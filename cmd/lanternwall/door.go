package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/cli"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/door"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
)

func stockCommand() *cobra.Command {
	var order operator.StockOrder
	cmd := &cobra.Command{
		Use:   "stock --home DIR --federation FILE --count N --out DIR",
		Short: "Make a stock of invitations for a door",
		Long: `Stock writes all that "lanternwall door" needs into a folder, without the newsroom's key.
Move that folder to the door's machine. A door takes a further stock while it runs.

It first asks the servers whether the newsroom's quota has room. A stock is secret:
whoever has it can join that many times. Give each stock to one door only.`,
		Args: cobra.NoArgs,
	}
	home := folderFlag(cmd, "the newsroom's")
	file := cmd.Flags().String("federation", "federation.toml", "the federation's `FILE`")
	cmd.Flags().IntVar(&order.Count, "count", 0, "make `N` invitations")
	cmd.Flags().StringVar(&order.Out, "out", "door", "the door's folder, `DIR`")
	cmd.Flags().IntVar(&order.From, "from", 0, fromUsage)
	cli.NotZero(cmd, "from")
	cmd.Flags().BoolVar(&order.Offline, "offline", false, "do not ask the servers, as on a machine without a network")
	cmd.MarkFlagRequired("count")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		fed, err := federation.Load(*file)
		if err != nil {
			return err
		}
		order.Home = *home
		path, serials, err := operator.MakeStock(cmd.Context(), fed, order)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote serials %d to %d to %s. They need a quota of at least %[2]d.\n"+
			"Move the files in %[4]s to the door's folder, and keep no copy of the stock.\n", serials.First, serials.Last, path, order.Out)
		return err
	}
	return cmd
}

// doorFlags say where a door listens.
type doorFlags struct {
	https           https.Settings
	listen, metrics string
}

func doorCommand() *cobra.Command {
	var flags doorFlags
	cmd := &cobra.Command{
		Use:   "door --home DIR --host NAME",
		Short: "Serve a newsroom's page, on which any reader can join",
		Long: `Door serves the client's page with a button that joins, and prints a link and a badge for
articles. Its folder comes from "lanternwall newsroom stock". It keeps nothing about a visitor.

With --host it gets a certificate by itself, accepting the authority's terms, and serves HTTPS
on port 443. Without, it serves plain HTTP to this machine only, for a trial or a proxy.

Anyone can take invitations, up to the daily limit, and their fake members count in the crowd.
Whoever controls this machine can read what is posted through its page. See docs/newsrooms.md.`,
		Example: "  lanternwall door --home door --host join.example.org",
		Args:    cobra.NoArgs,
	}
	home := folderFlag(cmd, "the door's")
	limit := cmd.Flags().Int("daily-limit", door.DefaultDailyLimit, "give at most `N` invitations in a day, by UTC")
	asJSON := cmd.Flags().Bool("json", false, "log in JSON")
	cmd.Flags().StringVar(&flags.https.Host, "host", "", "serve HTTPS under this `NAME`")
	cmd.Flags().StringVar(&flags.https.Authority, "authority", "", "the `URL` of an ACME directory, in place of Let's Encrypt")
	cmd.Flags().StringVar(&flags.listen, "listen", "", "listen at `HOST:PORT` (default :443 with --host, or else 127.0.0.1:7414)")
	cmd.Flags().StringVar(&flags.metrics, "metrics", "127.0.0.1:7415", "serve /metrics at `HOST:PORT`, unless that is empty")
	cli.MayBeEmpty(cmd, "metrics")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := operator.CheckNoKey(*home); err != nil {
			return err
		}
		log := cli.DetachOutput(cmd, *asJSON, slog.LevelInfo)
		d, err := door.Open(*home, *limit, log)
		if err != nil {
			return err
		}
		defer d.Close()
		if warning, err := browser.CheckServers(d.Federation); err != nil {
			return err
		} else if warning != "" {
			log.Warn(warning)
		}
		ports, url, err := flags.open()
		if err != nil {
			return err
		}
		if !browser.Packaged() {
			log.Info("building the page, which takes about a minute the first time")
		}
		program, err := browser.Load(cmd.Context())
		if err != nil {
			return err
		}
		program.CompressQuickly()
		inStock, today := d.Counts()
		log.Info("the door is open", "newsroom", d.Newsroom.Name, "in_stock", inStock, "given_today", today, "daily_limit", *limit)
		fmt.Fprintf(cmd.OutOrStdout(), "The link for readers: %s\nA badge for articles: %s\nOr as a picture, to upload to your own site: %[1]s%[3]s\n",
			url, door.Badge(url), door.BadgeFile)
		d.Serve(cmd.Context(), ports, browser.NewSite(program, d.Federation, d.Newsroom, browser.Options{}).Handler())
		return nil
	}
	return cmd
}

// open listens, and returns the door's address for readers. After an error, the end of the process closes the ports.
func (f doorFlags) open() (ports door.Ports, url string, err error) {
	address := cmp.Or(f.listen, "127.0.0.1:7414")
	if f.https != (https.Settings{}) {
		if err := f.https.Validate(); err != nil {
			return ports, "", err
		}
		ports.HTTPS, address = &f.https, cmp.Or(f.listen, ":443")
	}
	if ports.Public, err = net.Listen("tcp", address); err != nil {
		return ports, "", fmt.Errorf("cannot serve the door (%w): choose another address with --listen", err)
	}
	switch {
	case ports.HTTPS != nil:
		url = "https://" + f.https.Host + "/" // the authority needs port 443 to lead here
	case ports.Public.Addr().(*net.TCPAddr).IP.IsLoopback():
		url = "http://" + ports.Public.Addr().String() + "/"
	default:
		return ports, "", errors.New("without HTTPS, anyone on the way could change the page and read a post: give the door's name with --host")
	}
	if f.metrics != "" {
		if ports.Metrics, err = net.Listen("tcp", f.metrics); err != nil {
			return ports, "", fmt.Errorf("cannot serve the metrics (%w): choose another address with --metrics", err)
		}
	}
	return ports, url, nil
}
