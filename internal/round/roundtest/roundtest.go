// Package roundtest has a fake host, in which a test runs one server's rounds alone.
package roundtest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/roots/rootstest"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Round is the number of the round under test: the first that clients can submit to. Only this
// round has files and peers' feeds.
const Round = 2

// A Host is a fake log, peers, disk and monitor, around a real ledger. The test speaks for the log,
// the six peers and the clients, so it can say exactly one wrong thing.
type Host struct {
	rootstest.Disk
	T   *testing.T
	Fed *federationtest.Federation
	// Feeds has what each peer says about the round, by server number. Nil ends the connection.
	Feeds [1 + federation.Size]chan wire.Message
	// Reply answers every request but a subscription. It may be set before the rounds run.
	Reply func(from int, request wire.Message) []wire.Message
	// While DiskFull is set, Append waits.
	DiskFull atomic.Bool
	// OtherWriteFails is what Failing returns.
	OtherWriteFails atomic.Bool

	Mu      sync.Mutex // guards the fields below
	Ledger  *ledger.Ledger
	Files   map[string][]byte   // what Read returns; Write changes nothing
	ReadErr error               // and its error
	Records map[string][][]byte // what Load returns, and Append adds to

	// What the server has done.
	Submitted     []ledger.Statement
	HungUp        []int // the peers whose feeds it has left
	Rejected      int
	Repaired      int
	SawCorruption bool
	lies          []string
}

// NewHost returns a host whose ledger is new.
func NewHost(t *testing.T, fed *federationtest.Federation) *Host {
	h := &Host{
		T: t, Fed: fed, Ledger: ledger.New(fed.Federation),
		Files: map[string][]byte{}, Records: map[string][][]byte{},
	}
	for i := range h.Feeds {
		h.Feeds[i] = make(chan wire.Message, 8)
	}
	return h
}

// Config returns a server's configuration. The caller adds the kind, the secret and the archive.
func (h *Host) Config(server int) round.Config {
	return round.Config{
		Federation: h.Fed.Federation, Key: h.Fed.Key(server), Scheduler: new(wait.Scheduler), Clock: time.Now,
		Log: h, Peers: h, Disk: h, Monitor: h,
	}
}

// Do runs f with Mu held.
func (h *Host) Do(f func()) {
	h.Mu.Lock()
	defer h.Mu.Unlock()
	f()
}

// Apply applies a block in which each of the servers says the same, and returns that block.
func (h *Host) Apply(e ledger.Statement, servers ...int) (block []ledger.Signed) {
	for _, n := range servers {
		block = append(block, ledger.Signed{From: n, Statement: e})
	}
	h.Do(func() { h.Ledger.Apply(time.Now(), block) })
	return block
}

// ClientKey returns a client's key, which is the same in every process.
func ClientKey(client uint32) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", client))
}

// Enrolment returns the statement that enrols a client with its [ClientKey].
func (h *Host) Enrolment(client uint32) ledger.Enrol {
	return ledger.Enrol{Enrolments: []federation.Enrolment{h.Fed.Invite(client).Enrol(ClientKey(client))}}
}

// WantLies checks which lies the server has reported, as in "2 share".
func (h *Host) WantLies(want ...string) {
	h.T.Helper()
	var got []string
	h.Do(func() { got = slices.Compact(slices.Sorted(slices.Values(h.lies))) })
	if !slices.Equal(got, want) {
		h.T.Errorf("it has named %q, want %q", got, want)
	}
}

// A SendFunc is a [wire.Sender] that never fails.
type SendFunc func(wire.Message)

func (f SendFunc) Send(m wire.Message) error { f(m); return nil }
func (f SendFunc) Close() error              { return nil }

// A Conn is a client's connection. The client says what is in Says, and then hangs up.
type Conn struct {
	Says []wire.Message

	mu    sync.Mutex
	heard []wire.Message
}

// Heard returns what the client has been sent.
func (c *Conn) Heard() []wire.Message {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.heard)
}

func (c *Conn) Send(m wire.Message) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard = append(c.heard, m)
	return nil
}

