//go:build unix

package live_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A source is a client of seven real servers.
type source struct {
	*client.Client
	client.Memory
	t    *testing.T
	stop func()
	bend func(server int, m wire.Message) // if set, it may change what the client hears

	onlyTo int // if set, sending to any other server fails

	mu        sync.Mutex
	published map[client.PostID]uint64
	sent      bool                // a post has gone into a table in this run
	texts     []string            // of every round verified
	did       map[uint64][]string // by round: each write to disk and, for each upload, its messages
	synced    []string            // since the last offer
	round     uint64
}

func (s *source) WriteFile(name string, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.synced = append(s.synced, fmt.Sprint(name, len(data)))
	return s.Memory.WriteFile(name, data)
}

type recordingConn struct {
	wire.Conn
	s      *source
	server int
}

func (c *recordingConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	if c.s.bend != nil {
		c.s.bend(c.server, m)
	}
	return m, err
}

func (c *recordingConn) Send(m wire.Message) error {
	if c.s.onlyTo != 0 && c.server != c.s.onlyTo {
		return net.ErrClosed
	}
	var encoded bytes.Buffer
	wire.Write(&encoded, m)
	c.s.mu.Lock()
	_, isOffer := m.(*wire.Offer)
	upload, isUpload := m.(*wire.Upload)
	if (isOffer || isUpload) && len(c.s.synced) > 0 {
		c.s.round = c.s.Status().Round
		c.s.did[c.s.round], c.s.synced = c.s.synced, nil
	}
	if isUpload && upload.Deal != nil { // so that the round is not taken for a plain one
		c.s.did[c.s.round] = append(c.s.did[c.s.round], "deals")
	}
	c.s.did[c.s.round] = append(c.s.did[c.s.round], fmt.Sprintf("%T %d", m, encoded.Len()))
	c.s.mu.Unlock()
	return c.Conn.Send(m)
}

func (s *source) run(cfg client.Config) {
	s.published, s.sent, s.did = map[client.PostID]uint64{}, false, map[uint64][]string{}
	cfg.Folder, cfg.OnEvent = s, func(e client.Event) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if e.Kind == client.Published {
			s.published[e.Post] = e.Round
		} else if e.Kind == client.Sent {
			s.sent = true
		} else if e.Kind == client.Verified {
			for _, p := range e.Record.Posts {
				s.texts = append(s.texts, p.Text)
			}
		}
	}
	cfg.Guards = client.Unguarded
	s.Client = must.Get(client.Open(cfg))
	ctx, cancel := context.WithCancel(trace.With(context.Background(), &trace.Hooks{
		Conn: func(server int, _ ed25519.PrivateKey, c wire.Conn) wire.Conn {
			return &recordingConn{Conn: c, s: s, server: server}
		},
	}))
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	s.stop = sync.OnceFunc(func() { cancel(); <-done })
	s.t.Cleanup(s.stop)
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(3 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("never saw", what)
		}
	}
}

// publish posts a text, and returns its round after checking that it is there once.
func (s *source) publish(text string) (round uint64) {
	s.t.Helper()
	id := must.Get(s.Post(text))
	eventually(s.t, text, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		round = s.published[id]
		if round != 0 && slices.Index(s.texts, text) != len(s.texts)-1 {
			s.t.Errorf("the bulletin has %q", s.texts)
		}
		return round != 0
	})
	return round
}

// publishAndRestore backs up an outbox with a post, publishes the post, and then runs from the backup.
func (s *source) publishAndRestore() (id client.PostID, round uint64) {
	s.run(client.Config{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }})
	id = must.Get(s.Post("in the backup"))
	s.stop()
	backup := must.Get(s.Memory.ReadFile(folder.OutboxFile))
	s.run(client.Config{})
	eventually(s.t, "the post published", func() bool { return len(s.Waiting()) == 0 })
	s.stop()
	round = s.published[id]
	s.Memory.WriteFile(folder.OutboxFile, backup)
	s.run(client.Config{})
	return id, round
}

