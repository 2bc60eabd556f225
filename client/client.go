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
// The rules are in docs/protocol.md, "The client".
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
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

var (
	// ErrFull is returned by [Client.Post] when 64 posts are waiting.
	ErrFull = outbox.ErrFull
	// ErrStopped is returned by [Client.Post] once [Client.Run] has ended.
	ErrStopped = errors.New("the client has stopped: start it again to post")
)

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

// A PostID names a post in events, across restarts too. It never leaves the
// client, and is never zero.
type PostID uint64

// Post accepts a text of 1 to 160 bytes, and returns at once. It causes no
// write and no message: the text is safe from a crash only after its [Queued]
// event, which comes with the next round's write. Posts go out one a round,
// oldest first, until each is published, which happens exactly once.
func (c *Client) Post(text string) (PostID, error) {
	id := PostID(max(random(), 1))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped {
		return 0, ErrStopped
	}
	if err := c.state.Outbox.Add(uint64(id), text); err != nil {
		return 0, err
	}
	c.unsaved = append(c.unsaved, id)
	c.events.add(Event{Kind: Accepted, Post: id})
	return id, nil
}

// A Waiting post is one that has not been seen published.
type Waiting struct {
	ID   PostID
	Text string
}

// Waiting returns the queue, oldest first.
func (c *Client) Waiting() (queue []Waiting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.state.Outbox.Posts() {
		queue = append(queue, Waiting{PostID(p.ID), p.Text})
	}
	return queue
}

// save writes an image of the whole queue.
func (c *Client) save() error {
	c.mu.Lock()
	file, included := c.id.SealState(c.state), len(c.unsaved)
	c.mu.Unlock()
	if err := c.folder.WriteFile(folder.OutboxFile, file); err != nil {
		return fmt.Errorf("cannot write to the folder (%w): make room on its disk", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range c.unsaved[:included] {
		c.events.add(Event{Kind: Queued, Post: id})
	}
	c.unsaved = c.unsaved[included:]
	return nil
}

func random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Status is how the client is doing. None of it depends on the queue.
type Status struct {
	Enrolled bool
	Number   uint32 // the client's number in the ledger, if Enrolled
	Entry    int    // the server it is connected to, from 1 to 7, or 0
	Proxied  bool

	// Stalled means that the federation is publishing nothing for now.
	Stalled bool
	// Problem is anything else that keeps the client out of rounds. It keeps trying.
	Problem error

	// Round is the one now filling, if Terms has a deadline. The next table leaves
	// at Moment, if that is known, with any post accepted until just before.
	Round  uint64
	Terms  record.Terms
	Moment time.Time

	Crowd          int           // participants in the last round verified
	ClockError     time.Duration // add it to this machine's time to get the servers'
	Sent, Received int64         // bytes, since Open
}

// Status returns the client's status.
func (c *Client) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.status
	s.Sent, s.Received = c.sent.Load(), c.received.Load()
	return s
}
