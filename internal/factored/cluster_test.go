package factored_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

const number = roundtest.Round

var (
	all = []int{1, 2, 3, 4, 5, 6, 7}
	// narrow reveals a few posts in one sheet of two chunks. Wide spreads the same over four sheets, in slices of one client.
	narrow = factored.Kind{Shape: &table.Shape{Width: 32, Room: 2, Slice: 1}, Chunk: 20_000}
	wide   = factored.Kind{Shape: narrow.Shape, Chunk: narrow.Chunk, WidenAbove: 1}
)

// A cluster is seven servers' real rounds, in virtual time. The test is their log and their network.
type cluster struct {
	t        *testing.T
	kind     factored.Kind
	round    uint64
	fed      *federationtest.Federation
	hosts    [1 + federation.Size]*roundtest.Host
	managers [1 + federation.Size]*round.Manager
	folder   string
	posts    []record.Post

	// These may be set before the close. They are called from many goroutines.
	intercept  func(from, to int, m wire.Message) []wire.Message // replaces a reply
	edit       func(ledger.Signed) ledger.Statement              // replaces a statement, or with nil holds it back
	neverPulls int                                               // a server that asks for no product share
	damage     func(server int, file string) bool                // of a write
	dial       func(ctx context.Context, from, to int)           // comes before each request for product shares

	mu       sync.Mutex
	products map[int]int          // by sender: the chunks that it has sent
	steps    map[int]map[int]bool // by step: the servers that have sent a share
	opened   map[int]bool         // the servers that have submitted Opened
}

// withCluster runs a test on a round that has admitted so many clients, who all post. One more is enrolled.
func withCluster(t *testing.T, name string, kind factored.Kind, clients int, test func(*cluster)) {
	withClusterIn(t, name, number, kind, clients, test)
}

func withClusterIn(t *testing.T, name string, round uint64, kind factored.Kind, clients int, test func(*cluster)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute) // for the tasks that outlive a round
			defer stop()
			c := &cluster{
				t: t, kind: kind, round: round, folder: t.TempDir(), products: map[int]int{}, steps: map[int]map[int]bool{}, opened: map[int]bool{},
				fed: federationtest.New(federationtest.Options{Seed: "fork", Period: 30 * time.Second, Tables: federation.Factored, MinCrowd: 2}),
			}
			c.start(ctx, clients+1)
			for client := range clients {
				c.upload(uint32(client + 1))
			}
			c.runLog(3, all...)
			test(c)
		})
	})
}

func (c *cluster) start(ctx context.Context, members int) {
	var block []ledger.Signed
	for _, n := range all {
		secret, public := submission.GenerateSealingKey()
		parsed := must.Get(submission.ParseSealingSecret(secret))
		c.hosts[n] = roundtest.NewHost(c.t, c.fed)
		c.hosts[n].Ledger.SetSliceSize(c.kind.Shape.Slice)
		config, own := c.hosts[n].Config(n), server{c.hosts[n], c, n}
		config.Kind, config.Archive, config.Peers, config.Disk = c.kind, openingArchive{}, own, own
		config.Scheduler = spinDetector{config.Scheduler, new(int)}
		config.Secret = func([]byte) *submission.SealingSecret { return parsed }
		c.managers[n] = must.Get(round.New(config))
		block = append(block, ledger.Signed{From: n, Statement: ledger.SealingKey{Serial: 1, Key: public}})
	}
	for client := range members {
		block = append(block, ledger.Signed{From: 1, Statement: c.hosts[1].Enrolment(uint32(client + 1))})
	}
	c.apply(block, all...)
	for _, m := range c.managers[1:] {
		go m.Run(ctx)
	}
	time.Sleep(time.Second)
}

func (c *cluster) upload(client uint32) {
	post := record.Post{Text: fmt.Sprint("a secret, number ", 7*client), Nonce: 1}
	sender := submission.Sender{Federation: c.fed.ID(), Key: roundtest.ClientKey(client), Life: submission.Life(c.fed.Period)}
	sub := must.Get(sender.Deal(c.round, client, claim.Encoder{Shape: c.kind.Shape}, c.view().Terms.SealingKeys, new(record.Pad(post))))
	c.managers[1].HandleUploads(false, round.Upload{From: &round.Client{Key: sender.Key.Public().(ed25519.PublicKey), Conn: new(roundtest.Conn)}, Message: wire.NewUpload(sub)})
	c.posts = append(c.posts, post)
}

func (c *cluster) apply(block []ledger.Signed, servers ...int) {
	for _, n := range servers {
		c.hosts[n].Do(func() { c.hosts[n].Ledger.Apply(time.Now(), block) })
		c.managers[n].BlockApplied(block)
	}
}

