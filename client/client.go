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
// The rules for when and to whom the client speaks are in internal/client/session,
// and this package is the I/O around them: the loop in client.go, the sockets in
// socket.go, and in queue.go and save.go the only code that sees a post. join.go joins,
// addresses.go follows servers that move, and era.go follows servers that are replaced.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

const noProxy = "none"

// Config is what a client needs. Only Folder is required.
type Config struct {
	Folder Folder
	// A passphrase keeps the key and the waiting posts from whoever copies the folder. There is no
	// gain to measure. There is none by default, because a locked client cannot start unattended, and
	// a lost passphrase loses the folder. Set one if others could get at the machine. See "The folder,
	// and the passphrase" in journal/browser.md.
	Passphrase string // locks a new folder, if it passes [CheckPassphrase], and opens a locked one

	// Read asks that a new client be sent every round's posts. Only [Join] and [Create] look at
	// Read, and the choice cannot be changed later: someone who began to read just after posting
	// would have shown who posted.
	//
	// A reader sees the posts without visiting a site, where a visit could give it away. It is off for
	// the bytes: in one drill a client was sent 48,712 bytes a round with the posts. Without, it is
	// under 1,000. Turn it on for someone who wants to read, and has the data to spare. See "What a client
	// receives" in journal/outbox.md.
	Read bool

	// Proxy is a URL like socks5://127.0.0.1:9050. Every connection and name
	// look-up then goes through it, or fails. The folder remembers the proxy, so that leaving Proxy
	// empty later cannot expose the client. "none" makes the folder forget.
	//
	// A proxy hides the client's address from the servers, and the servers' from the local network.
	// Neither that gain nor the delay through Tor was measured. There is none by default, because the
	// user must run one. Set it if being seen to take part is itself a risk. See
	// journal/bugs/bug-24-source-traces.md.
	Proxy string
	// WebSocket reaches the servers through their web ports, for networks on which
	// only port 443 is open. It is as safe: the client's own TLS goes inside.
	//
	// It gains only a way in, and no gain was measured. It is off because it costs a server more: up
	// to 87 KB for a hostile connection, against 51 KB (journal/budgets.md). Turn it on if the client
	// ports are blocked. See "The way in to a server" in journal/browser.md.
	WebSocket bool
	// Dial opens TCP connections, to the proxy if there is one.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	// Guards are what [Client.Post] makes a post wait for. They are on unless set to [Unguarded].
	Guards Guards

	// Autosave makes the client save new posts and cancellations every three seconds, and
	// not only once a round. Set it if a person waits to hear that a post is safe. It costs
	// a write of 4 KB each time, whether or not there is anything to save. That person also gets time
	// to cancel after each start or sleep: see [Status.GraceUntil].
	//
	// With it, 360 interruptions of browsers lost no post that had been shown as waiting. It is off
	// because it triples the writing to disk, from 118 MB a day to 346 MB. The page turns it on. See
	// "Saving between rounds" in journal/outbox.md.
	Autosave bool

	// OnJoin is told, in a sentence, of each step that [Join] begins.
	OnJoin func(step string)

	// OnEvent is called for each event in turn. It runs on its own goroutine, cannot delay the
	// client, and may call the client's methods.
	OnEvent func(Event)
}

