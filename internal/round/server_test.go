package round_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

const number = roundtest.Round // of the round under test

var (
	fed       = federationtest.New(federationtest.Options{Seed: "stand", Tables: federation.Whole})
	five      = []int{2, 3, 4, 5, 6}
	trueSum   = []byte("the sum")
	toPublish = record.Verdict{Outcome: record.Published, Participants: 1, Sum: sha256.Sum256(trueSum)}
)

// A testServer is server 1 alone, in virtual time, in a fake host with a real archive.
type testServer struct {
	censored bool  // awaitVote does not log the server's answers
	named    uint8 // the servers that its vote named as absent

	*round.Manager
	*roundtest.Host
	archive  *archive.Archive
	bulletin *recordtest.Log
	audit    chan record.Verdict
	latency  time.Duration // of peers' replies; each peer is a little slower than the one before
	stop     func()
	config   round.Config

	rootsSync  atomic.Int64 // how long writing roots takes
	timersLate atomic.Int64 // by how much, as when the server is short of processor time
	bodyTime   atomic.Int64 // how long each body takes to come

	// Mu guards these.
	secret   *submission.SealingSecret
	round    *round.Round
	offered  map[[32]byte]map[int]*wire.Batch   // what each peer sends for a hash
	asked    [1 + federation.Size]int           // for how many batches
	slow     [1 + federation.Size]time.Duration // each peer's reply with batches
	replies  func(from int, request wire.Message) []wire.Message
	declined []uint64 // the rounds for which it has not vouched
	backlog  []int    // the entries whose bodies are still on their way
	prepared []submission.Held
	bypassed map[time.Time]int // how many claims at each time
	texts    bool              // whether they were opened
}

// withServer runs a test with round 2 filling, and clients 1 and 2 enrolled.
func withServer(t *testing.T, name string, test func(*testServer)) {
	withServerAfter(t, name, (*testServer).publishOpening, test)
}

// withServerAfter leaves the archive empty, unless before fills it.
func withServerAfter(t *testing.T, name string, before, test func(*testServer)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			secret, public := submission.GenerateSealingKey()
			s := &testServer{Host: roundtest.NewHost(t, fed), secret: must.Get(submission.ParseSealingSecret(secret)),
				archive: must.Get(archive.Open(t.TempDir(), fed.Federation)), bulletin: recordtest.New(fed),
				audit: make(chan record.Verdict, 1), offered: map[[32]byte]map[int]*wire.Batch{}, bypassed: map[time.Time]int{}}
			defer s.archive.Close()
			s.Reply = s.reply
			config := s.Config(1)
			config.Kind, config.Secret, config.Archive, config.Monitor = s, s.sealingSecret, testArchive{s.archive}, s
			config.Peers, config.Disk = s, s
			config.Scheduler = lateScheduler{config.Scheduler, &s.timersLate}
			s.config, s.Manager = config, must.Get(round.New(config))
			s.log(ledger.SealingKey{Serial: 1, Key: public}, 1, 2, 3, 4, 5, 6, 7)
			s.enrol(1)
			s.enrol(2)
			before(s)
			s.start()
			defer time.Sleep(time.Minute) // for the tasks that outlive a round
			defer func() { s.stop() }()
			test(s)
		})
	})
}

func (s *testServer) start() {
	ctx, stop := context.WithCancel(s.T.Context())
	s.stop = stop
	go s.Run(managerContext{ctx})
	s.quiesce()
}

// restart leaves the server only its disk.
func (s *testServer) restart() {
	s.stop()
	s.quiesce()
	s.Do(func() { s.Submitted = nil })
	s.Manager = must.Get(round.New(s.config))
	s.start()
}

// publishOpening puts the two rounds in the archive that carry the first terms.
func (s *testServer) publishOpening() {
	for _, opening := range s.Ledger.Rounds()[:number] {
		s.archive.Append(s.bulletin.Add(s.withTerms(opening.Record())))
	}
}

// withTerms returns the record of a final round as it is signed.
func (s *testServer) withTerms(r record.Record) record.Record {
	for _, view := range s.Ledger.Rounds() {
		if view.Number == r.Number {
			r.Next = view.Next
		}
	}
	return r
}

