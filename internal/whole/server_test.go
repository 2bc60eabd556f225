package whole

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/ledger"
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
	never      = time.Hour
)

var (
	testFed    = fedWith(testPeriod)
	testScheme = upload.Scheme{Federation: testFed.ID(), Round: roundtest.Round, Shape: table.ShapeFor(1)}
	five       = []int{1, 2, 3, 4, 5}
	errBroken  = errors.New("the connection broke")
)

func fedWith(period time.Duration) *federationtest.Federation {
	return federationtest.New(federationtest.Options{Seed: "stand", Period: period, Tables: federation.Whole, Capacity: 1})
}

// A testServer is server 7 alone, with two open rounds. The log runs, but commits only what the test says.
type testServer struct {
	*round.Manager
	*roundtest.Host
	round.Kind
	round.Archive // nil: no test here signs a round
	older, newer  *wholeTable
	opened        chan *wholeTable

	// Mu guards the rest.
	logStalled bool
	next       uint64
	batches    map[[32]byte]*wire.Batch
	claims     map[wire.ClaimID]testSubmission
	requests   []testRequest
	// These speak for the peers. An entry answers no pull before busyUntil, and then sends what cut returns.
	busyUntil [1 + federation.Size]time.Time
	cut       func(entry int, p testSubmission) ([]byte, error)
	lend      func(peer int, p testSubmission) []byte
	sums      map[int][][]byte
}

// A testRequest is one that the server has made for fragments.
type testRequest struct {
	*wire.WantFragments
	to int
	at time.Time
}

// withServer runs a test in virtual time. The set-ups come before the server starts.
func withServer(t *testing.T, test func(*testServer), setUps ...func(*testServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &testServer{
			Host: roundtest.NewHost(t, testFed), Kind: New(factored.Standard, 0), next: roundtest.Round, opened: make(chan *wholeTable, 8),
			batches: map[[32]byte]*wire.Batch{}, claims: map[wire.ClaimID]testSubmission{},
			cut:  func(_ int, p testSubmission) ([]byte, error) { return p.fragment(self), nil },
			lend: func(peer int, p testSubmission) []byte { return p.fragment(peer) },
		}
		for _, setUp := range setUps {
			setUp(s)
		}
		defer time.Sleep(time.Minute) // for the tasks that outlive a round
		defer s.start()()
		synctest.Wait()
		test(s)
	})
}

// withholding has every entry answer a pull with nothing.
func withholding(s *testServer) {
	s.cut = func(int, testSubmission) ([]byte, error) { return nil, nil }
}

// start returns a function that stops the server.
func (s *testServer) start() (stop func()) {
	s.Ledger = ledger.New(s.Fed.Federation)
	seed, public := submission.GenerateSealingKey()
	secret := must.Get(submission.ParseSealingSecret(seed))
	s.Apply(ledger.SealingKey{Serial: 1, Key: public}, 1, 2, 3, 4, 5, 6, 7)
	config := s.Config(self)
	config.Kind, config.Peers, config.Archive = s, s, s
	config.Secret = func([]byte) *submission.SealingSecret { return secret }
	s.Manager = must.Get(round.New(config))
	ctx, cancel := context.WithCancel(s.T.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for alive := true; alive; alive = wait.Sleep(ctx, time.Second) {
			if !locked(s, func() bool { return s.logStalled }) {
				s.BlockApplied(nil)
			}
		}
	})
	running.Go(func() { s.Run(ctx) })
	s.older, s.newer = <-s.opened, <-s.opened
	return func() { cancel(); running.Wait() }
}

func locked[T any](s *testServer, f func() T) T {
	s.Mu.Lock()
	defer s.Mu.Unlock()
	return f()
}

// underLock is for looking at a round.
func underLock[T any](w *wholeTable, f func() T) (result T) {
	w.r.Locked(func() { result = f() })
	return result
}

// log has some servers say the same. It takes no time, and does not end a silence.
func (s *testServer) log(e ledger.Statement, servers ...int) {
	s.Apply(e, servers...)
	s.Restored()
	synctest.Wait()
}

func (s *testServer) enrolUpTo(client uint32) {
	for next := uint32(locked(s, s.Ledger.Clients)) + 1; next <= client; next++ {
		s.Apply(s.Enrolment(next), 1)
	}
}

