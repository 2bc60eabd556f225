// Package demo runs a whole federation on one machine, for a person to try:
// seven real server processes, a crowd of cover clients, and a client of their own.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/page"
)

// Options describe a demo.
type Options struct {
	Dir     string
	Period  time.Duration
	Tables  federation.Tables
	Crowd   int    // cover clients
	Program string // the lanternwall executable
	Command string // how the person runs it, for the hints
	Out     io.Writer
}

// What the demo keeps in its folder.
const (
	markerFile     = "is-a-demo"
	serversDir     = "servers"
	clientDir      = "client"
	federationFile = "federation.toml"
	addressFile    = "demo.json"
)

// Small tables keep a round cheap enough for two cores.
const capacity, minCrowd = 20, 3

// firstAtDoor is the lowest serial in the door's stock. The demo's own clients have those below.
const firstAtDoor = 2001

// demoURLs is the content of demo.json.
type demoURLs struct {
	Bulletin string `json:"bulletin"`
	Client   string `json:"client"`
	Metrics  string `json:"metrics"`
	Desk     string `json:"desk"` // its sign-in address
	Door     string `json:"door"`

	// Invitation is a link that runs a client in the browser that opens it.
	Invitation string `json:"invitation,omitempty"`
}

type demo struct {
	Options
	net     *localnet.Net
	fail    context.CancelCauseFunc
	clients sync.WaitGroup
}

// Run runs a demo until ctx ends, and returns once all of it has stopped.
func Run(ctx context.Context, o Options) error {
	if o.Period < time.Second || o.Period > 10*time.Minute {
		return errors.New("choose a period from 1s to 10m")
	}
	if o.Crowd < minCrowd || o.Crowd > 1000 {
		return fmt.Errorf("choose a crowd of %d to 1000; lanternwall-drill runs larger ones", minCrowd)
	}
	unlock, err := prepareDir(o.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	defer os.Remove(filepath.Join(o.Dir, addressFile))
	ports, release, err := localnet.Reserve()
	if err != nil {
		return err
	}
	defer release()

	d := &demo{Options: o}
	rules := federation.Federation{
		Name: "Lanternwall demo", Period: o.Period, Tables: o.Tables, Capacity: capacity, MinCrowd: minCrowd,
	}
	d.net, err = localnet.Create(filepath.Join(o.Dir, serversDir), localnet.Plan{Addresses: ports, Rules: rules})
	if err != nil {
		return err
	}
	fmt.Fprintf(o.Out, "Starting seven servers and a crowd of %d in %s ...\n", o.Crowd, o.Dir)
	if err := d.net.Start(o.Program); err != nil {
		return err
	}
	defer d.net.Stop()

	running, fail := context.WithCancelCause(ctx)
	d.fail = fail
	if err := d.start(running); err != nil {
		fail(err)
	}
	<-running.Done()
	d.clients.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// prepareDir locks dir, and clears what an earlier demo left there. It deletes
// nothing from a folder that it did not mark: that folder could be a real client's.
func prepareDir(dir string) (unlock func(), err error) {
	contents := []string{addressFile, federationFile, clientDir, serversDir}
	stateOf := func(name string) durable.State { _, state, _ := durable.Lstat(filepath.Join(dir, name)); return state }
	for _, name := range contents {
		if stateOf(name) != durable.Absent && stateOf(markerFile) != durable.Present {
			return nil, fmt.Errorf("%s was not made by the demo, which would replace it: choose another folder with --dir",
				filepath.Join(dir, name))
		}
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("%w: choose another folder with --dir", err)
	}
	if unlock, err = durable.Lock(dir); errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("a demo is already running in %s: stop it, or choose another folder with --dir", dir)
	} else if err != nil {
		return nil, err
	}
	err = durable.WriteFile(filepath.Join(dir, markerFile),
		[]byte("Each run of lanternwall demo replaces the federation and the client in this folder.\n"))
	for _, name := range contents {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	if err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

// start returns once everything works. Only then do federation.toml and
// demo.json appear, so a script can wait for either.
func (d *demo) start(ctx context.Context) error {
	doorURL, err := d.startDoor(ctx)
	if err != nil {
		return err
	}
	if err := d.awaitServers(ctx); err != nil {
		return err
	}
	for i := range d.Crowd {
		if err := d.startCoverClient(ctx, uint32(i+2)); err != nil {
			return err
		}
	}
	pageURL, err := d.startUserClient(ctx)
	if err != nil {
		return err
	}
	deskURL, err := d.startDesk(ctx)
	if err != nil {
		return err
	}
	a := demoURLs{Bulletin: d.net.Federation.Server(1).URL + "/", Client: pageURL, Desk: deskURL, Door: doorURL,
		Metrics: "http://" + d.net.Addresses.Local(1, localnet.Private) + "/metrics"}
	if browser.CanLoad(ctx) == nil {
		a.Invitation = d.net.Invite(uint32(d.Crowd + 2)).Link(doorURL)
	}
	b, err := json.MarshalIndent(a, "", "  ")
	if err == nil {
		err = durable.WriteFile(filepath.Join(d.Dir, federationFile), d.net.Federation.Marshal())
	}
	if err == nil {
		err = durable.WriteFile(filepath.Join(d.Dir, addressFile), append(b, '\n'))
	}
	if err == nil {
		d.printInstructions(a)
	}
	return err
}

// awaitServers waits until each server has the two opening rounds.
func (d *demo) awaitServers(ctx context.Context) error {
	fed, deadline := d.net.Federation, time.Now().Add(2*time.Minute)
	for n := 1; n <= federation.Size; {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_, err := bulletin.NewReader(fed, fed.Server(n).URL).Wait(attempt, 1)
		cancel()
		switch {
		case err == nil:
			n++
		case ctx.Err() != nil:
			return ctx.Err()
		case !d.net.Server(n).Running() || time.Now().After(deadline):
			return fmt.Errorf("server %d did not start: see %s", n, d.net.Server(n).Log)
		}
	}
	return nil
}

// startCoverClient runs a real client that never has anything to say.
func (d *demo) startCoverClient(ctx context.Context, serial uint32) error {
	cfg := client.Config{Folder: new(client.Memory)}
	if err := client.Create(cfg, d.net.Federation, d.net.Invite(serial)); err != nil {
		return err
	}
	c, err := client.Open(cfg)
	if err == nil {
		d.clients.Go(func() { d.fail(c.Run(ctx)) })
	}
	return err
}

// startUserClient runs the person's client, and returns the address of its page.
func (d *demo) startUserClient(ctx context.Context) (string, error) {
	home := filepath.Join(d.Dir, clientDir)
	folder, err := client.OpenDir(home)
	if err != nil {
		return "", err
	}
	err = client.Create(client.Config{Folder: folder, Read: true}, d.net.Federation, d.net.Invite(1))
	if err = errors.Join(err, folder.Close()); err != nil {
		return "", err
	}
	ready := make(chan string, 1)
	d.clients.Go(func() {
		config := client.Config{Guards: client.Unguarded}
		d.fail(page.Run(ctx, home, "127.0.0.1:0", config, func(url string) { ready <- url }))
	})
	select {
	case url := <-ready:
		return url, nil
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}
