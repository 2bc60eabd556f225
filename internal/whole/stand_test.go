package whole

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

const (
	testPeriod = 30 * time.Second
	tick       = round.Tick
	self       = 7
)

var (
	testFed = fedWith(testPeriod)
	five    = []int{1, 2, 3, 4, 5}
)

func fedWith(period time.Duration) *federationtest.Federation {
	return federationtest.New(federationtest.Options{Seed: "stand", Period: period, Tables: federation.Whole, Capacity: 1})
}

// A stand is server 7 alone, with two open rounds and three enrolled clients. It has
// lost its sealing key. The log runs, but commits only what the test says.
type stand struct {
	*round.Manager
	round.Kind
	round.Archive // nil: no test here signs a round
	older, newer  *sums

	// These may be set before start.
	fed    *federationtest.Federation
	peers  round.Peers
	silent bool // the log has been so since before the start
	// answer speaks for the peers. Without it, every call fails.
	answer func(from int, request wire.Message) []wire.Message

	t      *testing.T
	opened chan *sums

	mu       sync.Mutex
	ledger   *ledger.Ledger
	next     uint64
	files    map[string][][]byte // of the older round
	repairs  map[uint64]int      // requests made, by round
	pushes   int
	rejected int
	lies     []string
}

func newStand(t *testing.T) *stand {
	s := &stand{t: t, fed: testFed, next: 2, opened: make(chan *sums, 8), files: map[string][][]byte{}, repairs: map[uint64]int{}}
	s.peers = s
	return s
}

// start returns a function that stops the server.
func (s *stand) start() (stop func()) {
	s.Kind, s.ledger = New(s.fed.Federation, 0), ledger.New(s.fed.Federation)
	_, public := submission.GenerateSealingKey()
	s.apply(ledger.SealingKey{Serial: 1, Key: public}, five)
	for client := uint32(1); client <= 3; client++ {
		s.apply(ledger.Enrol{Enrolments: []federation.Enrolment{s.fed.Invite(client).Enrol(keyOf(client))}}, five[:1])
	}
	s.Manager = must.Get(round.New(round.Config{
		Federation: s.fed.Federation, Key: s.fed.Key(self), Kind: s, Scheduler: new(wait.Scheduler), Clock: time.Now,
		Secret: func([]byte) *submission.SealingSecret { return nil }, Log: s, Peers: s.peers, Disk: s, Archive: s, Monitor: s,
	}))
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	if !s.silent {
		s.BlockApplied(nil)
		running.Go(func() {
			for wait.Sleep(ctx, time.Second) {
				s.BlockApplied(nil)
			}
		})
	}
	running.Go(func() { s.Run(ctx) })
	s.older, s.newer = <-s.opened, <-s.opened
	return func() { cancel(); running.Wait() }
}

// onStand runs a test in virtual time. The set-ups come before the server starts.
func onStand(t *testing.T, test func(*stand), setUps ...func(*stand)) {
	synctest.Test(t, func(t *testing.T) {
		s := newStand(t)
		for _, setUp := range setUps {
			setUp(s)
		}
		defer time.Sleep(time.Minute) // for the tasks that outlive a round
		defer s.start()()
		synctest.Wait()
		test(s)
	})
}

func locked[T any](s *stand, f func() T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return f()
}

func (s *stand) do(f func()) { locked(s, func() any { f(); return nil }) }

// inTurn is for looking at a round.
func inTurn[T any](r *sums, f func() T) (result T) {
	r.Locked(func() { result = f() })
	return result
}

func (s *stand) apply(e ledger.Statement, servers []int) {
	var block []ledger.Signed
	for _, n := range servers {
		block = append(block, ledger.Signed{From: n, Statement: e})
	}
	s.do(func() { s.ledger.Apply(time.Now(), block) })
}

// log has five servers say the same. It takes no time, and does not end a silence.
func (s *stand) log(e ledger.Statement) {
	s.apply(e, five)
	s.Restored()
	synctest.Wait()
}

func (s *stand) admit(r *sums, members ...receipt.Member) {
	s.log(ledger.Holdings{Round: r.Number, Members: members})
	if inTurn(r, func() int { return len(r.Buckets) }) == 0 {
		s.t.Fatal("nobody was admitted")
	}
}

func (s *stand) closeOlder() { s.log(ledger.Close{Round: s.older.Number}) }

func (s *stand) publishOlder() {
	s.do(func() { s.next++ })
	s.Restored()
	<-s.older.Alive.Done()
}

// holding returns what the older round has of a submission, if it has its piece, or else its seeds.
func (s *stand) holding(p part, piece bool) *round.Holding {
	return inTurn(s.older, func() *round.Holding {
		held, _ := s.older.Lookup([]receipt.Member{p.member()}, piece)
		return append(held, nil)[0]
	})
}

func (s *stand) records(file string) int { return locked(s, func() int { return len(s.files[file]) }) }

