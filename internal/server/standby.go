package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file is a server without a seat: a newcomer before its era, or a departed server
// after its last. It holds no secret of any round, and only passes on the federation's file.

// What such a server tells its operator.
const (
	waitingForSeat  = "this server is waiting for a seat: it starts by itself once five operators have run `lanternwall vote replace` with its card"
	fetchingBequest = "this server is fetching the members from the others, and needs no help: if that lasts, check that they can be reached"
	hasRetired      = "this server has retired, and overwritten its keys: destroy every backup of server.key, and leave it running for some months, so that those who were away can find the others"
)

// retiredAskEvery is how often a departed server looks for later eras to pass on.
const retiredAskEvery = time.Minute

// runUnseated stands by until ctx ends, or there is a later era.
func runUnseated(ctx context.Context, c Config) (*federation.Federation, error) {
	if !c.MayRun() {
		_, err := c.Federation.Number(c.Key)
		return nil, err
	}
	if !c.Federation.EverHadSeat(c.Key) && homedir.Missing(filepath.Join(c.Home, homedir.RetiredFile)) {
		return standBy(ctx, c, waitingForSeat, askEvery)
	}
	if err := retire(c); err != nil {
		c.Logger.Error("cannot erase this retired server's secrets: stop it, and delete server.key and the data folder yourself", "err", err)
	}
	return standBy(ctx, c, hasRetired, retiredAskEvery)
}

// retire destroys the server's secrets. Five retired keys of one era could deceive
// whoever knows no later one. Fresh keys take their place, which mean nothing to anyone.
func retire(c Config) error {
	data, path := filepath.Join(c.Home, homedir.DataDir), filepath.Join(c.Home, homedir.KeyFile)
	erased := eraseEras(data, federation.MaxEras+1)
	if !c.Federation.EverHadSeat(c.Key) {
		return erased
	}
	err := durable.WriteFile(filepath.Join(c.Home, homedir.RetiredFile), nil)
	if err == nil {
		err = durable.Shred(path, func() error { return durable.WriteFile(path, federation.NewServerKey().Marshal()) })
	}
	return errors.Join(erased, err)
}

// standBy hands out the federation's file, and asks for a later one, until it has that or ctx ends.
func standBy(ctx context.Context, c Config, why string, every time.Duration) (*federation.Federation, error) {
	at, fed := c.Settings.Listen, c.Federation
	var clients, public, private net.Listener
	unlisten, err := listen(port{"clients", at.Clients, &clients}, port{"web", at.Web, &public}, port{"private", at.Private, &private})
	if err != nil {
		return nil, err
	}
	defer unlisten()
	// No client expects this key, so each one that dials goes on to ask for the file.
	door, err := wire.NewAcceptor(federation.NewServerKey().Identity, anyKey)
	if err != nil {
		return nil, err
	}
	c.Logger.Info(why)
	file := sync.OnceValue(fed.Marshal)
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	tunnels := c.newTunnels()
	var tasks sync.WaitGroup
	tasks.Go(func() {
		room := min(maxStrangers, seatsFor(openFiles()))
		connlimit.Serve(ctx, clients, connlimit.Limits{Unauthenticated: room, Total: room, Timeout: patience}, func(ctx context.Context, raw net.Conn, _ func()) {
			if conn, _, _, err := door.AcceptUnauthenticated(ctx, raw, strangerBytes); err == nil {
				m, _ := conn.Receive(wire.Small)
				if m, ok := m.(*wire.WantFederation); ok {
					sendFederation(conn, m, fed.Era(), file)
				}
			}
		}, tunnels)
	})
	tasks.Go(func() { connlimit.TuneGC(ctx, 100) })
	tasks.Go(func() { c.servePublic(ctx, public, web.WithTunnels(web.StandbyHandler(file), tunnels)) })
	tasks.Go(func() {
		web.Serve(ctx, private, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, why, http.StatusConflict) }))
	})
	askAround(ctx, end, func() *federation.Federation { return fed }, every, func() bool { return true })
	tasks.Wait()
	return successor(ctx), nil
}

// A port is one that a server listens on.
type port struct {
	name, address string
	listener      *net.Listener
}

// listen opens all of the ports, or none.
func listen(ports ...port) (unlisten func(), err error) {
	var open []net.Listener
	unlisten = func() {
		for _, l := range open {
			l.Close()
		}
	}
	for _, p := range ports {
		if *p.listener, err = net.Listen("tcp", p.address); err != nil {
			unlisten()
			advice := "stop what is using it"
			if errors.Is(err, os.ErrPermission) {
				advice = "start the server with its systemd unit, which may use ports below 1024"
			}
			return nil, fmt.Errorf("cannot open the %s port (%w): %s, or choose another in %s", p.name, err, advice, homedir.SettingsFile)
		}
		open = append(open, *p.listener)
	}
	return unlisten, nil
}
