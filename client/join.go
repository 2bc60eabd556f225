package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	fetchTimeout = 45 * time.Second // allows for Tor
	enrolTimeout = 90 * time.Second
	// lastCopyTimeout is how long the last of an invitation's URLs gets after all the others.
	lastCopyTimeout = 10 * time.Second
	// redialDelay comes before a joining client follows a move, since a liar can move without end.
	redialDelay = time.Second
	// lastJoinPause comes before the third and last attempt to join.
	lastJoinPause = 2 * time.Second
	// stallPatience is how long a joining client waits at a stalled server. A change of era takes less.
	stallPatience = 15 * time.Second
)

// ErrProxy is returned by [Join] when not even the proxy can be reached.
var ErrProxy = errors.New("the proxy cannot be reached, so nothing was sent: start it, or check its address and port (Tor uses 9050, and Tor Browser 9150)")

var errProxyRefused = errors.New("the proxy refused this client, so nothing was sent: check the name and password in its URL, and that it speaks SOCKS5")

// ErrStalled is returned by [Join] when the servers answer, but cannot enrol anyone for now.
var ErrStalled = errors.New("the servers answer, but the bulletin is stalled and can let nobody in for now: try again later; the invitation is not lost")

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
	if id.Proxy != "" { // before the first dial, so that no later try can forget the proxy
		if err := cfg.Folder.WriteFile(folder.IdentityFile, id.Seal(cfg.Passphrase)); err != nil {
			return err
		}
	}
	// At a change of era all servers hang up.
	for began, pause := time.Now(), time.Second; ; pause *= 2 {
		err = join(ctx, cfg, inv, id, dial, lastCopyTimeout)
		if errors.Is(err, errLastCopy) {
			err = join(ctx, cfg, inv, id, dial, fetchTimeout)
		}
		unanswered := err == ErrTooFew || err == ErrUnreachable
		if !unanswered || pause > lastJoinPause || time.Since(began) >= fetchTimeout || !wait.Sleep(ctx, pause) {
			return err
		}
	}
}

// errLastCopy means that join gave up on one copy of the file, which may have had newer addresses.
var errLastCopy = errors.New("one copy of the federation file did not come")

// join is one attempt at [Join]. It waits lastWait for the last copy of the federation file.
func join(
	ctx context.Context, cfg Config, inv *federation.Invitation, id *folder.Identity,
	dial wire.DialFunc, lastWait time.Duration,
) error {
	progress := func(step string) {
		if cfg.OnJoin != nil {
			cfg.OnJoin(step)
		}
	}
	progress("looking for the servers")
	var passedProxy, refused atomic.Bool
	fed, cutShort, err := fetchFederation(ctx, func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if errors.Is(err, errProxyRefused) {
			refused.Store(true)
		} else if !errors.Is(err, ErrProxy) {
			passedProxy.Store(true)
		}
		return conn, err
	}, inv, lastWait)
	if err == ErrUnreachable && cmp.Or(id.Proxy, noProxy) != noProxy && !passedProxy.Load() {
		err = ErrProxy
	}
	if err == ErrProxy && refused.Load() {
		err = errProxyRefused
	}
	if err != nil {
		return err
	}
	if err := create(cfg, fed, id); err != nil {
		return err
	}
	c := &Client{fed: fed, id: id, folder: cfg.Folder, dial: dial, webSocket: cfg.WebSocket}
	if c.state, err = readState(cfg, id); err != nil {
		return err
	}
	c.state.UseFederation(fed)
	progress("the servers are the ones that the invitation names; asking them to let you in")
	number, err := c.enrol(ctx)
	for c.enterEra() && (err == ErrTooFew || err == ErrOtherVersion) {
		number, err = c.enrol(ctx)
	}
	if err == ErrTooFew && cutShort && ctx.Err() == nil {
		return errLastCopy
	} else if err != nil {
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
	if unlocked, noKey := readIdentity(cfg.Folder, ""); noKey == nil && neverReachedServers(cfg.Folder) {
		id, err = unlocked, nil // this try may add a passphrase
	}
	if errors.Is(err, ErrNotJoined) {
		id = new(folder.Identity)
	} else if err != nil {
		return nil, err
	}
	if id.Key == nil || id.Federation != inv.Federation && neverReachedServers(cfg.Folder) {
		id.Federation = inv.Federation
		_, id.Key, _ = ed25519.GenerateKey(nil) // it never fails
	} else if state, err := readState(cfg, id); err != nil || state.Confirmed || id.Federation != inv.Federation {
		return nil, errors.New("the folder already holds a client: start it with lanternwall client, or join in another folder")
	}
	id.Enrolment, id.Reads = inv.Enrol(id.Key).Bytes(), cfg.Read
	id.Proxy = cmp.Or(cfg.Proxy, id.Proxy)
	return id, nil
}

