package round_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

const number = 2 // of the round under test

var (
	fed       = federationtest.New(federationtest.Options{Seed: "stand", Tables: federation.Whole})
	five      = []int{2, 3, 4, 5, 6}
	trueSum   = []byte("the sum")
	toPublish = record.Verdict{Outcome: record.Published, Participants: 1, Sum: sha256.Sum256(trueSum)}
)

// A stand is server 1 alone, in virtual time, with a real ledger and archive. The test
// speaks for the log, the six peers and the clients, so it can say exactly one wrong thing.
type stand struct {
	*round.Manager
	round.Monitor // nil: for what no test here causes
	t             *testing.T
	archive       *archive.Archive
	bulletin      *recordtest.Log
	feeds         [1 + federation.Size]chan wire.Message // nil ends the peer's connection
	audit         chan record.Verdict
	latency       time.Duration // of peers' answers; each is a little slower than the one before
	unsealing     func()        // if set, runs while a part is being checked
	repairs       bool          // whether the table repairs the seeds of each bucket, as real ones do

	mu       sync.Mutex
	ledger   *ledger.Ledger
	secret   *submission.SealingSecret
	round    *round.Round
	files    map[string][]byte
	answer   func(from int, request wire.Message) []wire.Message
	posted   []ledger.Statement
	hungUp   []int // the peers whose feeds it has left
	pushedTo []int
	lies     []string
	rejected int
	repaired int
	damaged  bool
	backlog  bool // uploads are on their way
	texts    bool // whether they were opened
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
			s := &stand{t: t, ledger: ledger.New(fed.Federation), secret: must.Get(submission.ParseSealingSecret(secret)),
				archive: must.Get(archive.Open(t.TempDir(), fed.Federation)), bulletin: recordtest.New(fed),
				files: map[string][]byte{}, audit: make(chan record.Verdict, 1)}
			defer s.archive.Close()
			for i := range s.feeds {
				s.feeds[i] = make(chan wire.Message, 8)
			}
			s.Manager = must.Get(round.New(round.Config{
				Federation: fed.Federation, Key: fed.Key(1), Kind: s, Scheduler: new(wait.Scheduler), Clock: time.Now,
				Secret: s.sealingSecret, Log: s, Peers: s, Disk: s, Archive: shelf{s.archive}, Monitor: s,
			}))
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
	for _, opening := range s.ledger.Rounds()[:number] {
		s.archive.Append(s.bulletin.Add(opening.Record()))
	}
}

func (s *stand) do(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// settle lets the server do all that it will without further word.
func (s *stand) settle() {
	time.Sleep(3 * round.Tick)
	synctest.Wait()
}

// log commits a block in which each of the servers says the same.
func (s *stand) log(e ledger.Statement, servers ...int) {
	var block []ledger.Signed
	for _, n := range servers {
		block = append(block, ledger.Signed{From: n, Statement: e})
	}
	s.do(func() { s.ledger.Apply(time.Now(), block) })
	s.BlockApplied(block)
	s.settle()
}

func (s *stand) enrol(client uint32) {
	s.log(ledger.Enrol{Enrolments: []federation.Enrolment{fed.Invite(client).Enrol(keyOf(client))}}, 2)
}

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
		s.feeds[from] <- m
	}
	s.settle()
}

// ask returns the server's replies to a request of server 2.
func (s *stand) ask(request wire.Message) []wire.Message {
	var replies inbox
	s.HandleRequest(s.t.Context(), 2, request, &replies)
	return replies.messages
}

// holding returns what the server has of a submission, if it has its piece, or else its seeds.
func (s *stand) holding(p part, piece bool) (h *round.Holding) {
	s.round.Locked(func() {
		if held, _ := s.round.Lookup([]receipt.Member{p.member()}, piece); len(held) > 0 {
			h = held[0]
		}
	})
	return h
}

// wantLies checks whom the server has named, as in "2 share".
func (s *stand) wantLies(want ...string) {
	s.t.Helper()
	if got := slices.Compact(slices.Sorted(slices.Values(s.lies))); !slices.Equal(got, want) {
		s.t.Errorf("it has named %q, want %q", got, want)
	}
}

type inbox struct{ messages []wire.Message }

func (i *inbox) Send(m wire.Message) error { i.messages = append(i.messages, m); return nil }

func keyOf(client uint32) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", client))
}

// A part is one submission, as any server may be given it.
type part struct{ *submission.Draft }

// draw returns a submission whose claim is that letter.
func draw(client uint32, claim byte) part {
	return drawFor(fed.ID(), number, client, claim)
}

func drawFor(federation [32]byte, round uint64, client uint32, claim ...byte) part {
	d := submission.NewDraft(federation, round, client)
	d.Header.Claim = claim
	d.Header.Sign(keyOf(client))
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
	round.NoBodies
	s *stand
	r *round.Round
}

func (s *stand) MaxAttachment() int { return 1 }

