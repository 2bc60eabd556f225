// Package remote runs a front as a process of its own. It dials the server again and again, and has
// the front's ports open while it is linked.
package remote

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front"
	"github.com/lanternwall/lanternwall/internal/front/webrelay"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/shareport"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	dialTimeout          = 5 * time.Second
	minRedial, maxRedial = 100 * time.Millisecond, time.Second
)

// Config is all that [Run] needs.
type Config struct {
	homedir.Front
	File   string
	Logger *slog.Logger
	// WrapClient, if set, lets a drill record or alter what clients are sent.
	WrapClient func(key ed25519.PublicKey, conn wire.Conn) wire.Conn
}

// Load returns the configuration of the front whose file is at path.
func Load(path string) (Config, error) {
	f, err := homedir.LoadFront(path)
	return Config{Front: f, File: path, Logger: slog.Default()}, err
}

// Run runs a front until ctx ends, and then drains it. It returns an error only if trying again cannot help.
func Run(ctx context.Context, c Config) error {
	var tuning sync.WaitGroup
	defer tuning.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tuning.Go(func() { connlimit.TuneGC(ctx, 100) })
	c.Logger = c.Logger.With("front", c.Name)
	seldom, hasLinked := &rate.Sometimes{Interval: time.Minute}, false
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		conn, secure, err := c.dial(ctx, wire.FrontProtocol)
		ports := &ports{config: c, https: secure}
		if err == nil {
			err = ports.serve(ctx, conn)
		}
		switch {
		case ctx.Err() != nil:
			c.Logger.Info("stopped")
			return nil
		case ports.err != nil:
			return ports.err
		case ports.opened:
			c.Logger.Warn("the link has broken, so this front takes no clients until it has another", "err", err)
			pause, hasLinked = minRedial, true
		case errors.Is(err, wire.ErrUnlisted):
			return fmt.Errorf("%w: run `lanternwall front add` there, and use the new file", err)
		case !hasLinked && errors.Is(err, wire.ErrWrongKey):
			return fmt.Errorf("%s is not the port for peers of the server that made %s: correct the address there, or run `lanternwall front add` on this server", c.Server, c.File)
		case !hasLinked && errors.Is(err, wire.ErrOtherVersion):
			return fmt.Errorf("%w: install the server's version here", err)
		default:
			seldom.Do(func() {
				c.Logger.Warn("cannot link, and will keep trying", "server", c.Server, "err", err, "check",
					"that the server runs, that this is its port for peers, that its firewall lets this machine in, and that no other process runs this front")
			})
		}
		wait.Sleep(ctx, pause)
	}
}

func (c Config) dial(ctx context.Context, p wire.Protocol) (_ net.Conn, https bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return p.DialAsFront(ctx, c.Server, c.Key(), c.Identity[:])
}

// ports are a front's ports, for the life of one link.
type ports struct {
	config Config
	https  bool
	tasks  sync.WaitGroup
	opened bool
	err    error // why they could not be
}

// serve serves a link until it breaks, or until drain has ended and the clients have left.
func (p *ports) serve(drain context.Context, link net.Conn) error {
	defer p.tasks.Wait()
	defer context.AfterFunc(drain, func() { p.config.Logger.Info("draining; a second signal stops it at once") })()
	return front.Run(context.WithoutCancel(drain), link, front.Config{
		Seats: front.MaxConnections(), Listen: p.open, Drain: drain.Done(), Wrap: p.config.WrapClient,
	})
}

// open returns the listeners for clients, and serves the web port until ctx ends.
func (p *ports) open(ctx context.Context, _ *federation.Federation) ([]net.Listener, error) {
	c := p.config
	clients := p.listen("clients", c.Clients)
	if p.err != nil {
		return nil, p.err
	}
	listeners := []net.Listener{clients}
	if c.Web != homedir.NoWeb {
		public := p.listen("web", c.Web)
		if p.err != nil {
			clients.Close()
			return nil, p.err
		}
		listeners = append(listeners, p.serveWeb(ctx, public))
	}
	p.opened = true
	c.Logger.Info("linked", "server", c.Server, "clients", c.Clients, "web", c.Web, "seats", front.MaxConnections())
	return listeners, nil
}

func (p *ports) listen(name, address string) net.Listener {
	l, err := shareport.Join(address)
	if err != nil {
		advice := "give this machine that address"
		if errors.Is(err, os.ErrPermission) {
			advice = "start the front with its systemd unit, which may use ports below 1024"
		} else if errors.Is(err, syscall.EADDRINUSE) {
			advice = "to share the server's port, run the front as the server's user, on Linux"
		}
		p.err = fmt.Errorf("cannot open the %s port (%w): %s, or choose another in %s", name, err, advice, p.config.File)
	}
	return l
}

// serveWeb serves a web port, and returns the listener of its tunnels.
func (p *ports) serveWeb(ctx context.Context, public net.Listener) net.Listener {
	relay := webrelay.NewRelay(func(ctx context.Context, protocol wire.Protocol) (net.Conn, error) {
		conn, _, err := p.config.dial(ctx, protocol)
		return conn, err
	})
	tunnels := connlimit.NewChanListener()
	connlimit.LimitUnsent(public)
	if p.https {
		public, tunnels.Weight = https.NewListener(public, relay.Certificate), https.TunnelWeight
	}
	p.tasks.Go(func() { relay.Run(ctx) })
	p.tasks.Go(func() { web.ServeStreams(ctx, public, web.WithTunnels(relay.Site, tunnels), relay.Streams) })
	p.tasks.Go(func() { // a drain shuts the port, and leaves the tunnels that are open
		<-tunnels.Closed()
		public.Close()
	})
	return tunnels
}
