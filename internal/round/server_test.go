package round_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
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
	unseconded bool // the test itself logs the server's Absent

	*round.Manager
	*roundtest.Host
	archive   *archive.Archive
	bulletin  *recordtest.Log
	audit     chan record.Verdict
	latency   time.Duration // of peers' replies; each peer is a little slower than the one before
	unsealing func()        // if set, runs while a part is being checked
	repairs   bool          // whether the table repairs the seeds of each bucket, as real ones do

	timersLate atomic.Int64 // by how much, as when the server is short of processor time

	// Mu guards these.
	secret   *submission.SealingSecret
	round    *round.Round
	table    byteTable
	replies  func(from int, request wire.Message) []wire.Message
	declined []uint64 // the rounds for which it has not vouched
	backlog  bool     // uploads are on their way
	texts    bool     // whether they were opened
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
				audit: make(chan record.Verdict, 1)}
			defer s.archive.Close()
			s.Reply = s.reply
			config := s.Config(1)
			config.Kind, config.Secret, config.Archive, config.Monitor = s, s.sealingSecret, testArchive{s.archive}, s
			config.Scheduler = lateScheduler{config.Scheduler, &s.timersLate}
			s.Manager = must.Get(round.New(config))
			s.log(ledger.SealingKey{Serial: 1, Key: public}, 1, 2, 3, 4, 5, 6, 7)
			s.enrol(1)
			s.enrol(2)
			before(s)
			ctx, stop := context.WithCancel(t.Context())
			go s.Run(ctx)
			s.quiesce()
			defer time.Sleep(time.Minute) // for the tasks that outlive a round
			defer stop()
			test(s)
		})
	})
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
func (s *testServer) quiesce() {
	time.Sleep(3 * round.Tick)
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

func (s *testServer) admit(parts ...testSubmission) {
	e := ledger.Holdings{Round: number}
	for _, p := range parts {
		e.Submissions = append(e.Submissions, p.submissionID())
	}
	s.log(e, five...)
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

// A holding is what the server has of a submission.
type holding struct {
	Seeds      *submission.Seeds // nil if it has lost its sealing key
	Attachment []byte
}

// holding returns nil unless the server has the submission's attachment.
func (s *testServer) holding(p testSubmission) (h *holding) {
	s.round.Locked(func() {
		if attachment := s.table.Attachment(p.submissionID()); attachment != nil {
			h = &holding{Attachment: attachment}
			if held, _ := s.round.Lookup([]receipt.SubmissionID{p.submissionID()}); len(held) > 0 {
				h.Seeds = held[0].Seeds
			}
		}
	})
	return h
}

// repair makes one attempt to repair some submissions.
func (s *testServer) repair(goal round.RepairGoal, parts ...testSubmission) {
	var submissions []receipt.SubmissionID
	for _, p := range parts {
		submissions = append(submissions, p.submissionID())
	}
	s.round.Locked(func() { s.round.Repair(s.T.Context(), submissions, goal, func() bool { return true }) })
}

type inbox struct{ messages []wire.Message }

func (i *inbox) Close() error              { return nil }
func (i *inbox) Send(m wire.Message) error { i.messages = append(i.messages, m); return nil }

// A testSubmission is one submission, as any server may be given it.
type testSubmission struct{ *submission.Draft }

// newSubmission returns a submission whose claim is that letter.
func newSubmission(client uint32, claim byte) testSubmission {
	return newSubmissionFor(fed.ID(), number, client, claim)
}

func newSubmissionFor(federation [32]byte, round uint64, client uint32, claim ...byte) testSubmission {
	d := submission.NewDraft(federation, round, client)
	d.Header.Claim = claim
	d.Header.Sign(roundtest.ClientKey(client))
	return testSubmission{d}
}

func (p testSubmission) submissionID() receipt.SubmissionID {
	return receipt.SubmissionID{Client: p.Header.Client, Header: p.Header.Hash()}
}

func (p testSubmission) attachment(server int) []byte {
	return []byte{p.Header.Claim[0] + byte(server)}
}

func (s *testServer) forward(p testSubmission) *wire.Forward {
	return &wire.Forward{Header: p.Header.Bytes(), Packet: p.Packet(1, s.round.Terms.SealingKeys[0]),
		Attachment: p.attachment(1)}
}

func (p testSubmission) repairReply(from int) *wire.Held {
	return &wire.Held{Header: p.Header.Bytes(), Seeds: p.Held(from).Seeds.For(from, 1), Attachment: p.attachment(from)}
}

// A byteTable is the smallest table: a claim of one byte, not zero, to which each server's
// attachment adds that server's number.
type byteTable struct {
	round.NoAttachments
	s           *testServer
	r           *round.Round
	attachments map[uint32]memberAttachment // by client
}

type memberAttachment struct {
	submissionID receipt.SubmissionID
	bytes        []byte
}

func (s *testServer) MaxAttachment() int { return 1 }

func (s *testServer) NewTable(r *round.Round) round.Table {
	l := byteTable{s: s, r: r, attachments: map[uint32]memberAttachment{}}
	if r.Number == number {
		s.Do(func() { s.round, s.table = r, l })
	}
	return l
}

func (byteTable) Layout() round.Layout {
	return round.Layout{Claim: 1, Body: 1, Attachment: 1, Sum: 16, Steps: []string{"only"},
		Share: func(step, _ int) int { return map[int]int{0: 5}[step] }, Reveals: func(int) int { return 0 }}
}

func (byteTable) Check(h *submission.Header, server int, attachment []byte) error {
	if h.Claim[0] == 0 || attachment != nil && attachment[0] != h.Claim[0]+byte(server) {
		return errors.New("not the claim's attachment")
	}
	return nil
}

func (byteTable) Split(body []byte) (func(int) []byte, error) {
	if len(body) != 1 {
		return nil, errors.New("not one letter")
	}
	return func(server int) []byte { return []byte{body[0] + byte(server)} }, nil
}

func (l byteTable) KeepAttachment(m receipt.SubmissionID, attachment []byte) {
	l.attachments[m.Client] = memberAttachment{m, attachment}
}

func (l byteTable) Attachment(m receipt.SubmissionID) []byte {
	if a := l.attachments[m.Client]; a.submissionID == m {
		return a.bytes
	}
	return nil
}

// attachmentsGoal makes this server's attachment of the mean of three peers'.
func (l byteTable) attachmentsGoal() round.RepairGoal {
	return round.RepairGoal{
		Reached: func(m receipt.SubmissionID) bool { return l.Attachment(m) != nil },
		NewCollector: func(m receipt.SubmissionID) round.Collector {
			sum, peers := 0, 0
			return func(from int, attachment []byte) bool {
				sum, peers = sum+int(attachment[0])-from, peers+1
				if peers == 3 {
					l.KeepAttachment(m, []byte{byte(sum/3 + l.r.Self)})
				}
				return peers >= 3
			}
		},
	}
}

func (l byteTable) UploadsInFlight() (backlog bool) {
	l.s.Do(func() { backlog = l.s.backlog })
	return backlog
}

func (l byteTable) Prepare(b *round.Bucket) bool {
	if l.s.repairs {
		l.r.GetOrRepair(l.r.Alive, b.Submissions)
	}
	return true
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

func (byteTable) ServeProducts(context.Context, int, *wire.WantProducts, round.Replier) error {
	return nil
}

func (byteTable) Adopt(v record.Verdict, sum []byte) bool { return sha256.Sum256(sum) == v.Sum }

func (l byteTable) Texts(context.Context, *record.Record) error {
	l.s.Do(func() { l.s.texts = true })
	return nil
}

func (s *testServer) sealingSecret([]byte) (secret *submission.SealingSecret) {
	if s.unsealing != nil {
		s.unsealing()
	}
	s.Do(func() { secret = s.secret })
	return secret
}

// reply speaks for a peer.
func (s *testServer) reply(from int, request wire.Message) (replies []wire.Message) {
	time.Sleep(s.latency * time.Duration(10+from) / 10)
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