// A Client is one member of the crowd. Its methods may be called concurrently.
type Client struct {
	fed    *federation.Federation
	id     *folder.Identity
	folder Folder
	dial   wire.DialFunc
	events eventQueue
	guards Guards

	webSocket, autosaves bool

	started        atomic.Bool
	sent, received atomic.Int64
	newest         atomic.Pointer[record.Brief] // of the latest record verified since Open, or nil
	recent         atomic.Pointer[Recent]       // nil unless the posts are kept

	lostOutbox bool   // the folder had none at Open
	wasAdrift  bool   // the last run had no record
	resumedAt  uint64 // the first round whose record the folder lacked then

	// Only Run's goroutine uses these.
	unsent uint64      // see [session.Queue]
	keys   folder.Keys // from the folder, until the first session has them

	writeMu sync.Mutex // is held for a write of the outbox file, and taken before mu

	// mu is never held across I/O. Goroutines other than Run's change state only to add, cancel,
	// withdraw and sweep posts, and to note moves.
	mu      sync.Mutex
	state   *folder.State
	nextEra *federation.Federation // a later era than fed's, once one is proved
	unsaved []Event                // to be reported once the folder shows them to be true
	stopped bool
	status  Status

	lastWrite   *outboxWrite // the latest write that was begun
	buildCutOff time.Time    // of the next round that will be built; zero if none is known
	buildRound  uint64       // that round
	withdrawn   []uint64     // the posts in the queue that have had their Withdrawn event
	releases    []*release   // that the folder lacks
	autosaveErr error
	built       [2]builtRound // the last rounds built, by round modulo 2
	graceFrom   time.Time     // the last start or wake
	graceUntil  time.Time     // see [Status.GraceUntil]
}

// followsNone stands for the name of a last header that is not known.
var followsNone = [4]byte{1}

// Open reads a folder made by [Join] or [Create]. It connects to nothing.
func Open(cfg Config) (*Client, error) {
	id, err := readIdentity(cfg.Folder, cfg.Passphrase)
	if err != nil {
		return nil, err
	}
	c := &Client{
		id: id, folder: cfg.Folder, webSocket: cfg.WebSocket, events: eventQueue{deliver: cfg.OnEvent},
		guards: cfg.Guards, autosaves: cfg.Autosave, lastWrite: new(outboxWrite),
	}
	if c.fed, err = readFederation(cfg.Folder, id); err != nil {
		if neverReachedServers(cfg.Folder) {
			err = ErrNotJoined
		}
		return nil, err
	}
	finishRekeying(cfg.Folder, id, cfg.Passphrase) // failing that, either key opens the outbox
	if c.state, err = readState(cfg, id); err != nil {
		return nil, err
	}
	_, err = cfg.Folder.ReadFile(folder.OutboxFile)
	c.lostOutbox = errors.Is(err, fs.ErrNotExist)
	c.state.BegunAnew = c.state.BegunAnew || c.lostOutbox
	// A folder that does not know its last header follows none. Zeros would let it follow a copy's.
	c.state.LastHeader = cmp.Or(c.state.LastHeader, followsNone)
	c.state.UseFederation(c.fed) // the owner may have put a new file in the folder
	c.state.Outbox.UseRules(c.fed, random())
	c.wasAdrift, c.state.Adrift = c.state.Adrift, true
	keysFile, _ := cfg.Folder.ReadFile(folder.KeysFile) // failing that, they are fetched
	c.keys = id.OpenKeys(keysFile)
	c.unsent, c.resumedAt = c.state.Outbox.Unused(), c.state.Outbox.Resume()
	proxy := cmp.Or(cfg.Proxy, id.Proxy)
	proxied := proxy != "" && proxy != noProxy
	if c.state.Proxied && !proxied && cfg.Proxy == "" {
		return nil, errors.New("this client last used a proxy, but its file " + folder.IdentityFile +
			" is an older copy that names none: give --proxy again, or --proxy none to connect directly")
	}
	c.state.Proxied = proxied
	if c.dial, err = dialer(cfg.Dial, proxy); err != nil {
		return nil, err
	}
	if proxy != id.Proxy {
		id.Proxy = proxy
		if err := cfg.Folder.WriteFile(folder.IdentityFile, id.Seal(cfg.Passphrase)); err != nil {
			return nil, err
		}
	}
	c.status = Status{Enrolled: c.state.Confirmed, Number: c.state.Number, Reads: id.Reads, Proxied: proxied}
	c.status.Interrupted = c.state.HasChanges
	c.state.HasChanges = c.state.HasChanges && c.autosaves
	c.beginGrace()
	return c, nil
}

// Federation returns the federation that the client belongs to, in the newest
// era that it has entered.
func (c *Client) Federation() *federation.Federation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.fed
}