// wantLies checks whom the server has named, as in "2 share".
func (s *stand) wantLies(want ...string) {
	s.t.Helper()
	got := locked(s, func() []string { return slices.Compact(slices.Sorted(slices.Values(s.lies))) })
	if !slices.Equal(got, want) {
		s.t.Errorf("it has named %q, want %q", got, want)
	}
}

func keyOf(client uint32) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", client))
}

// A part is a submission to the older round, as any server may be given it.
type part struct{ *upload.Draft }

var testScheme = upload.Scheme{Federation: testFed.ID(), Round: 2, Shape: table.ShapeFor(1)}

// deal returns a submission that is the same in every process. Its ciphertext starts
// with a zero in each third, so every fragment does.
func deal(scheme upload.Scheme, client uint32) part {
	d := scheme.NewDraft(client)
	d.Roots = submission.Roots{}
	clear(d.Header.Salt[:])
	d.DeriveSeeds()
	d.Encrypt(table.Item{})
	for _, third := range share.Thirds(d.Ciphertext) {
		third[0] = 0
	}
	d.Commit()
	d.Sign(keyOf(client))
	return part{d}
}

func (p part) member() receipt.Member {
	return receipt.Member{Client: p.Header.Client, Header: p.Header.Hash()}
}

func (p part) piece(server int) []byte {
	fragment := make(field.Vector, p.Scheme.FragmentLen())
	share.Fragment(fragment, p.Ciphertext, server)
	return fragment.Bytes()
}

func (p part) forward() *wire.Forward {
	return &wire.Forward{Header: p.Header.Bytes(), Attachment: p.piece(self)}
}

func (p part) lent(from, to int) *wire.Held {
	return &wire.Held{Header: p.Header.Bytes(), Seeds: p.Draft.Draft.Held(from).Seeds.For(from, to), Attachment: p.piece(from)}
}

// saved returns its record in the file "held".
func (p part) saved() []byte {
	return append(p.Draft.Draft.Held(self).Seeds.Bytes(), p.Header.Bytes()...)
}

type sendFunc func(wire.Message)

func (f sendFunc) Send(m wire.Message) error { f(m); return nil }

func (s *stand) NewTable(r *round.Round) round.Table {
	table := s.Kind.NewTable(r)
	s.opened <- table.(*sums)
	return table
}

// The log and the archive.

func (s *stand) View(f func(*ledger.Ledger)) { s.do(func() { f(s.ledger) }) }
func (s *stand) Submit([]byte)               {}
func (s *stand) CaughtUp() bool              { return true }
func (s *stand) Queued() int                 { return 0 }
func (s *stand) Next() uint64                { return locked(s, func() uint64 { return s.next }) }

// The peers.

func (s *stand) Backlog() time.Duration      { return 0 }
func (s *stand) RoundTrip(int) time.Duration { return 0 }

func (s *stand) Push(int, func(wire.Sender) error) bool {
	s.do(func() { s.pushes++ })
	return true
}

func (s *stand) Call(_ context.Context, to int, request wire.Message, _ int, reply func(wire.Message) error) error {
	if m, ok := request.(*wire.WantHeld); ok {
		s.do(func() { s.repairs[m.Round]++ })
	}
	if s.answer == nil {
		return errors.New("no answer")
	}
	for _, m := range s.answer(to, request) {
		if err := reply(m); err != nil {
			return err
		}
	}
	return nil
}

// The disk.

func (s *stand) Load(_ context.Context, _ uint64, file string, size int) ([][]byte, error) {
	records := locked(s, func() [][]byte { return slices.Clone(s.files[file]) })
	return slices.DeleteFunc(records, func(b []byte) bool { return len(b) != size }), nil
}

func (s *stand) Append(_ context.Context, _ uint64, file string, records ...[]byte) error {
	s.do(func() { s.files[file] = append(s.files[file], records...) })
	return nil
}

func (s *stand) Write(context.Context, uint64, string, []byte) error { return nil }
func (s *stand) Read(uint64, string) []byte                          { return nil }
func (s *stand) Erase(context.Context, uint64) error                 { return nil }
func (s *stand) Failing() bool                                       { return false }

// The monitor.

func (s *stand) Lied(server int, about round.Lie, _ uint64) {
	s.do(func() { s.lies = append(s.lies, fmt.Sprint(server, " ", about)) })
}

func (s *stand) Count(e round.Event) {
	if e == round.Rejected {
		s.do(func() { s.rejected++ })
	}
}

func (s *stand) Failed(_ uint64, what string, err error) { s.t.Errorf("cannot %s: %v", what, err) }
func (s *stand) GivingUp(uint64)                         {}
func (s *stand) Damaged(uint64, string)                  {}
func (s *stand) Auditing() func()                        { return func() {} }
func (s *stand) Finished(*record.Round, []round.Stage)   {}