// post has an entry pack a batch and log its roster.
func (s *testServer) post(entry int, parts ...testSubmission) *batch.Batch {
	var subs []*submission.Submission
	for _, p := range parts {
		s.enrolUpTo(p.Header.Client)
		subs = append(subs, p.Seal(s.older.r.Terms.SealingKeys))
		s.Do(func() { s.claims[p.id()] = p })
	}
	format := batch.Format{Federation: s.Fed.ID(), Round: parts[0].Header.Round, Life: parts[0].Dealing.Life, Claim: len(parts[0].Header.Claim)}
	b := format.Pack(entry, subs)
	s.Do(func() {
		s.batches[b.Hash] = &wire.Batch{Hash: b.Hash, Body: b.Body, Packets: batch.PacketsFor(subs, self)}
	})
	s.log(ledger.Roster{Roster: *b.Roster()}, entry)
	return b
}

// admit has five peers pass a batch of server 6.
func (s *testServer) admit(parts ...testSubmission) {
	answer := ledger.Answer{Batch: s.post(6, parts...).Hash}
	for place := range parts {
		answer.Passed.Add(place)
	}
	s.log(ledger.Answers{Round: parts[0].Header.Round, Answers: []ledger.Answer{answer}}, five...)
}

// passes reports whether the server has passed a batch's first item.
func (s *testServer) passes(b *batch.Batch) bool {
	return slices.ContainsFunc(submitted[ledger.Answers](s), func(e ledger.Answers) bool {
		return slices.ContainsFunc(e.Answers, func(a ledger.Answer) bool { return a.Batch == b.Hash && a.Passed.Has(0) })
	})
}

// submitted returns the server's statements of one kind.
func submitted[E ledger.Statement](s *testServer) (some []E) {
	for _, e := range locked(s, func() []ledger.Statement { return s.Submitted }) {
		if e, ok := e.(E); ok {
			some = append(some, e)
		}
	}
	return some
}

// receipt has some peers give their receipts for the older round's first bucket.
func (s *testServer) receipt(peers ...int) {
	size := underLock(s.older, func() int { return len(s.older.r.Buckets[0]) })
	for _, peer := range peers {
		s.Feeds[peer] <- &wire.Receipts{MACs: make([]submission.MAC, size)}
	}
	synctest.Wait()
}

// upload has a client offer a submission to the server, and returns the last reply.
func (s *testServer) upload(p testSubmission, body []byte) wire.Reply {
	s.enrolUpTo(p.Header.Client)
	conn := &roundtest.Conn{Says: []wire.Message{wire.NewUpload(p.Seal(s.older.r.Terms.SealingKeys)), &wire.Body{Bytes: body}}}
	s.HandleOffer(&round.Client{Key: p.Dealing.Key[:], Conn: conn}, &wire.Offer{Round: p.Header.Round}, false)
	heard := conn.Heard()
	return heard[len(heard)-1].(*wire.UploadReply).Reply
}

// served returns what the server sends to server 1, when that asks for a fragment.
func (s *testServer) served(id wire.ClaimID, repair bool) (fragment []byte) {
	request := &wire.WantFragments{Round: roundtest.Round, Repair: repair, Claims: []wire.ClaimID{id}}
	s.HandleRequest(s.T.Context(), 1, request, roundtest.SendFunc(func(m wire.Message) {
		fragment = append([]byte{}, m.(*wire.Fragment).Bytes...)
	}))
	return fragment
}

// asked returns the server's pulls, or its repairs, in one round.
func (s *testServer) asked(w *wholeTable, repair bool) []testRequest {
	all := locked(s, func() []testRequest { return slices.Clone(s.requests) })
	return slices.DeleteFunc(all, func(m testRequest) bool { return m.Round != w.r.Number || m.Repair != repair })
}

func (s *testServer) closeOlder() { s.log(ledger.Close{Round: roundtest.Round}, five...) }

func (s *testServer) publishOlder() {
	s.Do(func() { s.next++ })
	s.Restored()
	<-s.older.r.Alive.Done()
}

// fragment returns the older round's fragment of a submission, or nil.
func (s *testServer) fragment(p testSubmission) []byte {
	return underLock(s.older, func() []byte { return slices.Clone(s.older.fragment(p.id())) })
}