func join(t *testing.T, cfg client.Config, invitation *federation.Invitation) *source {
	s := &source{t: t}
	cfg.Folder, cfg.Read = &s.Memory, true
	if err := client.Join(t.Context(), cfg, invitation.String()); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestWithRealServers(t *testing.T) {
	slowtest.Mark(t)
	for tables, plain := range map[federation.Tables]int{
		federation.Factored: 2, // a sync and an upload
		federation.Whole:    4, // and an offer and a ciphertext
	} {
		t.Run(string(tables), func(t *testing.T) { testWithRealServers(t, startServers(t, tables), plain) })
	}
}

// Plain is how many things a client does in a round without trouble.
func testWithRealServers(t *testing.T, n *localnet.Net, plain int) {
	t.Run("an invitation works once", func(t *testing.T) {
		first := join(t, client.Config{}, n.Invite(1))
		if err := client.Join(t.Context(), client.Config{Folder: &first.Memory}, n.Invite(2).String()); err == nil {
			t.Error("joined twice in one folder")
		}
		second := client.Config{Folder: new(client.Memory)}
		if err := client.Join(t.Context(), second, n.Invite(1).String()); err != client.ErrUsed {
			t.Errorf("a used invitation: %v", err)
		}
		if err := client.Join(t.Context(), second, n.Invite(2).String()); err != nil {
			t.Errorf("another invitation in the same folder: %v", err)
		}
	})

	t.Run("a round looks the same with a post", func(t *testing.T) {
		writer, reader := join(t, client.Config{}, n.Invite(3)), join(t, client.Config{}, n.Invite(4))
		writer.run(client.Config{})
		reader.run(client.Config{})
		writer.publish("a first post, which may share its round with connecting")
		// A busy machine may make either fail over in a round, for which it sends more.
		for tries := 1; ; tries++ {
			round := writer.publish(fmt.Sprint("post ", tries))
			writer.mu.Lock()
			reader.mu.Lock()
			with, without := slices.Clone(writer.did[round]), slices.Clone(reader.did[round])
			reader.mu.Unlock()
			writer.mu.Unlock()
			if len(with) == plain && slices.Equal(with, without) {
				break
			} else if len(with) == len(without) && len(with) <= plain && !failedOver(with) && !failedOver(without) || tries == 10 {
				t.Fatalf("with a post: %q\nwithout: %q", with, without)
			}
		}
	})

	t.Run("a restored folder keeps its post", func(t *testing.T) {
		// Only the servers can tell it of the copy, unless one has yet to publish that round. The client then
		// fetches the round's digests, and may find its post there first. That proves nothing here, so another tries.
		for serial, kept := uint32(21), false; !kept; serial++ {
			if serial > 30 {
				t.Fatal("no post was kept")
			}
			s := &source{t: t}
			must.Get(0, client.Join(t.Context(), client.Config{Folder: &s.Memory}, n.Invite(serial).String()))
			id, first := s.publishAndRestore()
			eventually(t, "the post kept or gone", func() bool {
				queue := s.Waiting()
				kept = len(queue) > 0 && queue[0].Kept == client.Copied
				return kept || len(queue) == 0
			})
			if s.stop(); len(s.Waiting()) == 0 && s.published[id] != first {
				t.Fatalf("it was published in round %d, and again in round %d", first, s.published[id])
			}
			if s.sent { // recognising it afterwards would not call it back
				t.Fatal("it was sent again")
			}
		}
	})

	t.Run("a restored reader keeps or recognises its post", func(t *testing.T) {
		s := join(t, client.Config{}, n.Invite(20))
		id, first := s.publishAndRestore()
		// A reader that is sent that round recognises its post there, perhaps before three servers have answered.
		eventually(t, "the post kept or recognised", func() bool {
			queue := s.Waiting()
			return len(queue) == 0 || queue[0].Kept == client.Copied
		})
		s.stop()
		if len(s.Waiting()) == 0 {
			t.Logf("published in round %d, and seen in round %d", first, s.published[id])
			if s.published[id] != first {
				t.Error("it was published again")
			}
		}
	})

	t.Run("through a proxy", func(t *testing.T) { testProxy(t, n) })

	t.Run("with only the web ports open", func(t *testing.T) {
		cfg := client.Config{WebSocket: true, Dial: func(ctx context.Context, network, to string) (net.Conn, error) {
			if !slices.ContainsFunc(n.Federation.Servers[:], func(s federation.ServerCard) bool { return s.URL == "http://"+to }) {
				t.Errorf("dialled %s, which is no web port", to)
			}
			return new(net.Dialer).DialContext(ctx, network, to)
		}}
		s := join(t, cfg, n.Invite(7))
		s.run(cfg)
		s.publish("by WebSocket")
	})

	t.Run("two entries fail", func(t *testing.T) {
		s := join(t, client.Config{}, n.Invite(6))
		s.run(client.Config{})
		s.publish("before")
		killed := s.Status().Entry
		n.Server(killed).Kill()
		s.publish("with one killed")
		paused := n.Server(s.Status().Entry)
		paused.Signal(syscall.SIGSTOP)
		defer paused.Signal(syscall.SIGCONT)
		s.publish("and one paused")
	})
}

func failedOver(did []string) bool {
	all := strings.Join(did, "")
	return strings.Count(all, "Offer") > 1 || strings.Count(all, "Upload") > 1
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

// nameSpy notes a name in a SOCKS request: the sign that it was not looked up here.
type nameSpy struct {
	net.Conn
	names *atomic.Int32
}

func (c nameSpy) Write(p []byte) (int, error) {
	if bytes.HasPrefix(p, []byte("\x05\x01\x00\x03\x09localhost")) {
		c.names.Add(1)
	}
	return c.Conn.Write(p)
}

func testProxy(t *testing.T, n *localnet.Net) {
	if _, err := exec.LookPath("microsocks"); err != nil {
		browsertest.Missing(t, "microsocks")
	}
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	address := free.Addr().String()
	free.Close()
	// -b makes it prefer IPv4 for localhost, which is where the servers are.
	socks := exec.Command("microsocks", "-i", "127.0.0.1", "-b", "127.0.0.1", "-p", address[len("127.0.0.1:"):], "-u", "source", "-P", "word")
	if err := socks.Start(); err != nil {
		t.Fatal(err)
	}
	defer socks.Wait()
	defer socks.Process.Kill()
	eventually(t, "the proxy listening", func() bool { return listening(address) })

	var names atomic.Int32
	cfg := client.Config{Proxy: "socks5://source:word@" + address, Dial: func(ctx context.Context, network, to string) (net.Conn, error) {
		if to != address {
			t.Errorf("dialled %s, past the proxy", to)
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, to)
		return nameSpy{conn, &names}, err
	}}
	invitation := n.Invite(5)
	for i, url := range invitation.URLs {
		invitation.URLs[i] = strings.Replace(url, "127.0.0.1", "localhost", 1)
	}
	s := join(t, cfg, invitation)
	if names.Swap(0) == 0 {
		t.Error("joining gave the proxy no name")
	}

	named := n.Secrets
	for _, server := range everyone {
		named = named.Moved(server, federationtest.Addresses{Client: strings.Replace(named.Server(server).ClientAddress, "127.0.0.1", "localhost", 1)})
	}
	s.WriteFile(folder.FederationFile, named.Marshal())
	cfg.Proxy = "" // the folder remembers it
	s.run(cfg)
	s.publish("by proxy")
	if names.Load() == 0 {
		t.Error("the client gave the proxy no name")
	}
	socks.Process.Kill()
	eventually(t, "that nothing can be reached", func() bool { return s.Status().Problem == client.ErrUnreachable })
}

var everyone = []int{1, 2, 3, 4, 5, 6, 7}
