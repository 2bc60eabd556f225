package round_test

import (
	"context"
	"crypto/sha256"
	"errors"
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

// A stand is server 1 alone, in virtual time, in a fake host with a real archive.
type stand struct {
	*round.Manager
	*roundtest.Host
	archive   *archive.Archive
	bulletin  *recordtest.Log
	audit     chan record.Verdict
	latency   time.Duration // of peers' replies; each peer is a little slower than the one before
	unsealing func()        // if set, runs while a part is being checked
	repairs   bool          // whether the table repairs the seeds of each bucket, as real ones do

	// Mu guards these.
	secret  *submission.SealingSecret
	round   *round.Round
	table   letter
	answer  func(from int, request wire.Message) []wire.Message
	backlog bool // uploads are on their way
	texts   bool // whether they were opened
}

// onStand runs a test with round 2 filling, and clients 1 and 2 enrolled.
func onStand(t *testing.T, name string, test func(*stand)) {
	onStandAfter(t, name, (*stand).publishOpening, test)
}

// onStandAfter leaves the archive empty, unless before fills it.
func onStandAfter(t *testing.T, name string, before, test func(*stand)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			secret, public := submission.GenerateSealingKey()
			s := &stand{Host: roundtest.NewHost(t, fed), secret: must.Get(submission.ParseSealingSecret(secret)),
				archive: must.Get(archive.Open(t.TempDir(), fed.Federation)), bulletin: recordtest.New(fed),
				audit: make(chan record.Verdict, 1)}
			defer s.archive.Close()
			s.Reply = s.reply
			config := s.Config(1)
			config.Kind, config.Secret, config.Archive, config.Monitor = s, s.sealingSecret, shelf{s.archive}, s
			s.Manager = must.Get(round.New(config))
			s.log(ledger.SealingKey{Serial: 1, Key: public}, 1, 2, 3, 4, 5)
			s.enrol(1)
			s.enrol(2)
			before(s)
			ctx, stop := context.WithCancel(t.Context())
			go s.Run(ctx)
			s.settle()
			defer time.Sleep(time.Minute) // for the tasks that outlive a round
			defer stop()
			test(s)
		})
	})
}

// publishOpening puts the two rounds in the archive that carry the first terms.
func (s *stand) publishOpening() {
	for _, opening := range s.Ledger.Rounds()[:number] {
		s.archive.Append(s.bulletin.Add(opening.Record()))
	}
}

// settle lets the server do all that it will without further word.
func (s *stand) settle() {
	time.Sleep(3 * round.Tick)
	synctest.Wait()
}

// log commits a block in which each of the servers says the same.
func (s *stand) log(e ledger.Statement, servers ...int) {
	s.BlockApplied(s.Apply(e, servers...))
	s.settle()
}

func (s *stand) enrol(client uint32) { s.log(s.Enrolment(client), 2) }

func (s *stand) suspendAll() {
	n := fed.Newsrooms[0]
	s.log(ledger.NewsroomVote{Newsroom: n.Key, Name: n.Name, Quota: n.Quota, Suspended: true, Version: 1, Expires: time.Now().Add(time.Hour)}, five...)
}

func (s *stand) admit(parts ...part) {
	e := ledger.Holdings{Round: number}
	for _, p := range parts {
		e.Members = append(e.Members, p.member())
	}
	s.log(e, five...)
}

func (s *stand) close() { s.log(ledger.Close{Round: number}, five...) }

func (s *stand) decide(v record.Verdict) {
	s.close()
	s.log(ledger.VerdictVote{Round: number, Verdict: v}, five...)
}

// hear puts messages in a peer's feed.
func (s *stand) hear(from int, messages ...wire.Message) {
	for _, m := range messages {
		s.Feeds[from] <- m
	}
	s.settle()
}