func (c *Conn) Receive(int) (m wire.Message, err error) {
	if len(c.Says) == 0 {
		return nil, io.EOF
	}
	m, c.Says = c.Says[0], c.Says[1:]
	return m, nil
}

func (*Conn) SetReadDeadline(time.Time) error { return nil }

// The log.

func (h *Host) View(f func(*ledger.Ledger)) { h.Do(func() { f(h.Ledger) }) }
func (h *Host) CaughtUp() bool              { return true }

func (h *Host) Submit(statement []byte) {
	signed := must.Get(ledger.Parse(h.Fed.Federation, statement))
	h.Do(func() { h.Submitted = append(h.Submitted, signed.Statement) })
}

// The peers.

// Truncated stands for a message that breaks off, in a feed or a reply.
var Truncated = &wire.Data{Bytes: []byte("truncated")}

func (h *Host) Call(ctx context.Context, to int, request wire.Message, _ int, handle func(wire.Message) error) error {
	deliver := func(m wire.Message) error {
		if m == Truncated {
			_, err := wire.Read(strings.NewReader("\x05\x00"), wire.MaxControlMessage)
			return err
		}
		if _, done := m.(*wire.Done); done { // so a peer can reply with nothing
			return nil
		}
		return handle(m)
	}
	if subscribe, ok := request.(*wire.Subscribe); ok {
		return h.deliverFeed(ctx, to, subscribe.Round, deliver)
	}
	var replies []wire.Message
	if h.Reply != nil {
		replies = h.Reply(to, request)
	}
	if len(replies) == 0 {
		return errors.New("no reply")
	}
	for _, m := range replies {
		if err := deliver(m); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) deliverFeed(ctx context.Context, peer int, n uint64, deliver func(wire.Message) error) error {
	feed := h.Feeds[peer]
	if n != Round {
		feed = nil
	}
	for {
		select {
		case m := <-feed:
			if m == nil {
				return nil
			}
			if err := deliver(m); err != nil {
				h.Do(func() { h.HungUp = append(h.HungUp, peer) })
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// The disk.

func (h *Host) Load(_ context.Context, n uint64, file string, size int) (records [][]byte, _ error) {
	if n == Round {
		h.Do(func() { records = slices.Clone(h.Records[file]) })
	}
	return slices.DeleteFunc(records, func(b []byte) bool { return size != 0 && len(b) != size }), nil
}

func (h *Host) Append(ctx context.Context, n uint64, file string, records ...[]byte) error {
	for h.DiskFull.Load() {
		if !wait.Sleep(ctx, round.Tick) {
			return ctx.Err()
		}
	}
	if n == Round {
		h.Do(func() { h.Records[file] = append(h.Records[file], records...) })
	}
	return nil
}

func (h *Host) Read(n uint64, file string) (data []byte, err error) {
	if n == Round {
		h.Do(func() { data, err = h.Files[file], h.ReadErr })
	}
	return data, err
}

func (h *Host) Erase(_ context.Context, floor, next uint64) error {
	h.Do(func() {
		maps.DeleteFunc(h.Files, func(file string, _ []byte) bool {
			return Round < floor && (Round < next || file != round.RecordFile)
		})
	})
	return nil
}

func (h *Host) Write(context.Context, uint64, string, []byte) error { return nil }
func (h *Host) Failing() bool                                       { return h.OtherWriteFails.Load() }

// The monitor.

func (h *Host) Lied(server int, about round.Lie, _ uint64) {
	h.Do(func() { h.lies = append(h.lies, fmt.Sprint(server, " ", about)) })
}

func (h *Host) Count(e round.Event) {
	h.Do(func() {
		switch e {
		case round.Rejected:
			h.Rejected++
		case round.Repaired:
			h.Repaired++
		}
	})
}

func (h *Host) Failed(_ uint64, what string, err error) { h.T.Errorf("cannot %s: %v", what, err) }
func (h *Host) Damaged(uint64, string)                  { h.Do(func() { h.SawCorruption = true }) }
func (h *Host) NotVouching(uint64, string)              {}
func (h *Host) GivingUp(uint64)                         {}
func (h *Host) Auditing() func()                        { return func() {} }
func (h *Host) Finished(*record.Round, round.Work)      {}