// neverReachedServers reports whether a folder lacks both files that [create] writes before the
// identity. An identity in such a folder only keeps the proxy of a join that failed.
func neverReachedServers(f Folder) bool {
	_, noFederation := f.ReadFile(folder.FederationFile)
	_, noOutbox := f.ReadFile(folder.OutboxFile)
	return errors.Is(noFederation, fs.ErrNotExist) && errors.Is(noOutbox, fs.ErrNotExist)
}

// create writes a folder. The identity file comes last, because a folder counts as a client's once
// it has that file and another.
func create(cfg Config, fed *federation.Federation, id *folder.Identity) error {
	state, err := readState(cfg, id)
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

// fetchFederation returns the federation that has the invitation's ID, with the latest era
// and the newest addresses in any copy of its file. It waits for all the copies, because the quick
// copies may be old. But once it has a valid copy and only one copy is still to come, it waits no
// more than lastWait. cutShort reports whether that time ran out.
func fetchFederation(
	ctx context.Context, dial wire.DialFunc, inv *federation.Invitation, lastWait time.Duration,
) (_ *federation.Federation, cutShort bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	type answer struct {
		fed *federation.Federation
		err error
	}
	answers := make(chan answer, len(inv.URLs))
	for _, url := range inv.URLs {
		go func() {
			fed, err := federation.ParseCopy(fetch(ctx, dial, url+"/federation.toml"), inv.Federation)
			answers <- answer{fed, err}
		}()
	}
	var newest *federation.Directory
	failure := ErrUnreachable
	for left := len(inv.URLs); left > 0 && ctx.Err() == nil; left-- {
		var lastCopyExpired <-chan time.Time
		if left == 1 && newest != nil {
			lastCopyExpired = time.After(lastWait)
		}
		var a answer
		select {
		case a = <-answers:
		case <-ctx.Done():
			continue
		case <-lastCopyExpired:
			return newest.Federation(), true, nil
		}
		switch {
		case errors.Is(a.err, federation.ErrUnsigned):
			failure = fmt.Errorf("the invitation leads to a false federation file (%w): "+
				"do not go on, and ask for another invitation", a.err)
		case errors.Is(a.err, federation.ErrOtherFederation), a.err == nil && !inv.Pins(a.fed):
			failure = errors.New("the servers show another federation than the invitation names: do not go on, and tell your newsroom")
		case a.err != nil:
		case newest == nil:
			newest = federation.NewDirectory(a.fed)
		default:
			if err := newest.Merge(a.fed); err != nil {
				return nil, false, err
			}
		}
	}
	if newest == nil {
		return nil, false, failure
	}
	return newest.Federation(), false, nil
}

// An enrolResult is what one server says of an enrolment.
type enrolResult struct {
	number uint32
	err    error
}

// ErrTooFew is returned by [Join] when some servers answer, but fewer than three agree.
var ErrTooFew = errors.New("too few servers answered to finish joining: run the same command again later; the invitation is not lost")

// enrol asks every server to enrol the client, and returns what three servers agree on. A slow
// server never delays acting on another server's Moved or Era message. A server that has moved is
// asked again at its new address, and proof of a later era ends the try.
func (c *Client) enrol(ctx context.Context) (uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, enrolTimeout)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()

	type answer struct {
		server int
		enrolResult
	}
	var servers [federation.Size]struct {
		address string // that was last dialled
		hangUp  context.CancelFunc
	}
	answers, pending := make(chan answer), 0
	results := make(map[int]enrolResult) // by server, so that none counts twice
	failure := func() error {
		if countAgreeing(results, enrolResult{err: ErrOtherVersion}) >= session.MinAgreeing {
			return ErrOtherVersion
		}
		return ErrTooFew
	}
	for !c.eraIsOver() {
		for i := range servers {
			s, address, pause := &servers[i], c.address(i+1), time.Duration(0)
			if s.address == address {
				continue
			} else if s.hangUp != nil {
				s.hangUp()
				pause = redialDelay
			}
			try, hangUp := context.WithCancel(ctx)
			s.address, s.hangUp = address, hangUp
			pending++
			requests.Go(func() {
				result := enrolResult{err: ErrUnreachable}
				if wait.Sleep(try, pause) {
					result = c.enrolAt(try, i+1)
				}
				select {
				case answers <- answer{i + 1, result}:
				case <-ctx.Done():
				}
			})
		}
		if pending == 0 {
			break
		}
		select {
		case <-ctx.Done():
			return 0, failure()
		case a := <-answers:
			pending--
			if a.err == ErrUnreachable {
				continue
			}
			results[a.server] = a.enrolResult
			// Three servers with another version do not keep the other four from answering.
			if a.err != ErrOtherVersion && countAgreeing(results, a.enrolResult) >= session.MinAgreeing {
				return a.number, a.err
			}
		}
	}
	return 0, failure()
}

