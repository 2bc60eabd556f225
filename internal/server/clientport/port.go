// Package clientport is the server's end of the links to its fronts, which hold the clients' connections.
// It tells clients their standing, enrols them, hands their uploads to the rounds, and gives the
// fronts the published rounds. See "Fronts" in docs/protocol/fronts.md.
//
// Start at [Port.ServeLink]. A front is believed about which key is on which session, and about its own health.
package clientport

import (
	"context"
	"net"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A Port is one server's client port, for one era.
type Port struct {
	config         Config
	federationFile func() []byte

	fronts   frontTable
	slots    slotTable
	requests requestHandler
	cache    roundCache

	noteHeldUp func(...round.HeldUp) // see [round.Manager.NoteHeldUp]
}

// New returns a port that is not yet serving.
func New(c Config) *Port {
	return &Port{
		config: c, noteHeldUp: c.Rounds.NoteHeldUp, federationFile: sync.OnceValue(c.Federation.Marshal),
		requests: requestHandler{
			fed: c.Federation, replica: c.Replica, log: c.Log,
			enrolments:    make(chan federation.Enrolment, maxStrangersRequests),
			rejoins:       make(chan federation.RejoinRequest, maxStrangersRequests),
			cancellations: make(chan federation.Cancellation, 16),
		},
		cache: roundCache{fed: c.Federation, archive: c.Archive},
	}
}

// Connections returns the number of connections from enrolled clients.
func (p *Port) Connections() int { return p.slots.count() }

// MaxConnections returns the seats of all linked fronts.
func (p *Port) MaxConnections() (seats int) {
	for _, state := range p.Fronts() {
		seats += int(state.Seats)
	}
	return seats
}

// Run submits the clients' enrolments, rejoin requests and cancellations to the log, and tells the
// rounds how the fronts are doing, until ctx ends.
func (p *Port) Run(ctx context.Context) {
	var submitting sync.WaitGroup
	defer submitting.Wait()
	submitting.Go(func() { p.requests.submitQueued(ctx) })
	p.watchFronts(ctx, p.config.Rounds.SetFrontsDown)
}

func (p *Port) watchFronts(ctx context.Context, changed func(down bool)) {
	for down := false; wait.Sleep(ctx, round.Tick); {
		if down != (p.Trouble() != "") {
			down = !down
			changed(down)
		}
	}
}

// ServeInner runs the front inside the server, until ctx ends.
func (p *Port) ServeInner(ctx context.Context, c front.Config) error {
	near, far := net.Pipe()
	l := p.newLink(ctx, near, true)
	p.fronts.setInner(l)
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { l.serve() })
	c.Identity = p.config.Identity
	return front.Run(ctx, far, c)
}

// ServeLink serves the link of a listed front, until it breaks or ctx ends. It closes the link, and says why.
// The caller has made sure that the other end has that front's key.
func (p *Port) ServeLink(ctx context.Context, name string, conn net.Conn) error {
	l := p.newLink(ctx, conn, false)
	defer l.cut(nil)
	if err := p.fronts.attach(name, l); err != nil {
		conn.Close()
		return err
	}
	return l.serve()
}