func (s *testServer) NewTable(r *round.Round) round.Table {
	table := s.Kind.NewTable(r)
	s.opened <- table.(*wholeTable)
	return table
}

// NextRound is the archive's.
func (s *testServer) NextRound() uint64 { return locked(s, func() uint64 { return s.next }) }

// Call speaks for a peer.
func (s *testServer) Call(ctx context.Context, to int, request wire.Message, limit int, handle func(wire.Message) error) (err error) {
	var replies []wire.Message
	switch m := request.(type) {
	case *wire.WantBatches:
		for _, hash := range m.Hashes {
			replies = append(replies, locked(s, func() *wire.Batch { return s.batches[hash] }))
		}
	case *wire.WantFragments:
		replies, err = s.fragmentsFrom(ctx, to, m)
	case *wire.WantBucket:
		time.Sleep(time.Duration(to) * time.Millisecond)
		for _, sum := range locked(s, func() [][]byte { return s.sums[to] }) {
			replies = append(replies, &wire.Fragment{Bytes: sum})
		}
	default:
		return s.Host.Call(ctx, to, request, limit, handle)
	}
	for _, reply := range replies {
		if err := handle(reply); err != nil {
			return err
		}
	}
	return err
}

// twice, as a fragment, has the right one sent twice.
var twice = []byte("twice")

func (s *testServer) fragmentsFrom(ctx context.Context, peer int, m *wire.WantFragments) (replies []wire.Message, err error) {
	s.Do(func() { s.requests = append(s.requests, testRequest{m, peer, time.Now()}) })
	if !m.Repair && !wait.Sleep(ctx, time.Until(locked(s, func() time.Time { return s.busyUntil[peer] }))) {
		return nil, ctx.Err()
	}
	s.Mu.Lock()
	defer s.Mu.Unlock()
	for _, id := range m.Claims {
		reply := &wire.Fragment{Client: id.Client}
		if m.Repair {
			reply.Bytes = s.lend(peer, s.claims[id])
		} else if reply.Bytes, err = s.cut(peer, s.claims[id]); err != nil {
			break
		}
		if reply.Bytes = slices.Clone(reply.Bytes); slices.Equal(reply.Bytes, twice) {
			reply.Bytes, replies = s.claims[id].fragment(self), append(replies, reply)
		}
		if reply.Bytes != nil {
			replies = append(replies, reply)
		}
	}
	return replies, err
}

// A testSubmission is one submission, as any server may be given it.
type testSubmission struct{ *upload.Draft }

// newSubmission returns a submission that is the same in every process. Its ciphertext starts
// with a zero in each third, so every fragment does.
func newSubmission(scheme upload.Scheme, client uint32) testSubmission {
	d := scheme.NewDraft(client)
	d.Roots = submission.Roots{}
	clear(d.Header.Salt[:])
	d.DeriveSeeds()
	d.Deal(roundtest.ClientKey(client), submission.Life(testPeriod))
	d.Encrypt(table.Item{})
	for _, third := range share.Thirds(d.Ciphertext) {
		third[0] = 0
	}
	d.Commit()
	d.Finish()
	return testSubmission{d}
}

// submissions returns those of clients 1 to n to the older round.
func submissions(n uint32) (parts []testSubmission) {
	for client := range n {
		parts = append(parts, newSubmission(testScheme, client+1))
	}
	return parts
}

// rival returns another submission of the same client.
func (p testSubmission) rival() testSubmission {
	other := newSubmission(p.Scheme, p.Header.Client)
	other.Ciphertext[0]++
	other.Commit()
	other.Finish()
	return other
}

func (p testSubmission) id() wire.ClaimID { return newClaim(p.Header, 1).ClaimID }

func (p testSubmission) fragment(server int) []byte { return sumOf(server, p) }

// sumOf returns the sum of a server's fragments.
func sumOf(server int, parts ...testSubmission) []byte {
	sum, fragment := make(field.Vector, parts[0].Scheme.FragmentLen()), make(field.Vector, parts[0].Scheme.FragmentLen())
	for _, p := range parts {
		share.Fragment(fragment, p.Ciphertext, server)
		sum.Add(fragment)
	}
	return sum.Bytes()
}

func corrupt(fragment []byte) []byte {
	field.Elements(fragment)[1] = field.Add(field.Elements(fragment)[1], 1)
	return fragment
}
