package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	fetchTimeout = 45 * time.Second // allows for Tor
	enrolTimeout = 90 * time.Second
	maxAddress   = 300 // bytes: more than any host name and port
)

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
	copies, err := fetchFederation(ctx, dial, inv)
	if err != nil {
		return err
	}
	id.Addresses = otherAddresses(copies)
	if err := create(cfg, copies[0], id); err != nil {
		return err
	}
	c := &Client{fed: copies[0], id: id, folder: cfg.Folder, dial: dial}
	if c.state, err = readState(cfg.Folder, id); err != nil {
		return err
	}
	if c.state.Number, err = c.enrol(ctx); err != nil {
		return err
	}
	c.state.Confirmed = true
	return c.save()
}

// otherAddresses returns the client addresses on which later copies of the
// federation file differ from the first. The ID leaves out addresses, so a hostile
// server can give wrong ones. One of the three copies is honest; keeping all
// keeps that one.
func otherAddresses(copies []*federation.Federation) (others [federation.Size][]string) {
	for _, fed := range copies[1:] {
		for i, s := range fed.Servers {
			known := s.ClientAddress == copies[0].Servers[i].ClientAddress || slices.Contains(others[i], s.ClientAddress)
			if !known && len(s.ClientAddress) < maxAddress {
				others[i] = append(others[i], s.ClientAddress)
			}
		}
	}
	return others
}

// Create is [Join] for those who have the federation file. It connects to
// nothing: the client enrols when it first runs.
func Create(cfg Config, fed *federation.Federation, inv *federation.Invitation) error {
	if fed.ID() != inv.Federation {
		return errors.New("the invitation is for another federation: check the federation file with your newsroom")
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
	id.Enrolment = inv.Enrol(id.Key).Bytes()
	id.Proxy, id.Addresses = cmp.Or(cfg.Proxy, id.Proxy), [federation.Size][]string{}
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

// fetchFederation returns the copies of the federation file that have the
// invitation's ID, and at least one. It waits for all: the quick ones may be the
// two hostile servers', with nothing but their own relays for addresses.
func fetchFederation(ctx context.Context, dial wire.DialFunc, inv *federation.Invitation) ([]*federation.Federation, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	web := &http.Client{
		Transport:     &http.Transport{DialContext: dial, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	answers := make(chan *federation.Federation)
	for _, url := range inv.URLs {
		go func() { answers <- fetchCopy(ctx, web, url+"/federation.toml") }()
	}
	var copies []*federation.Federation
	failure := ErrUnreachable
	for range inv.URLs {
		if fed := <-answers; fed != nil && fed.ID() == inv.Federation {
			copies = append(copies, fed)
		} else if fed != nil {
			failure = errors.New("the servers show another federation than the invitation names: do not go on, and tell your newsroom")
		}
	}
	if len(copies) == 0 {
		return nil, failure
	}
	return copies, nil
}

// fetchCopy returns the federation file at url, or nil.
func fetchCopy(ctx context.Context, web *http.Client, url string) *federation.Federation {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := web.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	file, err := io.ReadAll(io.LimitReader(response.Body, federation.MaxFile))
	if err != nil {
		return nil
	}
	fed, _ := federation.Parse(file)
	return fed
}

// A claim is what one server says of an enrolment.
type claim struct {
	number uint32
	err    error
}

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
	return 0, errors.New("too few servers answered to finish joining: run the same command again later; the invitation is not lost")
}

// enrolAt returns the first claim heard at any of a server's addresses.
func (c *Client) enrolAt(ctx context.Context, server int) claim {
	addresses := c.addresses(server)
	claims := make(chan claim, len(addresses))
	for _, address := range addresses {
		go func() { claims <- c.enrolVia(ctx, server, address) }()
	}
	for range addresses {
		if said := <-claims; said.err != ErrUnreachable {
			return said
		}
	}
	return claim{err: ErrUnreachable}
}

func (c *Client) enrolVia(ctx context.Context, server int, address string) claim {
	conn, err := wire.Dial(ctx, c.dial, address, c.id.Key, c.fed.Server(server).Identity)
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
			} else if m.Standing != wire.Unknown {
				return claim{err: session.Complaint(m)}
			} else if !asked {
				asked, err = true, conn.Send(&wire.Enrol{Enrolment: c.id.Enrolment})
			}
		}
	}
	return claim{err: ErrUnreachable}
}