// Run takes part in every round until ctx ends. Nothing that servers say or do
// makes it return: see [Client.Status] for what is wrong. Before returning it
// writes the queue to the folder, and delivers the last events. It may be called
// once; to start again, open the folder again.
func (c *Client) Run(ctx context.Context) error {
	if c.started.Swap(true) {
		return errors.New("client: Run called twice")
	}
	var saving sync.WaitGroup
	if c.autosaves {
		c.autosave() // the folder is whole before any server is dialled
		saving.Go(func() { c.autosaveLoop(ctx) })
	}
	for next := c.runSession(ctx, c.state.Outbox.Resume(), false); c.enterEra(); {
		next = c.runSession(ctx, next, true)
	}
	saving.Wait()
	c.mu.Lock()
	c.stopped, c.status.Entry, c.state.HasChanges = true, 0, false // no changes follow the last write
	c.mu.Unlock()
	err := c.save() // with or without posts, like every other write
	c.events.wait()
	return err
}

// runSession steps a session, at each event and at each time that the session asks for, until ctx
// or the era ends. runSession takes and returns the first round whose record is still needed.
func (c *Client) runSession(ctx context.Context, resume uint64, newEra bool) uint64 {
	ctx, hangUp := context.WithCancel(ctx)
	hooks := trace.From(ctx)
	n := &network{Client: c, ctx: ctx, hooks: hooks, incoming: make(chan session.Event)}
	q := &queue{Client: c, receipted: hooks.Receipted, firstUnsettled: resume}
	defer n.goroutines.Wait()
	defer hangUp()
	q.sender.Federation, q.sender.Key, q.sender.Life = c.id.Federation, c.id.Key, submission.Life(c.fed.Period)
	defer q.sender.Erase()
	cfg := session.Config{
		Federation: c.fed, Enrolment: c.id.Enrolment, Key: c.id.Key, Network: n, Queue: q, Filled: q.filled, Woke: q.woke, Over: q.recall,
		Number: c.state.Number, Confirmed: c.state.Confirmed, Resume: resume, NewEra: newEra, Reads: c.id.Reads,
		LostOutbox: c.lostOutbox && !newEra, BegunAnew: c.state.BegunAnew && !c.lostOutbox,
		Lacking: c.lacking(), Receipted: slices.Clone(c.state.Receipted[:]), Settled: c.state.Settled, Fetched: q.keepKeys,
		Proxied: c.state.Proxied, Pause: c.pause(), CameLate: c.newest.Load() == nil, Adrift: c.wasAdrift && c.state.Adrift,
	}
	if c.state.LastHeader != followsNone {
		cfg.LastHeader = c.state.LastHeader
	}
	cfg.Keys, c.keys = c.keys, folder.Keys{}
	rand.Read(cfg.Seed[:])
	if hooks.Seed != nil {
		cfg.Seed = *hooks.Seed
	}
	s, timer := session.New(cfg, now(hooks)), time.NewTimer(0)
	defer timer.Stop()
	moveChecks := newMoveCheckSchedule(cfg.Seed)
	for ctx.Err() == nil && !c.eraIsOver() {
		var e session.Event
		select {
		case e = <-n.incoming:
		case <-timer.C:
		case <-ctx.Done():
			return q.firstUnsettled
		}
		status, wake := s.Step(now(hooks), e)
		c.updateStatus(status)
		s.StepEnded(time.Now())
		c.newest.Store(cmp.Or(status.Newest, c.newest.Load()))
		if moveChecks.due(status.Round) {
			n.checkForMoves(status.Sampled)
		}
		timer.Reset(time.Until(wake))
	}
	return q.firstUnsettled
}

func now(hooks trace.Hooks) session.Time {
	monotonic := time.Now()
	wall := monotonic
	if hooks.Wall != nil {
		wall = hooks.Wall()
	}
	return session.Time{Monotonic: monotonic, Wall: wall.Round(0), Slept: timeAsleep()}
}