// quiesce lets the server do all that it will without further input.
func (s *testServer) quiesce() { s.sleep(3 * round.Tick) }

func (s *testServer) sleep(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// log commits a block in which each of the servers says the same.
func (s *testServer) log(e ledger.Statement, servers ...int) {
	s.BlockApplied(s.Apply(e, servers...))
	s.quiesce()
}

func (s *testServer) enrol(client uint32) { s.log(s.Enrolment(client), 2) }

func (s *testServer) suspendAll() {
	n := fed.Newsrooms[0]
	s.log(ledger.NewsroomVote{Newsroom: n.Key, Name: n.Name, Quota: n.Quota, Suspended: true, Version: 1, Expires: time.Now().Add(time.Hour)}, five...)
}

// A testBatch is a batch, with the packets that its entry has.
type testBatch struct {
	*batch.Batch
	subs []*submission.Submission
}

func (s *testServer) seal(p testSubmission) *submission.Submission {
	return p.Seal(s.Ledger.Rounds()[number].Terms.SealingKeys)
}

func (s *testServer) pack(entry int, parts ...testSubmission) testBatch {
	var subs []*submission.Submission
	for _, p := range parts {
		subs = append(subs, s.seal(p))
	}
	return pack(entry, subs...)
}

func pack(entry int, subs ...*submission.Submission) testBatch {
	format := batch.Format{Federation: fed.ID(), Round: subs[0].Header.Round, Life: submission.Life(fed.Period), Claim: 1}
	return testBatch{format.Pack(entry, subs), subs}
}

// reply is what the entry sends to server 1.
func (b testBatch) reply() *wire.Batch {
	return &wire.Batch{Hash: b.Hash, Body: b.Body, Packets: batch.PacketsFor(b.subs, 1)}
}

func (b testBatch) roster() ledger.Roster { return ledger.Roster{Roster: *b.Roster()} }

// passAll is an answer that passes every item.
func (b testBatch) passAll() ledger.Answers {
	answer := ledger.Answer{Batch: b.Hash}
	for place := range b.Len() {
		answer.Passed.Add(place)
	}
	return ledger.Answers{Round: b.subs[0].Header.Round, Answers: []ledger.Answer{answer}}
}

// offer has peers send m when they are asked for its hash.
func (s *testServer) offer(m *wire.Batch, peers ...int) {
	s.Do(func() {
		if s.offered[m.Hash] == nil {
			s.offered[m.Hash] = map[int]*wire.Batch{}
		}
		for _, peer := range peers {
			s.offered[m.Hash][peer] = m
		}
	})
}

// post does what an honest entry does with a batch.
func (s *testServer) post(b testBatch) testBatch {
	s.offer(b.reply(), b.Entry)
	s.log(b.roster(), b.Entry)
	return b
}

// admit has five peers pass submissions that came through server 2.
func (s *testServer) admit(parts ...testSubmission) testBatch {
	b := s.post(s.pack(2, parts...))
	s.log(b.passAll(), five...)
	return b
}

// admitUnseen is like admit, but nobody offers the batch.
func (s *testServer) admitUnseen(parts ...testSubmission) testBatch {
	b := s.pack(2, parts...)
	s.Apply(b.roster(), 2)
	s.log(b.passAll(), five...)
	return b
}

// offerRoots has the peers answer a request for the roots of these dealings.
func (s *testServer) offerRoots(parts ...testSubmission) {
	s.Do(func() {
		s.replies = func(from int, request wire.Message) []wire.Message {
			m, ok := request.(*wire.WantRoots)
			if !ok {
				return nil
			}
			reply := new(wire.Roots)
			for place, hash := range m.Dealings {
				if at := slices.IndexFunc(parts, func(p testSubmission) bool { return p.Header.Dealing == hash }); at >= 0 {
					kept := submission.Kept{Dealing: parts[at].Dealing.Context(), Roots: parts[at].Roots.Of(from)}
					kept.Roots.Step(m.Round - parts[at].Header.Round)
					shared := submission.Share(parts[at].Header.Federation, []submission.Kept{kept}, m.Round, from, 1)
					reply.Dealings = append(reply.Dealings, wire.DealtRoots{Place: uint16(place), Shared: shared[0]})
				}
			}
			return []wire.Message{reply}
		}
	})
}

// wantPasses checks which places of a batch the server has passed.
func (s *testServer) wantPasses(b testBatch, want ...int) {
	s.T.Helper()
	var got []int
	for place := range b.Len() {
		if slices.ContainsFunc(submitted[ledger.Answers](s), func(e ledger.Answers) bool {
			return slices.ContainsFunc(e.Answers, func(a ledger.Answer) bool { return a.Batch == b.Hash && a.Passed.Has(place) })
		}) {
			got = append(got, place)
		}
	}
	if !slices.Equal(got, want) {
		s.T.Errorf("it has passed the places %v, want %v", got, want)
	}
}

// submitted returns the server's statements of one kind.
func submitted[E ledger.Statement](s *testServer) (some []E) {
	s.Do(func() {
		for _, e := range s.Submitted {
			if e, ok := e.(E); ok {
				some = append(some, e)
			}
		}
	})
	return some
}

func (s *testServer) close() { s.log(ledger.Close{Round: number}, five...) }

func (s *testServer) decide(v record.Verdict) {
	s.close()
	s.witness(ledger.FactClose, five...)
	s.log(ledger.VerdictVote{Round: number, Verdict: v}, five...)
	s.witness(ledger.FactVerdict, five...)
}

// feed puts messages in a peer's feed.
func (s *testServer) feed(from int, messages ...wire.Message) {
	for _, m := range messages {
		s.Feeds[from] <- m
	}
	s.quiesce()
}

// request returns the server's replies to a request of server 2.
func (s *testServer) request(request wire.Message) []wire.Message {
	var replies inbox
	s.HandleRequest(s.T.Context(), 2, request, &replies)
	return replies.messages
}

type inbox struct{ messages []wire.Message }

func (i *inbox) Close() error              { return nil }
func (i *inbox) Send(m wire.Message) error { i.messages = append(i.messages, m); return nil }

// A testSubmission is one submission, as any server may be given it.
type testSubmission struct{ *submission.Draft }

// newSubmission returns a submission whose claim is that letter.
func newSubmission(client uint32, claim byte) testSubmission {
	d := submission.NewDraft(fed.ID(), number, client)
	d.Deal(roundtest.ClientKey(client), submission.Life(fed.Period))
	d.Header.Claim = []byte{claim}
	return testSubmission{d}
}

// next returns a bare claim to the round after, under the same dealing.
func (p testSubmission) next() testSubmission {
	d := &submission.Draft{Header: new(*p.Header), Roots: p.Roots}
	d.Header.Round++
	d.Roots.Step(1)
	return testSubmission{d}
}

// A byteTable is the smallest table: a claim and a body of one byte each, neither of them zero.
type byteTable struct {
	s *testServer
	r *round.Round
}

func (s *testServer) NewTable(r *round.Round) round.Table {
	if r.Number == number {
		s.Do(func() { s.round = r })
	}
	return byteTable{s, r}
}

func (l byteTable) Layout() round.Layout {
	layout := round.Layout{Claim: 1, Sum: 16, Steps: []string{"only"},
		Share: func(step, _ int) int { return map[int]int{0: 5}[step] }, Reveals: func(int) int { return 0 }}
	if layout.Contributions = fed.Tables == federation.Factored; !layout.Contributions {
		layout.Body, layout.Bodies = 1, l
	} else if fed.Long() {
		layout.Contributions = false // no test logs their rosters
	}
	return layout
}

func (byteTable) Offer(uint32, bool) wire.Reply { return wire.Send }

func (byteTable) Take(_ *submission.Header, body []byte) error {
	if body[0] == 0 {
		return errors.New("not a letter")
	}
	return nil
}

func (l byteTable) Judge(ctx context.Context, entry int, headers []submission.Header, pass func(int)) {
	for i, header := range headers {
		if d := time.Duration(l.s.bodyTime.Load()); d > 0 {
			l.r.Sleep(ctx, d)
		}
		for waits := i == len(headers)-1; waits; waits = waits && l.r.Sleep(ctx, round.Tick) {
			l.s.Do(func() { waits = slices.Contains(l.s.backlog, entry) })
		}
		if header.Claim[0] != 0 {
			pass(i)
		}
	}
}

// Bypass takes half a second, and passes nothing.
func (l byteTable) Bypass(ctx context.Context, _ int, _ round.Holders, headers []submission.Header, _ func(int)) {
	l.s.Do(func() { l.s.bypassed[l.r.Now()] += len(headers) })
	l.r.Sleep(ctx, time.Second/2)
}

func (l byteTable) Prepare(_ *round.Bucket, held []submission.Held) bool {
	l.s.Do(func() { l.s.prepared = append(l.s.prepared, held...) })
	return held[0].Header.Claim[0] != 0
}

func (l byteTable) Audit(ctx context.Context) (v record.Verdict, sum []byte, err error) {
	if l.r.Closed.IsZero() {
		l.s.T.Errorf("round %d was audited before its close", l.r.Number)
	}
	l.r.Unlocked(func() {
		select {
		case v = <-l.s.audit:
			sum = trueSum
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return v, sum, err
}

func (byteTable) Forget() {}

func (byteTable) Serve(context.Context, int, wire.Message, round.Replier) error {
	return nil
}

func (byteTable) Adopt(v record.Verdict, sum []byte) bool { return sha256.Sum256(sum) == v.Sum }

func (l byteTable) Texts(context.Context, *record.Record) error {
	l.s.Do(func() { l.s.texts = true })
	return nil
}

func (s *testServer) sealingSecret([]byte) (secret *submission.SealingSecret) {
	s.Do(func() { secret = s.secret })
	return secret
}

func (s *testServer) AppendRoots(ctx context.Context, file uint64, records [][]byte) error {
	wait.Sleep(ctx, time.Duration(s.rootsSync.Load()))
	return s.Host.AppendRoots(ctx, file, records)
}

func (s *testServer) Call(ctx context.Context, to int, request wire.Message, limit int, reply func(wire.Message) error) error {
	if _, feed := request.(*wire.Subscribe); !feed && !wait.Sleep(ctx, s.latency*time.Duration(10+to)/10) {
		return ctx.Err()
	}
	return s.Host.Call(ctx, to, request, limit, reply)
}

// reply speaks for a peer.
func (s *testServer) reply(from int, request wire.Message) (replies []wire.Message) {
	if m, ok := request.(*wire.WantBatches); ok {
		var delay time.Duration
		s.Do(func() {
			s.asked[from], delay = s.asked[from]+len(m.Hashes), s.slow[from]
			for _, hash := range m.Hashes {
				if reply := s.offered[hash][from]; reply != nil {
					replies = append(replies, reply)
				}
			}
		})
		if time.Sleep(delay); s.Fed.Long() {
			return append(replies, &wire.Done{})
		}
		return replies
	}
	s.Do(func() {
		if s.replies != nil {
			replies = s.replies(from, request)
		}
	})
	return replies
}

func (s *testServer) NotVouching(n uint64, _ string) {
	s.Do(func() { s.declined = append(s.declined, n) })
}

func (s *testServer) GivingUp(n uint64) { s.T.Errorf("it gives up round %d", n) }

type testArchive struct{ *archive.Archive }

func (s testArchive) Publish(_ context.Context, r *record.Round) error { return s.Append(r) }

type lateScheduler struct {
	task.Scheduler
	by *atomic.Int64
}

func (s lateScheduler) Wait(ctx context.Context, wake <-chan struct{}, d time.Duration) {
	if d != task.Forever {
		d += time.Duration(s.by.Load())
	}
	s.Scheduler.Wait(ctx, wake, d)
}

// Only the manager and its own tasks wait with this context. Rounds derive theirs from it.
type managerContext struct{ context.Context }

// managerLast lets every round see a block before the manager does.
type managerLast struct{ task.Scheduler }

func (s managerLast) Wait(ctx context.Context, wake <-chan struct{}, d time.Duration) {
	s.Scheduler.Wait(ctx, wake, d)
	if _, ok := ctx.(managerContext); ok {
		s.Scheduler.Wait(ctx, nil, time.Millisecond)
	}
}