// pending takes the statements that these servers have submitted. It leaves the round unconfirmed.
func (c *cluster) pending(servers ...int) (block []ledger.Signed) {
	time.Sleep(400 * time.Millisecond)
	synctest.Wait()
	for _, n := range servers {
		c.hosts[n].Do(func() {
			var held []ledger.Statement
			for _, e := range c.hosts[n].Submitted {
				signed := ledger.Signed{From: n, Statement: e}
				if c.edit != nil {
					signed.Statement = c.edit(signed)
				}
				if _, is := e.(ledger.Opened); is {
					c.opened[n] = true
				} else if signed.Statement == nil {
					held = append(held, e)
				} else {
					block = append(block, signed)
				}
			}
			c.hosts[n].Submitted = held
		})
	}
	return block
}

// runLog commits so many blocks, among some servers.
func (c *cluster) runLog(blocks int, servers ...int) {
	for range blocks {
		c.apply(c.pending(servers...), servers...)
	}
	synctest.Wait()
}

// byFive returns a block in which five servers say the same.
func byFive(e ledger.Statement) (votes []ledger.Signed) {
	for _, n := range []int{1, 2, 3, 6, 7} {
		votes = append(votes, ledger.Signed{From: n, Statement: e})
	}
	return votes
}

// finish closes the round, and runs the log for long enough to open it.
func (c *cluster) finish() {
	c.apply(byFive(ledger.Close{Round: c.round}), all...)
	c.runLog(40, all...)
}

func (c *cluster) view() (v ledger.View) {
	c.hosts[6].View(func(l *ledger.Ledger) { v = l.Rounds()[c.round-l.Rounds()[0].Number] })
	return v
}

// wantPosts checks that these servers have opened the round, and have exactly its posts.
func (c *cluster) wantPosts(servers ...int) {
	c.t.Helper()
	record.Sort(c.posts)
	for _, n := range servers {
		saved, _ := server{cluster: c, self: n}.Read(c.round, round.RecordFile)
		if got, err := record.ParseRecord(saved); err != nil || !slices.Equal(got.Posts, c.posts) || got.Count != len(c.posts) {
			c.t.Errorf("server %d has the record %+v: %v", n, got, err)
		}
	}
}

// checks returns the names of the checks' steps at which any server has sent a share.
func (c *cluster) checks() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for step := range c.steps {
		if step > factored.StepTests {
			names = append(names, factored.StepName(step))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// A spinDetector ends a test in which a task works without end. Virtual time would stand still for ever.
type spinDetector struct {
	task.Scheduler
	jobs *int
}

func (d spinDetector) Unlocked(f func()) {
	if *d.jobs++; *d.jobs > 200_000 {
		panic("a task spins")
	}
	d.Scheduler.Unlocked(f)
}

// A server is one server's [round.Peers], and its [round.Disk], whose written files are real.
type server struct {
	*roundtest.Host
	*cluster
	self int
}

func (s server) path(n uint64, file string) string {
	return filepath.Join(s.folder, fmt.Sprint(s.self, "-", n, "-", file))
}

func (s server) Write(_ context.Context, n uint64, file string, data []byte) error {
	if s.damage != nil && s.damage(s.self, file) {
		data = append([]byte{^data[0]}, data[1:]...)
	}
	return os.WriteFile(s.path(n, file), data, 0o600)
}

func (s server) Read(n uint64, file string) ([]byte, error) {
	data, _ := os.ReadFile(s.path(n, file))
	return data, nil
}

func (s server) Call(ctx context.Context, to int, request wire.Message, limit int, handle func(wire.Message) error) error {
	if _, pull := request.(*wire.WantProducts); pull && s.self == s.neverPulls {
		return errors.New("no reply")
	} else if pull && s.dial != nil {
		s.dial(ctx, s.self, to)
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	refused := false // a reply that is under way may still come after the caller has cancelled
	return s.managers[to].HandleRequest(ctx, s.self, request, roundtest.SendFunc(func(m wire.Message) {
		s.note(to, m)
		replies := []wire.Message{m}
		if s.intercept != nil {
			replies = s.intercept(to, s.self, m)
		}
		for _, m := range replies {
			var b bytes.Buffer // so that no two servers share memory
			wire.Write(&b, m)
			if _, receipts := m.(*wire.Receipts); receipts { // nobody waits for a bucket of a fork
				continue
			}
			if m, err := wire.Read(&b, limit); refused || err != nil || handle(m) != nil {
				refused = true
				hangUp()
			}
		}
	}))
}

func (c *cluster) note(from int, m wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch m := m.(type) {
	case *wire.Product:
		c.products[from]++
	case *wire.Share:
		if c.steps[int(m.Step)] == nil {
			c.steps[int(m.Step)] = map[int]bool{}
		}
		c.steps[int(m.Step)][from] = true
	}
}

// An openingArchive has the two rounds that carry the first terms.
type openingArchive struct{ round.Archive }

func (openingArchive) NextRound() uint64 { return number }
func (openingArchive) Leaves(_ uint64, count int) ([][]byte, error) {
	return make([][]byte, count), nil // which tell of no crowd
}
func (openingArchive) Bytes(uint64) ([]byte, error) { return nil, errors.New("not in this test") }
func (openingArchive) Draft(*record.Record) ([]byte, record.Proof, error) {
	return nil, record.Proof{}, context.Canceled // nothing is signed here
}
