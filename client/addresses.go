package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file follows servers that move (docs/protocol/federation.md, "Moving"). What it
// learns is kept in the folder's state, so it causes no write of its own.

const (
	// maxMoves is how many Moved messages a connection may bring at once: as many as the
	// ledger lets all seven servers make. Each period allows one more.
	maxMoves = 4 * federation.Size

	// maxHandshakeBytes is how many bytes are read from a server that is only to send a Status, or
	// to enrol the client. An honest server sends under 12 KiB, when all seven have moved.
	maxHandshakeBytes = 32 << 10

	// moveCheckRounds is how many rounds pass between two calls of checkForMoves.
	moveCheckRounds  = 1000
	moveCheckTimeout = 45 * time.Second // allows for Tor
)

// newestAddresses returns a server's newest known addresses.
func (c *Client) newestAddresses(server int) folder.Move {
	c.mu.Lock()
	defer c.mu.Unlock()
	card := c.fed.Server(server)
	if learned := c.state.Moves[server-1]; learned.Version > card.Version {
		return learned
	}
	return folder.Move{Version: card.Version, Address: card.ClientAddress, URL: card.URL}
}

// address returns what to dial for a server.
func (c *Client) address(server int) string {
	where := c.newestAddresses(server)
	if c.webSocket {
		return where.URL
	}
	return where.Address
}

// applyMove verifies and stores a server's new addresses, whichever server reported them.
func (c *Client) applyMove(m *wire.Moved) error {
	server := int(m.Server)
	a, err := federation.ParseAddresses(m.Addresses)
	if err != nil || a.Version <= c.newestAddresses(server).Version {
		return err
	}
	if err := c.fed.Server(server).VerifyAddresses(a); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if known := &c.state.Moves[server-1]; a.Version > known.Version {
		*known = folder.Move{Version: a.Version, Address: a.ClientAddress, URL: a.URL}
	}
	return nil
}

// dialServer connects to a server at its newest address. At most limit bytes are read from it.
// For spare, see [wire.ClientPort].
func (c *Client) dialServer(
	ctx context.Context, dial wire.DialFunc, key ed25519.PrivateKey, server int, limit int64, spare bool,
) (wire.Conn, error) {
	address, port := c.address(server), wire.ClientPortOf(c.fed, server)
	port.Next, port.Spare = c.firstUnverified, spare
	conn, err := port.Dial(ctx, wire.LimitReads(dial, limit), address, key)
	fetchEra := func() { c.fetchEra(ctx, dial, address) }
	if errors.Is(err, wire.ErrWrongKey) {
		fetchEra() // another server may have taken the seat
	} else if newest := c.newest.Load(); errors.Is(err, wire.ErrExpired) && newest != nil {
		// The front's server may have an old disk, and must not sign those rounds again.
		c.fetchEra(ctx, dial, address, new(wire.Head(newest.Head(c.fed))))
	}
	if err != nil {
		return nil, err
	}
	return &filteringConn{conn, c, server, address, fetchEra, rate.NewLimiter(rate.Every(c.fed.Pace()), maxMoves)}, nil
}

// firstUnverified returns the round after the newest that the client knows to be out.
func (c *Client) firstUnverified() uint64 {
	if newest := c.newest.Load(); newest != nil {
		return newest.Record.Number + 1
	}
	return c.resumedAt
}

// A filteringConn handles each Moved and Era message that a server sends, and passes on the rest.
type filteringConn struct {
	wire.Conn
	client   *Client
	server   int
	address  string // that was dialled
	fetchEra func()
	limiter  *rate.Limiter
}

var errMoved = errors.New("the server has left this address")

// Receive fails once the server is known to be elsewhere. Whoever has its old
// address now may be relaying, in order to watch the client or to cut it off.
func (c *filteringConn) Receive(limit int) (wire.Message, error) {
	for {
		m, err := c.Conn.Receive(limit)
		if era, ok := m.(*wire.Era); ok {
			if known := uint32(c.client.fed.Era()); era.Number == known && c.limiter.Allow() {
				continue
			} else if era.Number > known {
				c.fetchEra()
			}
			return nil, errOtherEra
		}
		moved, isMove := m.(*wire.Moved)
		switch {
		case err != nil:
			return nil, err
		case !isMove && c.client.address(c.server) != c.address:
			return nil, errMoved
		case !isMove:
			return m, nil
		case !c.limiter.Allow():
			return nil, errors.New("too many moves")
		}
		if err := c.client.applyMove(moved); err != nil {
			return nil, err
		}
	}
}

// A moveCheckSchedule says when to call checkForMoves: once in moveCheckRounds rounds, at an offset that
// no server knows.
type moveCheckSchedule struct{ offset, last uint64 }

// newMoveCheckSchedule hashes the seed, because servers see the schedule that also comes from it.
func newMoveCheckSchedule(seed [32]byte) *moveCheckSchedule {
	hash := sha256.Sum256(append([]byte("lanternwall/v1 look around"), seed[:]...))
	return &moveCheckSchedule{offset: binary.BigEndian.Uint64(hash[:]) % moveCheckRounds}
}

// due takes the round that is filling, or 0 if that is not known.
func (l *moveCheckSchedule) due(round uint64) bool {
	due := l.last != 0 && (round+l.offset)/moveCheckRounds > (l.last+l.offset)/moveCheckRounds
	l.last = max(l.last, round)
	return due
}

// checkForMoves waits for every server's first Status, which comes after the server's Moved
// messages. Otherwise an entry could keep quiet about moves until it was the client's only way in.
// Each connection has a new key, so no server learns which client is checking. It leaves out
// the servers that the checks for drift sample, since those send their moves about once an hour anyway.
func (n *network) checkForMoves(sampled [federation.Size]bool) {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := n.dial(ctx, network, address)
		discard := &socket{deliver: func(wire.Message, error) bool { return true }}
		return &meteredConn{Conn: conn, client: n.Client, socket: discard}, err
	}
	for server := 1; server <= federation.Size; server++ {
		if sampled[server-1] {
			continue
		}
		n.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, moveCheckTimeout)
			defer cancel()
			_, key, _ := ed25519.GenerateKey(nil) // it never fails
			if conn, err := n.dialServer(ctx, dial, key, server, maxHandshakeBytes, false); err == nil {
				context.AfterFunc(ctx, func() { conn.Close() })
				conn.Receive(wire.MaxStatus)
			}
		})
	}
}
