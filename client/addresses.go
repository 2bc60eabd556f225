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

// This file follows servers that move (docs/protocol.md, "Moving"). What it
// learns is kept in the folder's state, so it causes no write of its own.

const (
	// maxMoves is how many Moved a connection may bring at once: as many as the
	// ledger lets all seven servers make. Each period allows one more.
	maxMoves = 4 * federation.Size

	// maxGreeting is how many bytes are read from a server that is only to greet or to
	// enrol the client. An honest one sends under 12 KiB, when all seven have moved.
	maxGreeting = 32 << 10

	// lookEvery is how many rounds pass between two looks around.
	lookEvery = 1000
	lookWait  = 45 * time.Second // allows for Tor
)

// whereabouts returns the newest that is known of where a server is.
func (c *Client) whereabouts(server int) folder.Move {
	c.mu.Lock()
	defer c.mu.Unlock()
	card := c.fed.Server(server)
	if learnt := c.state.Moves[server-1]; learnt.Version > card.Version {
		return learnt
	}
	return folder.Move{Version: card.Version, Address: card.ClientAddress, URL: card.URL}
}

// address returns what to dial for a server.
func (c *Client) address(server int) string {
	where := c.whereabouts(server)
	if c.webSocket {
		return where.URL
	}
	return where.Address
}

// learn takes in news of a move, from whichever server.
func (c *Client) learn(m *wire.Moved) error {
	server := int(m.Server)
	a, err := federation.ParseAddresses(m.Addresses)
	if err != nil || a.Version <= c.whereabouts(server).Version {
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

// reach connects to a server at its newest address. At most limit bytes are read from it.
func (c *Client) reach(
	ctx context.Context, dial wire.DialFunc, key ed25519.PrivateKey, server int, limit int64,
) (wire.Conn, error) {
	address := c.address(server)
	conn, err := wire.Dial(ctx, wire.LimitReads(dial, limit), address, key, c.fed.Server(server).Identity)
	askEra := func() { c.askEra(ctx, dial, address) }
	if errors.Is(err, wire.ErrWrongKey) {
		askEra() // the seat may have changed hands
	}
	if err != nil {
		return nil, err
	}
	return &learningConn{conn, c, server, address, askEra, rate.NewLimiter(rate.Every(c.fed.Period), maxMoves)}, nil
}

// A learningConn takes each Moved and Era out of what a server sends.
type learningConn struct {
	wire.Conn
	client  *Client
	server  int
	address string // that was dialled
	askEra  func()
	moves   *rate.Limiter
}

var errMoved = errors.New("the server has left this address")

// Receive fails once the server is known to be elsewhere. Whoever has its old
// address now may be relaying, in order to watch the client or to cut it off.
func (c *learningConn) Receive(limit int) (wire.Message, error) {
	for {
		m, err := c.Conn.Receive(limit)
		if era, ok := m.(*wire.Era); ok {
			if known := uint32(c.client.fed.Era()); era.Number == known && c.moves.Allow() {
				continue
			} else if era.Number > known {
				c.askEra()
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
		case !c.moves.Allow():
			return nil, errors.New("too many moves")
		}
		if err := c.client.learn(moved); err != nil {
			return nil, err
		}
	}
}

// A lookout says when to look around: once in lookEvery rounds, at a point that
// no server knows.
type lookout struct{ offset, last uint64 }

// newLookout hashes the seed, because servers see the schedule that also comes from it.
func newLookout(seed [32]byte) *lookout {
	hash := sha256.Sum256(append([]byte("lanternwall/v1 look around"), seed[:]...))
	return &lookout{offset: binary.BigEndian.Uint64(hash[:]) % lookEvery}
}

// due takes the round that is filling, or 0 if that is not known.
func (l *lookout) due(round uint64) bool {
	due := l.last != 0 && (round+l.offset)/lookEvery > (l.last+l.offset)/lookEvery
	l.last = max(l.last, round)
	return due
}

// lookAround hears every server's greeting, which comes after its news of moves.
// Otherwise an entry could keep quiet about them until it was the client's only
// way in. It uses a new key each time, so no server learns which client looked.
func (n *network) lookAround() {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := n.dial(ctx, network, address)
		return &meter{Conn: conn, client: n.Client, socket: &socket{deliver: func(wire.Message, error) bool { return true }}}, err
	}
	for server := 1; server <= federation.Size; server++ {
		n.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, lookWait)
			defer cancel()
			_, key, _ := ed25519.GenerateKey(nil) // it never fails
			if conn, err := n.reach(ctx, dial, key, server, maxGreeting); err == nil {
				context.AfterFunc(ctx, func() { conn.Close() })
				conn.Receive(wire.Small)
			}
		})
	}
}
