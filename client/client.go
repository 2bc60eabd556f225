// Package client takes part in a Lanternwall bulletin, and posts to it.
//
// [Join] spends an invitation and sets up a [Folder]. From then on, [Open] the
// folder and keep [Client.Run] running: it sends an encrypted table every round,
// whether or not there is anything to say. [Client.Post] puts a text in one of
// those tables, and [Config.OnEvent] hears how it fares.
//
// Nothing that a client sends, fetches or writes to disk differs in size, timing
// or destination between a round with a post and one without. That protects
// nobody who connects only to post, so run the client whenever the machine is on.
//
// Run a program that uses this package as the command runs itself, with
// GODEBUG=clobberfree=1,gcshrinkstackoff=1,asyncpreemptoff=1. Without that,
// keys that open earlier rounds linger in freed memory.
//
// # Reading the code
//
// The rules are in docs/protocol.md, "The client", and each of its parts has a file:
//
//	join.go     Joining
//	queue.go    The outbox: the only code that sees a post
//	records.go  Following the bulletin
//	entry.go    Choosing an entry
//	submit.go   Getting into a round
//	clock.go    The client's clock
//	folder.go   The client's folder
//
// The loop in session.go applies the rules, in the terms that link.go defines.
// While it runs, socket.go does all the talking.
package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Config is what a client needs. Only Folder is required.
type Config struct {
	Folder     Folder
	Passphrase string // locks a new folder, and opens a locked one

	// Proxy is a URL like socks5://127.0.0.1:9050. Every connection and name
	// look-up then goes through it, or fails. The folder remembers it, so that
	// leaving it out later cannot expose the client; "none" makes it forget.
	Proxy string
	// Dial opens TCP connections, to the proxy if there is one.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	// OnEvent is called for each event in turn. It runs apart from the client's
	// own work, which it cannot delay, and may call the client's methods.
	OnEvent func(Event)
}

// A Client is one member of the crowd. Its methods may be called concurrently.
type Client struct {
	fed    *federation.Federation
	id     *folder.Identity
	folder Folder
	dial   wire.DialFunc
	events events

	started        atomic.Bool
	sent, received atomic.Int64

	// mu is never held across I/O. Other goroutines than Run's change nothing
	// in state but to add to its outbox.
	mu      sync.Mutex
	state   *folder.State
	unsaved []PostID // accepted, and in no image on disk yet
	stopped bool
	status  Status
}

// Open reads a folder made by [Join] or [Create]. It connects to nothing.
func Open(cfg Config) (*Client, error) {
	id, err := readIdentity(cfg.Folder, cfg.Passphrase)
	if err != nil {
		return nil, err
	}
	c := &Client{id: id, folder: cfg.Folder, events: events{deliver: cfg.OnEvent}}
	if c.fed, err = readFederation(cfg.Folder, id); err != nil {
		return nil, err
	}
	if c.state, err = readState(cfg.Folder, id); err != nil {
		return nil, err
	}
	proxy := cmp.Or(cfg.Proxy, id.Proxy)
	if c.dial, err = dialer(cfg.Dial, proxy); err != nil {
		return nil, err
	}
	if proxy != id.Proxy {
		id.Proxy = proxy
		if err := cfg.Folder.WriteFile(folder.IdentityFile, id.Seal(cfg.Passphrase)); err != nil {
			return nil, err
		}
	}
	c.status = Status{Enrolled: c.state.Confirmed, Number: c.state.Number, Proxied: proxy != "" && proxy != noProxy}
	return c, nil
}

// Federation returns the federation that the client belongs to.
func (c *Client) Federation() *federation.Federation { return c.fed }

// Run takes part in every round until ctx ends. Nothing that servers say or do
// makes it return: see [Client.Status] for what is wrong. Before returning it
// writes the queue to the folder, and delivers the last events. It may be called
// once; to start again, open the folder again.
func (c *Client) Run(ctx context.Context) error {
	if c.started.Swap(true) {
		return errors.New("client: Run called twice")
	}
	newSession(ctx, c).run()
	c.mu.Lock()
	c.stopped, c.status.Entry = true, 0
	c.mu.Unlock()
	err := c.save() // with or without posts, like every other write
	c.events.wait()
	return err
}
