package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/clientport"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// This file runs a server that has no seat: a newcomer before its first era, or a departed
// server after its last. Such a server holds no secret of any round, and only passes on the
// federation's file.

// Why a server is standing by, as its operator is told.
const (
	waitingForSeat = "this server is waiting for a seat: it starts by itself once five operators have run " +
		"`lanternwall vote replace` with its card"
	fetchingSnapshot = "this server is fetching the members from the others, and needs no help: " +
		"if that lasts, check that they can be reached"
	hasRetired = "this server has retired, and overwritten its keys: destroy every backup of server.key, " +
		"and leave it running for some months, so that those who were away can find the others"
)

// retiredPollInterval is how often a departed server looks for later eras to pass on.
const retiredPollInterval = time.Minute

// runUnseated stands by until ctx ends, or there is a later era.
func runUnseated(ctx context.Context, c Config, webPort webPort) (*federation.Federation, error) {
	if !c.MayRun() {
		_, err := c.Federation.Number(c.Key)
		return nil, err
	}
	if !c.Federation.EverHadSeat(c.Key) && homedir.Missing(c.Path(homedir.RetiredFile)) {
		return standBy(ctx, c, webPort, waitingForSeat, eraPollInterval)
	}
	if err := retire(c); err != nil {
		c.Logger.Error("cannot erase this retired server's secrets: "+
			"stop it, and delete server.key and the data folder yourself", "err", err)
	}
	return standBy(ctx, c, webPort, hasRetired, retiredPollInterval)
}

// retire destroys the server's secrets, because five retired keys of one era could deceive
// whoever knows no later era. Fresh keys, which mean nothing to anyone, take their place.
func retire(c Config) error {
	eraseErr := datadir.EraseErasBefore(c.Path(homedir.DataDir), federation.MaxEras+1)
	if !c.Federation.EverHadSeat(c.Key) {
		return eraseErr
	}
	err := durable.WriteFile(c.Path(homedir.RetiredFile), nil)
	if err == nil {
		path := c.Path(homedir.KeyFile)
		err = durable.Shred(path, func() error { return durable.WriteFile(path, federation.NewServerKey().Marshal()) })
	}
	return errors.Join(eraseErr, err)
}

// standBy hands out the federation's file and polls for a later era, until it finds that
// era or ctx ends. The private port answers every request with the reason.
func standBy(
	ctx context.Context, c Config, webPort webPort, reason string, pollInterval time.Duration,
) (*federation.Federation, error) {
	at, fed := c.Settings.Listen, c.Federation
	var clients, public, private net.Listener
	closePorts, err := listen(
		port{"clients", at.Clients, &clients},
		port{"web", at.Web, &public},
		port{"private", at.Private, &private},
	)
	if err != nil {
		return nil, err
	}
	defer closePorts()
	// No client expects this key, so each client that dials goes on to ask for the file.
	acceptor, err := clientport.NewAcceptor(federation.NewServerKey().Identity)
	if err != nil {
		return nil, err
	}
	c.Logger.Info(reason)
	file := sync.OnceValue(fed.Marshal)
	explain := func(w http.ResponseWriter, _ *http.Request) { http.Error(w, reason, http.StatusConflict) }
	ctx, endEra := context.WithCancelCause(ctx)
	defer endEra(nil)
	tunnels := webPort.newTunnels()
	var tasks sync.WaitGroup
	tasks.Go(func() { clientport.ServeStandby(ctx, clients, tunnels, acceptor, fed.Era(), file) })
	tasks.Go(func() { connlimit.TuneGC(ctx, 100) })
	tasks.Go(func() { webPort.serve(ctx, public, web.StandbyHandler(file), tunnels) })
	tasks.Go(func() { web.Serve(ctx, private, http.HandlerFunc(explain)) })
	always := func() bool { return true }
	pollForSuccessor(ctx, endEra, func() *federation.Federation { return fed }, pollInterval, always)
	tasks.Wait()
	return successor(ctx), nil
}
