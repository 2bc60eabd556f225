package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/shareport"
)

// ports are those that outlast an era, so that a change of era delays callers, and refuses none. Each era,
// and each spell of standing by, borrows their listeners. The port for peers belongs to one era.
type ports struct {
	config           Config
	web              *webPort
	clients, private *connlimit.ChanListener

	stop  context.CancelFunc // nil unless they are open
	tasks sync.WaitGroup
}

func newPorts(c Config) *ports { return &ports{config: c, web: newWebPort(c)} }

// open does nothing if they are open already.
func (p *ports) open() error {
	if p.stop != nil {
		return nil
	}
	var clients, public, private net.Listener
	at := p.config.Settings.Listen
	_, err := listen(p.config.Listen, port{"clients", at.Clients, &clients}, port{"web", at.Web, &public}, port{"private", at.Private, &private})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	p.stop, p.clients, p.private, p.web.tunnels = stop, connlimit.NewChanListener(), connlimit.NewChanListener(), p.web.newTunnels()
	p.tasks.Go(func() { p.clients.Fill(clients) })
	p.tasks.Go(func() { p.private.Fill(private) })
	p.tasks.Go(func() { p.web.serve(ctx, public) })
	return nil
}

func (p *ports) close() {
	if p.stop != nil {
		p.web.site.giveUp()
		p.stop()
		p.clients.Close()
		p.private.Close()
		p.web.tunnels.Close()
		p.tasks.Wait()
		p.stop = nil
	}
}

// A port is a TCP port for [listen] to open.
type port struct {
	name, address string
	listener      *net.Listener // is set by listen
}

// listen opens all of the ports, or none.
func listen(openPort func(network, address string) (net.Listener, error), ports ...port) (closeAll func(), err error) {
	var open []net.Listener
	closeAll = func() {
		for _, l := range open {
			l.Close()
		}
	}
	for _, p := range ports {
		network := "tcp"
		if p.name == "clients" || p.name == "web" { // which fronts may share
			network = shareport.Owned
		}
		if *p.listener, err = openPort(network, p.address); err != nil {
			closeAll()
			advice := "stop what is using it"
			if errors.Is(err, os.ErrPermission) {
				advice = "start the server with its systemd unit, which may use ports below 1024"
			} else if _, unknown := errors.AsType[*net.DNSError](err); unknown || errors.Is(err, syscall.EADDRNOTAVAIL) {
				advice = "give this machine that address"
			}
			return nil, fmt.Errorf("cannot open the %s port (%w): %s, or choose another in %s",
				p.name, err, advice, homedir.SettingsFile)
		}
		open = append(open, *p.listener)
	}
	return closeAll, nil
}