func countAgreeing(results map[int]enrolResult, with enrolResult) (servers int) {
	for _, result := range results {
		if result == with {
			servers++
		}
	}
	return servers
}

// enrolAt returns what one server says.
func (c *Client) enrolAt(ctx context.Context, server int) enrolResult {
	conn, err := c.dialServer(ctx, c.dial, c.id.Key, server, maxHandshakeBytes, false)
	if errors.Is(err, wire.ErrOtherVersion) {
		return enrolResult{err: ErrOtherVersion}
	} else if err != nil {
		return enrolResult{err: ErrUnreachable}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var isStalled, gaveUp atomic.Bool
	patience := time.AfterFunc(stallPatience, func() {
		if gaveUp.Store(isStalled.Load()); gaveUp.Load() {
			conn.Close()
		}
	})
	defer patience.Stop()
	for asked := false; err == nil; {
		var m wire.Message
		m, err = conn.Receive(wire.MaxStatus)
		switch m := m.(type) {
		case *wire.Refusal:
			return enrolResult{err: session.Refusals[m.Reason]}
		case *wire.Status:
			if !isStalled.Swap(m.Stalled) && m.Stalled {
				patience.Reset(stallPatience)
			}
			if m.Standing == federation.Enrolled {
				return enrolResult{number: m.Client}
			} else if m.Standing == federation.Expired { // an earlier try got through, long ago
				err = conn.Send(&wire.Rejoin{RejoinRequest: federation.NewRejoinRequest(c.fed, c.id.Key, m.Ticket)})
			} else if m.Standing != federation.Unknown {
				return enrolResult{err: session.StatusError(m)}
			} else if !asked {
				asked, err = true, conn.Send(&wire.Enrol{Enrolment: c.id.Enrolment})
			}
		}
	}
	if gaveUp.Load() {
		return enrolResult{err: ErrStalled}
	}
	return enrolResult{err: ErrUnreachable}
}
