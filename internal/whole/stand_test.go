package whole

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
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
	*roundtest.Host
	round.Kind
	round.Archive // nil: no test here signs a round
	older, newer  *sums

	// These may be set before start.
	peers  round.Peers // in place of the host's
	silent bool        // the log has been so since before the start
	// answer speaks for the peers. Without it, every call fails.
	answer func(from int, request wire.Message) []wire.Message

	opened chan *sums

	// Mu guards these.
	next    uint64
	repairs map[uint64]int // requests made, by round
}

func newStand(t *testing.T) *stand {
	s := &stand{Host: roundtest.NewHost(t, testFed), next: 2, opened: make(chan *sums, 8), repairs: map[uint64]int{}}
	s.peers, s.Reply = s.Host, s.reply
	return s
}

// start returns a function that stops the server.
func (s *stand) start() (stop func()) {
	s.Kind, s.Ledger = New(s.Fed.Federation, 0), ledger.New(s.Fed.Federation)
	_, public := submission.GenerateSealingKey()
	s.Apply(ledger.SealingKey{Serial: 1, Key: public}, five...)
	for client := uint32(1); client <= 3; client++ {
		s.Apply(s.Enrolment(client), 1)
	}
	config := s.Config(self)
	config.Kind, config.Peers, config.Archive = s, s.peers, s
	config.Secret = func([]byte) *submission.SealingSecret { return nil }
	s.Manager = must.Get(round.New(config))
	ctx, cancel := context.WithCancel(s.T.Context())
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
	s.Mu.Lock()
	defer s.Mu.Unlock()
	return f()
}

// inTurn is for looking at a round.
func inTurn[T any](r *sums, f func() T) (result T) {
	r.Locked(func() { result = f() })
	return result
}

// log has five servers say the same. It takes no time, and does not end a silence.
func (s *stand) log(e ledger.Statement) {
	s.Apply(e, five...)
	s.Restored()
	synctest.Wait()
}

func (s *stand) admit(r *sums, members ...receipt.Member) {
	s.log(ledger.Holdings{Round: r.Number, Members: members})
	if inTurn(r, func() int { return len(r.Buckets) }) == 0 {
		s.T.Fatal("nobody was admitted")
	}
}

func (s *stand) closeOlder() { s.log(ledger.Close{Round: s.older.Number}) }

func (s *stand) publishOlder() {
	s.Do(func() { s.next++ })
	s.Restored()
	<-s.older.Alive.Done()
}

// holding returns the older round's header and seeds of a submission, or nil.
func (s *stand) holding(p part) *round.Holding {
	return inTurn(s.older, func() *round.Holding {
		held, _ := s.older.Lookup([]receipt.Member{p.member()})
		return append(held, nil)[0]
	})
}

// fragment returns the older round's fragment of a submission, or nil.
func (s *stand) fragment(p part) []byte {
	return inTurn(s.older, func() []byte { return s.older.Attachment(p.member()) })
}

func (s *stand) records(file string) int {
	return locked(s, func() int { return len(s.Records[file]) })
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
	d.Sign(roundtest.ClientKey(client))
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

func (s *stand) NewTable(r *round.Round) round.Table {
	table := s.Kind.NewTable(r)
	s.opened <- table.(*sums)
	return table
}

// Next is the archive's.
func (s *stand) Next() uint64 { return locked(s, func() uint64 { return s.next }) }

// reply speaks for a peer.
func (s *stand) reply(from int, request wire.Message) []wire.Message {
	if m, ok := request.(*wire.WantHeld); ok {
		s.Do(func() { s.repairs[m.Round]++ })
	}
	if s.answer == nil {
		return nil
	}
	return s.answer(from, request)
}
