package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	fetchTimeout = 45 * time.Second // allows for Tor
	enrolTimeout = 90 * time.Second
)

// ErrProxy is returned by [Join] when not even the proxy can be reached.
var ErrProxy = errors.New("the proxy cannot be reached, so nothing was sent: start it, or check its address and port (Tor uses 9050, and Tor Browser 9150)")

// Join sets up a new client in cfg.Folder. It fetches the federation that the
// invitation pins, makes a key, and returns once three servers say that the key
// is enrolled. If it fails or is interrupted, the invitation is not lost: call
// it again with the same folder.
func Join(ctx context.Context, cfg Config, invitation string) error {
	inv, err := federation.ParseInvitation(invitation)
	if err != nil {
		return err
	}
	id, err := newIdentity(cfg, inv)
	if err != nil {
		return err
	}
	dial, err := dialer(cfg.Dial, id.Proxy)
	if err != nil {
		return err
	}
	progress := func(step string) {
		if cfg.OnJoin != nil {
			cfg.OnJoin(step)
		}
	}
	progress("looking for the servers")
	var pastProxy atomic.Bool
	fed, err := fetchFederation(ctx, func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if !errors.Is(err, ErrProxy) {
			pastProxy.Store(true)
		}
		return conn, err
	}, inv)
	if err == ErrUnreachable && cmp.Or(id.Proxy, noProxy) != noProxy && !pastProxy.Load() {
		err = ErrProxy
	}
	if err != nil {
		return err
	}
	if err := create(cfg, fed, id); err != nil {
		return err
	}
	c := &Client{fed: fed, id: id, folder: cfg.Folder, dial: dial, webSocket: cfg.WebSocket}
	if c.state, err = readState(cfg.Folder, id); err != nil {
		return err
	}
	progress("the servers are the ones that the invitation names; asking them to let you in")
	known := c.state.Moves
	number, err := c.enrol(ctx)
	if err == errTooFew && c.state.Moves != known {
		number, err = c.enrol(ctx) // the file was old, and a server has said where the others are
	}
	for c.enterEra() && err == errTooFew {
		number, err = c.enrol(ctx)
	}
	if err != nil {
		return err
	}
	c.state.Number, c.state.Confirmed = number, true
	return c.save()
}

// Create is [Join] for those who have the federation file. It connects to
// nothing: the client enrols when it first runs.
func Create(cfg Config, fed *federation.Federation, inv *federation.Invitation) error {
	if !inv.Pins(fed) {
		return errors.New("the invitation is for another federation, or a later era of it: check the federation file with your newsroom")
	}
	if _, err := dialer(nil, cfg.Proxy); err != nil {
		return err
	}
	id, err := newIdentity(cfg, inv)
	if err != nil {
		return err
	}
	return create(cfg, fed, id)
}

// newIdentity keeps the key of an earlier try, on which an invitation may
// already have been spent.
func newIdentity(cfg Config, inv *federation.Invitation) (*folder.Identity, error) {
	if err := CheckPassphrase(cfg.Passphrase); err != nil {
		return nil, err
	}
	id, err := readIdentity(cfg.Folder, cfg.Passphrase)
	if errors.Is(err, ErrNotJoined) {
		id = &folder.Identity{Federation: inv.Federation}
		_, id.Key, err = ed25519.GenerateKey(nil)
	} else if err == nil {
		state, stateErr := readState(cfg.Folder, id)
		if stateErr != nil || state.Confirmed || id.Federation != inv.Federation {
			err = errors.New("the folder already holds a client: start it with lanternwall client, or join in another folder")
		}
	}
	if err != nil {
		return nil, err
	}
	id.Enrolment, id.Reads = inv.Enrol(id.Key).Bytes(), cfg.Read
	id.Proxy = cmp.Or(cfg.Proxy, id.Proxy)
	return id, nil
}

// create writes a folder. The identity comes last, and makes it a client's.
func create(cfg Config, fed *federation.Federation, id *folder.Identity) error {
	state, err := readState(cfg.Folder, id)
	if err != nil {
		state = new(folder.State) // left by a try that got no further, with another key
	}
	if err := cfg.Folder.WriteFile(folder.FederationFile, fed.Marshal()); err != nil {
		return err
	}
	if err := cfg.Folder.WriteFile(folder.OutboxFile, id.SealState(state)); err != nil {
		return err
	}
	return cfg.Folder.WriteFile(folder.IdentityFile, id.Seal(cfg.Passphrase))
}

// fetchFederation returns the federation that has the invitation's ID, with the
// latest era and the newest addresses in any copy of its file. It waits for all the copies, because
// the quick ones may be old.
func fetchFederation(ctx context.Context, dial wire.DialFunc, inv *federation.Invitation) (*federation.Federation, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	type answer struct {
		fed *federation.Federation
		err error
	}
	answers := make(chan answer)
	for _, url := range inv.URLs {
		go func() {
			fed, err := federation.Parse(fetch(ctx, dial, url+"/federation.toml"))
			answers <- answer{fed, err}
		}()
	}
	var newest *federation.Directory
	var forked error
	failure := ErrUnreachable
	for range inv.URLs {
		switch a := <-answers; {
		case errors.Is(a.err, federation.ErrUnsigned):
			failure = fmt.Errorf("the invitation leads to a false federation file (%w): do not go on, and ask for another invitation", a.err)
		case a.err != nil:
		case !inv.Pins(a.fed):
			failure = errors.New("the servers show another federation than the invitation names: do not go on, and tell your newsroom")
		case newest == nil:
			newest = federation.NewDirectory(a.fed)
		default:
			forked = cmp.Or(forked, newest.Merge(a.fed))
		}
	}
	if forked != nil {
		return nil, forked
	}
	if newest == nil {
		return nil, failure
	}
	return newest.Federation(), nil
}

// A claim is what one server says of an enrolment.
type claim struct {
	number uint32
	err    error
}

var errTooFew = errors.New("too few servers answered to finish joining: run the same command again later; the invitation is not lost")

// enrol asks every server to enrol the client, and returns what three agree on.
func (c *Client) enrol(ctx context.Context) (uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, enrolTimeout)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()

	claims := make(chan claim, federation.Size)
	for server := 1; server <= federation.Size; server++ {
		asking.Go(func() { claims <- c.enrolAt(ctx, server) })
	}
	count := make(map[claim]int)
	for range federation.Size {
		said := <-claims
		if count[said]++; count[said] == session.Believed && said.err != ErrUnreachable {
			return said.number, said.err
		}
	}
	return 0, errTooFew
}

// enrolAt returns what one server says.
func (c *Client) enrolAt(ctx context.Context, server int) claim {
	conn, err := c.reach(ctx, c.dial, c.id.Key, server)
	if err != nil {
		return claim{err: ErrUnreachable}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for asked := false; err == nil; {
		var m wire.Message
		m, err = conn.Receive(wire.Small)
		switch m := m.(type) {
		case *wire.Refusal:
			return claim{err: session.Refusals[m.Reason]}
		case *wire.Status:
			if m.Standing == wire.Enrolled {
				return claim{number: m.Client}
			} else if m.Standing == wire.Expired { // an earlier try got through, long ago
				err = conn.Send(&wire.Rejoin{Return: federation.NewReturn(c.fed, c.id.Key, m.Ticket)})
			} else if m.Standing != wire.Unknown {
				return claim{err: session.Complaint(m)}
			} else if !asked {
				asked, err = true, conn.Send(&wire.Enrol{Enrolment: c.id.Enrolment})
			}
		}
	}
	return claim{err: ErrUnreachable}
}
