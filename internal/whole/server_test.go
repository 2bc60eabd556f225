package whole

import (
	"bytes"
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

// A testServer is server 7 alone, with two open rounds and three enrolled clients. It has
// lost its sealing key. The log runs, but commits only what the test says.
type testServer struct {
	*round.Manager
	*roundtest.Host
	round.Kind
	round.Archive // nil: no test here signs a round
	older, newer  *wholeTable

	// These may be set before start.
	peers      round.Peers // in place of the host's
	logStalled bool        // the log has been so since before the start
	// replies speaks for the peers. Without it, every call fails.
	replies func(from int, request wire.Message) []wire.Message

	opened chan *wholeTable

	// Mu guards these.
	next    uint64
	repairs map[uint64]int // requests made, by round
}

func newTestServer(t *testing.T) *testServer {
	s := &testServer{Host: roundtest.NewHost(t, testFed), next: 2, opened: make(chan *wholeTable, 8),
		repairs: map[uint64]int{}}
	s.peers, s.Reply = s.Host, s.reply
	return s
}

// start returns a function that stops the server.
func (s *testServer) start() (stop func()) {
	s.Kind, s.Ledger = New(s.Fed.Federation, 0), ledger.New(s.Fed.Federation)
	_, public := submission.GenerateSealingKey()
	s.Apply(ledger.SealingKey{Serial: 1, Key: public}, 1, 2, 3, 4, 5, 6, 7)
	for client := uint32(1); client <= 3; client++ {
		s.Apply(s.Enrolment(client), 1)
	}
	config := s.Config(self)
	config.Kind, config.Peers, config.Archive = s, s.peers, s
	config.Secret = func([]byte) *submission.SealingSecret { return nil }
	s.Manager = must.Get(round.New(config))
	ctx, cancel := context.WithCancel(s.T.Context())
	var running sync.WaitGroup
	if !s.logStalled {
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

// withServer runs a test in virtual time. The set-ups come before the server starts.
func withServer(t *testing.T, test func(*testServer), setUps ...func(*testServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestServer(t)
		for _, setUp := range setUps {
			setUp(s)
		}
		defer time.Sleep(time.Minute) // for the tasks that outlive a round
		defer s.start()()
		synctest.Wait()
		test(s)
	})
}

func locked[T any](s *testServer, f func() T) T {
	s.Mu.Lock()
	defer s.Mu.Unlock()
	return f()
}

// underLock is for looking at a round.
func underLock[T any](r *wholeTable, f func() T) (result T) {
	r.Locked(func() { result = f() })
	return result
}

// log has five servers say the same. It takes no time, and does not end a silence.
func (s *testServer) log(e ledger.Statement) {
	s.Apply(e, five...)
	s.Restored()
	synctest.Wait()
}

func (s *testServer) admit(r *wholeTable, submissions ...receipt.SubmissionID) {
	s.log(ledger.Holdings{Round: r.Number, Submissions: submissions})
	if underLock(r, func() int { return len(r.Buckets) }) == 0 {
		s.T.Fatal("nobody was admitted")
	}
}

func (s *testServer) closeOlder() { s.log(ledger.Close{Round: s.older.Number}) }

func (s *testServer) publishOlder() {
	s.Do(func() { s.next++ })
	s.Restored()
	<-s.older.Alive.Done()
}

// holding returns the older round's header and seeds of a submission, or nil.
func (s *testServer) holding(p testSubmission) *round.Holding {
	return underLock(s.older, func() *round.Holding {
		held, _ := s.older.Lookup([]receipt.SubmissionID{p.submissionID()})
		return append(held, nil)[0]
	})
}

// fragment returns the older round's fragment of a submission, or nil.
func (s *testServer) fragment(p testSubmission) []byte {
	return underLock(s.older, func() []byte { return s.older.Attachment(p.submissionID()) })
}

func (s *testServer) records(file string) int {
	return locked(s, func() int { return len(s.Records[file]) })
}

// A testSubmission is a submission to the older round, as any server may be given it.
type testSubmission struct{ *upload.Draft }

var testScheme = upload.Scheme{Federation: testFed.ID(), Round: 2, Shape: table.ShapeFor(1)}

// newSubmission returns a submission that is the same in every process. Its ciphertext starts
// with a zero in each third, so every fragment does.
func newSubmission(scheme upload.Scheme, client uint32) testSubmission {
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
	return testSubmission{d}
}

func (p testSubmission) submissionID() receipt.SubmissionID {
	return receipt.SubmissionID{Client: p.Header.Client, Header: p.Header.Hash()}
}

func (p testSubmission) fragment(server int) []byte {
	fragment := make(field.Vector, p.Scheme.FragmentLen())
	share.Fragment(fragment, p.Ciphertext, server)
	return fragment.Bytes()
}

func (p testSubmission) forward() *wire.Forward {
	return &wire.Forward{Header: p.Header.Bytes(), Attachment: p.fragment(self)}
}

func (p testSubmission) repairReply(from, to int) *wire.Held {
	return &wire.Held{Header: p.Header.Bytes(), Seeds: p.Draft.Draft.Held(from).Seeds.For(from, to),
		Attachment: p.fragment(from)}
}

// saved returns its record in the file "held".
func (p testSubmission) saved() []byte {
	return append(p.Draft.Draft.Held(self).Seeds.Bytes(), p.Header.Bytes()...)
}

func (s *testServer) NewTable(r *round.Round) round.Table {
	table := s.Kind.NewTable(r)
	s.opened <- table.(*wholeTable)
	return table
}

// NextRound is the archive's.
func (s *testServer) NextRound() uint64 { return locked(s, func() uint64 { return s.next }) }

// reply speaks for a peer.
func (s *testServer) reply(from int, request wire.Message) []wire.Message {
	if m, ok := request.(*wire.WantHeld); ok {
		s.Do(func() { s.repairs[m.Round]++ })
	}
	if s.replies == nil {
		return nil
	}
	return s.replies(from, request)
}

// A forward is cut again if its connection breaks. By then other uploads have been read.
func TestAFragmentCanBeCutAgain(t *testing.T) {
	withServer(t, func(s *testServer) {
		body := make([]byte, s.older.Layout().Body)
		body[0] = 1
		cut := must.Get(s.older.Split(body))
		first := cut(1)
		for server := 2; server <= share.Servers; server++ {
			cut(server)
		}
		clear(wire.NewBuffer(len(body)))
		if !bytes.Equal(cut(1), first) {
			t.Error("the second fragment is of another upload")
		}
	})
}
