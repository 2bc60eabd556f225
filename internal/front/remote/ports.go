package remote

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front"
	"github.com/lanternwall/lanternwall/internal/front/webrelay"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/shareport"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// ports are a front's ports. Each link borrows their listeners.
type ports struct {
	config Config
	https  bool
	opened bool  // for the last link
	err    error // why they could not be

	changeEnds atomic.Pointer[time.Time] // set from the end of an era until the next link

	// While they are open.
	listeners []*connlimit.ChanListener // for clients, and then for the web port's tunnels
	stop      context.CancelFunc
	tasks     sync.WaitGroup
}

// isChanging reports whether the server is between two eras, and worth waiting for.
func (p *ports) isChanging() bool {
	ends := p.changeEnds.Load()
	return ends != nil && time.Now().Before(*ends)
}

// serve serves a link until it breaks, or until drain has ended and the clients have left.
func (p *ports) serve(drain context.Context, link net.Conn, https bool) error {
	if https != p.https {
		p.close()
	}
	p.https = https
	defer context.AfterFunc(drain, func() { p.config.Logger.Info("draining; a second signal stops it at once") })()
	return front.Run(context.WithoutCancel(drain), link, front.Config{
		Seats: front.MaxConnections(), Drain: drain.Done(), Wrap: p.config.WrapClient,
		Listen: func(context.Context, *federation.Federation) ([]net.Listener, error) { return p.lend(drain) },
		EraEnded: func() {
			p.changeEnds.Store(new(time.Now().Add(front.ChangePatience)))
			p.config.Logger.Info("the server is passing to a new era, and callers wait for it")
		},
	})
}

// lend returns the listeners for one link's clients.
func (p *ports) lend(drain context.Context) (lent []net.Listener, _ error) {
	c := p.config
	if p.stop == nil {
		if p.open(drain); p.err != nil {
			return nil, p.err
		}
	}
	for _, l := range p.listeners {
		lent = append(lent, l.Lend())
	}
	p.opened = true
	p.changeEnds.Store(nil)
	c.Logger.Info("linked", "server", c.Server, "clients", c.Clients, "web", c.Web, "seats", front.MaxConnections())
	return lent, nil
}

// open opens the ports, or sets p.err. A drain shuts them, and leaves the connections that are open.
func (p *ports) open(drain context.Context) {
	c := p.config
	clients := p.listen("clients", c.Clients)
	if p.err != nil {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	held := []*connlimit.ChanListener{connlimit.NewChanListener()}
	p.tasks.Go(func() { held[0].Fill(clients) })
	if p.listeners, p.stop = held, stop; c.Web != homedir.NoWeb {
		if public := p.listen("web", c.Web); p.err == nil {
			p.listeners = append(held, p.serveWeb(ctx, public))
		}
	}
	for _, l := range p.listeners {
		p.tasks.Go(func() {
			defer l.Close()
			select {
			case <-drain.Done():
			case <-ctx.Done():
			}
		})
	}
}

func (p *ports) close() {
	if p.stop != nil {
		p.stop()
		p.tasks.Wait()
		p.stop = nil
	}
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
func (p *ports) serveWeb(ctx context.Context, public net.Listener) *connlimit.ChanListener {
	relay := webrelay.NewRelay(func(ctx context.Context, protocol wire.Protocol) (net.Conn, error) {
		conn, _, err := p.config.dial(ctx, protocol)
		return conn, err
	})
	relay.Changing = p.isChanging
	tunnels := connlimit.NewChanListener()
	connlimit.LimitUnsent(public)
	if p.https {
		public, tunnels.Weight = https.NewListener(public, relay.Certificate), https.TunnelWeight
	}
	p.tasks.Go(func() { relay.Run(ctx) })
	p.tasks.Go(func() { web.ServeStreams(ctx, public, web.WithTunnels(relay.Site, tunnels), relay.Streams) })
	p.tasks.Go(func() {
		<-tunnels.Closed()
		public.Close()
	})
	return tunnels
}
