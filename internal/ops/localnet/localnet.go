// Package localnet lays out the folders of a federation whose keys are all in
// one place, and runs its seven servers as real processes on this machine. It
// serves the demo, the drill and tests; no real federation is made this way.
package localnet

import (
	"fmt"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// A Plan describes a federation to lay out.
type Plan struct {
	// Rules gives the name, period, capacities and crowd. Zeros get defaults.
	Rules     federation.Federation
	Quota     int // of the one newsroom; zero gets a default
	Addresses Addresses
	// Adjust, if set, may change a server's settings before they are written.
	Adjust func(n int, settings *homedir.Settings)
}

// A Net is a federation laid out in a folder.
type Net struct {
	Dir        string
	Addresses  Addresses
	Federation *federation.Federation
	Secrets    *federationtest.Federation

	servers [federation.Size]Process
}

// Create makes a federation with fresh keys, and writes its file and its
// servers' home folders into dir.
func Create(dir string, p Plan) (*Net, error) {
	r, a := p.Rules, p.Addresses
	options := federationtest.Options{Name: r.Name, Period: r.Period, Tables: r.Tables, Capacity: r.Capacity,
		QuietCapacity: r.QuietCapacity, Ceiling: r.Ceiling, MinCrowd: r.MinCrowd, Absence: r.Absence, Quota: p.Quota}
	for n := 1; n <= federation.Size; n++ {
		options.Addresses[n-1] = federationtest.Addresses{
			Client: a.Of(n, Clients), Peer: a.Of(n, Peers), Order: a.Of(n, Peers), URL: "http://" + a.Of(n, Web),
		}
	}
	secrets, err := federationtest.Make(options)
	if err != nil {
		return nil, err
	}
	file := secrets.Federation.Marshal()
	for n := 1; n <= federation.Size; n++ {
		settings := homedir.Settings{Listen: homedir.Listen{
			Clients: a.Listen(n, Clients), Peers: a.Listen(n, Peers),
			Web: a.Listen(n, Web), Private: a.Local(n, Private),
		}}
		if p.Adjust != nil {
			p.Adjust(n, &settings)
		}
		if err := homedir.PermitNewKey(Home(dir, n), secrets.Key(n)); err != nil {
			return nil, err
		}
		if err := homedir.WriteHome(Home(dir, n), secrets.Key(n), settings); err != nil {
			return nil, err
		}
		if err := durable.WriteFile(filepath.Join(Home(dir, n), homedir.FederationFile), file); err != nil {
			return nil, err
		}
	}
	l := &Net{Dir: dir, Addresses: a, Federation: secrets.Federation, Secrets: secrets}
	return l, durable.WriteFile(l.FederationFile(), file)
}

// Home returns the home folder of server n of a federation laid out in dir.
func Home(dir string, n int) string { return filepath.Join(dir, "server"+strconv.Itoa(n)) }

// Home returns the home folder of server n.
func (l *Net) Home(n int) string { return Home(l.Dir, n) }

// FederationFile returns the path of the federation's file.
func (l *Net) FederationFile() string { return filepath.Join(l.Dir, homedir.FederationFile) }

// Invite returns an invitation. Serials count from 1.
func (l *Net) Invite(serial uint32) *federation.Invitation { return l.Secrets.Invite(serial) }

// Server returns the process of server n. Start has said what it runs.
func (l *Net) Server(n int) *Process { return &l.servers[n-1] }

// Start starts the seven servers from the given lanternwall program. The
// output of each goes to a file beside its home folder.
func (l *Net) Start(program string) error {
	for n := 1; n <= federation.Size; n++ {
		p := l.Server(n)
		p.Path, p.Args, p.Log = program, []string{"server", "--home", l.Home(n)}, l.Home(n)+".log"
		if err := p.Start(); err != nil {
			l.Stop()
			return fmt.Errorf("server %d: %w", n, err)
		}
	}
	return nil
}

// Stop stops the servers, and waits until they are gone.
func (l *Net) Stop() {
	var stopping sync.WaitGroup
	for i := range l.servers {
		stopping.Go(l.servers[i].Stop)
	}
	stopping.Wait()
}