// ask returns the server's replies to a request of server 2.
func (s *stand) ask(request wire.Message) []wire.Message {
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
func (s *stand) holding(p part) (h *holding) {
	s.round.Locked(func() {
		if attachment := s.table.Attachment(p.member()); attachment != nil {
			h = &holding{Attachment: attachment}
			if held, _ := s.round.Lookup([]receipt.Member{p.member()}); len(held) > 0 {
				h.Seeds = held[0].Seeds
			}
		}
	})
	return h
}

// repair makes one attempt to repair some submissions.
func (s *stand) repair(goal round.RepairGoal, parts ...part) {
	var members []receipt.Member
	for _, p := range parts {
		members = append(members, p.member())
	}
	s.round.Locked(func() { s.round.Repair(s.T.Context(), members, goal, func() bool { return true }) })
}

type inbox struct{ messages []wire.Message }

func (i *inbox) Send(m wire.Message) error { i.messages = append(i.messages, m); return nil }

// A part is one submission, as any server may be given it.
type part struct{ *submission.Draft }

// draw returns a submission whose claim is that letter.
func draw(client uint32, claim byte) part {
	return drawFor(fed.ID(), number, client, claim)
}

func drawFor(federation [32]byte, round uint64, client uint32, claim ...byte) part {
	d := submission.NewDraft(federation, round, client)
	d.Header.Claim = claim
	d.Header.Sign(roundtest.ClientKey(client))
	return part{d}
}

func (p part) member() receipt.Member {
	return receipt.Member{Client: p.Header.Client, Header: p.Header.Hash()}
}

func (p part) piece(server int) []byte { return []byte{p.Header.Claim[0] + byte(server)} }

func (s *stand) forward(p part) *wire.Forward {
	return &wire.Forward{Header: p.Header.Bytes(), Packet: p.Packet(1, s.round.Terms.SealingKeys[0]), Attachment: p.piece(1)}
}

func (p part) lent(from int) *wire.Held {
	return &wire.Held{Header: p.Header.Bytes(), Seeds: p.Held(from).Seeds.For(from, 1), Attachment: p.piece(from)}
}

// A letter is the smallest table: a claim of one byte, not zero, to which each server's piece
// adds that server's number.
type letter struct {
	round.NoAttachments
	s           *stand
	r           *round.Round
	attachments map[uint32]memberAttachment // by client
}

type memberAttachment struct {
	member receipt.Member
	bytes  []byte
}

func (s *stand) MaxAttachment() int { return 1 }

func (s *stand) NewTable(r *round.Round) round.Table {
	l := letter{s: s, r: r, attachments: map[uint32]memberAttachment{}}
	if r.Number == number {
		s.Do(func() { s.round, s.table = r, l })
	}
	return l
}

func (letter) Layout() round.Layout {
	return round.Layout{Claim: 1, Body: 1, Attachment: 1, Sum: 16, Share: func(_, _ int) int { return 5 }, Steps: []string{"only"}}
}

func (letter) Check(h *submission.Header, server int, piece []byte) error {
	if h.Claim[0] == 0 || piece != nil && piece[0] != h.Claim[0]+byte(server) {
		return errors.New("not the claim's piece")
	}
	return nil
}

func (letter) Split(body []byte) (func(int) []byte, error) {
	if len(body) != 1 {
		return nil, errors.New("not one letter")
	}
	return func(server int) []byte { return []byte{body[0] + byte(server)} }, nil
}

func (l letter) KeepAttachment(m receipt.Member, attachment []byte) {
	l.attachments[m.Client] = memberAttachment{m, attachment}
}

func (l letter) Attachment(m receipt.Member) []byte {
	if a := l.attachments[m.Client]; a.member == m {
		return a.bytes
	}
	return nil
}

// attachmentsGoal makes this server's attachment of the mean of three peers'.
func (l letter) attachmentsGoal() round.RepairGoal {
	return round.RepairGoal{
		Reached: func(m receipt.Member) bool { return l.Attachment(m) != nil },
		NewCollector: func(m receipt.Member) round.Collector {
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

func (l letter) UploadsInFlight() (backlog bool) {
	l.s.Do(func() { backlog = l.s.backlog })
	return backlog
}

func (l letter) Prepare(b *round.Bucket) bool {
	if l.s.repairs {
		l.r.GetOrRepair(l.r.Alive, b.Members)
	}
	return true
}

func (l letter) Audit(ctx context.Context) (v record.Verdict, sum []byte, err error) {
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

func (letter) Adopt(v record.Verdict, sum []byte) bool { return sha256.Sum256(sum) == v.Sum }

func (l letter) Texts(context.Context, *record.Record) error {
	l.s.Do(func() { l.s.texts = true })
	return nil
}

func (s *stand) sealingSecret([]byte) (secret *submission.SealingSecret) {
	if s.unsealing != nil {
		s.unsealing()
	}
	s.Do(func() { secret = s.secret })
	return secret
}

// reply speaks for a peer.
func (s *stand) reply(from int, request wire.Message) (replies []wire.Message) {
	time.Sleep(s.latency * time.Duration(10+from) / 10)
	s.Do(func() {
		if s.answer != nil {
			replies = s.answer(from, request)
		}
	})
	return replies
}

func (s *stand) GivingUp(n uint64) { s.T.Errorf("it gives up round %d", n) }

type shelf struct{ *archive.Archive }

func (s shelf) Publish(_ context.Context, r *record.Round) error { return s.Append(r) }