func (s *stand) NewTable(r *round.Round) round.Table {
	if r.Number == number {
		s.do(func() { s.round = r })
	}
	return letter{s: s, r: r}
}

func (letter) Layout() round.Layout {
	return round.Layout{Claim: 1, Body: 1, Piece: 1, Sum: 16, Share: func(_, _ int) int { return 5 }, Steps: []string{"only"}}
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

func (letter) Rebuild(three map[int][]byte, server int) []byte {
	sum := 0
	for from, piece := range three {
		sum += int(piece[0]) - from
	}
	return []byte{byte(sum/3 + server)}
}

func (l letter) UploadsInFlight() (backlog bool) {
	l.s.do(func() { backlog = l.s.backlog })
	return backlog
}

func (l letter) Prepare(b *round.Bucket) bool {
	if l.s.repairs {
		l.r.GetOrRepair(l.r.Alive, b.Members, false)
	}
	return true
}

func (l letter) Audit(ctx context.Context) (v record.Verdict, sum []byte, err error) {
	if l.r.Closed.IsZero() {
		l.s.t.Errorf("round %d was audited before its close", l.r.Number)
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
	l.s.do(func() { l.s.texts = true })
	return nil
}

func (s *stand) sealingSecret([]byte) (secret *submission.SealingSecret) {
	if s.unsealing != nil {
		s.unsealing()
	}
	s.do(func() { secret = s.secret })
	return secret
}

// The log.

func (s *stand) View(f func(*ledger.Ledger)) { s.do(func() { f(s.ledger) }) }
func (s *stand) CaughtUp() bool              { return true }
func (s *stand) Queued() int                 { return 0 }

func (s *stand) Submit(entry []byte) {
	s.do(func() { s.posted = append(s.posted, must.Get(ledger.Parse(fed.Federation, entry)).Statement) })
}

// The peers.

func (s *stand) Backlog() time.Duration      { return 0 }
func (s *stand) RoundTrip(int) time.Duration { return 0 }

func (s *stand) Push(to int, send func(wire.Sender) error) bool {
	go func() {
		var sent inbox
		if send(&sent); len(sent.messages) > 0 {
			s.do(func() { s.pushedTo = append(s.pushedTo, to) })
		}
	}()
	return true
}

// cutShort stands for a message that breaks off.
var cutShort = &wire.Data{Bytes: []byte("cut short")}

func (s *stand) Call(ctx context.Context, to int, request wire.Message, _ int, handle func(wire.Message) error) error {
	reply := func(m wire.Message) error {
		if m == cutShort {
			_, err := wire.Read(strings.NewReader("\x05\x00"), wire.Small)
			return err
		}
		return handle(m)
	}
	subscribe, ok := request.(*wire.Subscribe)
	if !ok {
		time.Sleep(s.latency * time.Duration(10+to) / 10)
		var replies []wire.Message
		if s.do(func() {
			if s.answer != nil {
				replies = s.answer(to, request)
			}
		}); len(replies) == 0 {
			return errors.New("no answer")
		}
		for _, m := range replies {
			if err := reply(m); err != nil {
				return err
			}
		}
		return nil
	}
	feed := s.feeds[to]
	if subscribe.Round != number {
		feed = nil
	}
	for {
		select {
		case m := <-feed:
			if m == nil {
				return nil
			} else if err := reply(m); err != nil {
				s.do(func() { s.hungUp = append(s.hungUp, to) })
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// The disk, which is never read after a restart.

func (s *stand) Load(context.Context, uint64, string, int) ([][]byte, error) { return nil, nil }
func (s *stand) Append(context.Context, uint64, string, ...[]byte) error     { return nil }
func (s *stand) Write(context.Context, uint64, string, []byte) error         { return nil }
func (s *stand) Failing() bool                                               { return false }
func (s *stand) Erase(context.Context, uint64) error                         { return nil }

func (s *stand) Read(_ uint64, file string) (data []byte) {
	s.do(func() { data = s.files[file] })
	return data
}

type shelf struct{ *archive.Archive }

func (s shelf) Publish(_ context.Context, r *record.Round) error { return s.Append(r) }

// The monitor.

func (s *stand) Lied(server int, about round.Lie, _ uint64) {
	s.do(func() { s.lies = append(s.lies, fmt.Sprint(server, " ", about)) })
}

func (s *stand) Count(e round.Event) {
	s.do(func() {
		switch e {
		case round.Rejected:
			s.rejected++
		case round.Repaired:
			s.repaired++
		}
	})
}

func (s *stand) Failed(_ uint64, what string, err error) { s.t.Errorf("cannot %s: %v", what, err) }
func (s *stand) Damaged(uint64, string)                  { s.do(func() { s.damaged = true }) }
func (s *stand) Auditing() func()                        { return func() {} }
func (s *stand) Finished(*record.Round, []round.Stage)   {}
