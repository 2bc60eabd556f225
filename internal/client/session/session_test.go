package session

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// The rules are mostly tested through the package client, against servers in
// virtual time. These tests need an exact sequence of inputs instead.

const period = 30 * time.Second

// A testSession steps a session by hand. It is that session's Network and Queue, and
// takes part in no round. The session reads.
type testSession struct {
	*Session
	fed        *federation.Federation
	log        *recordtest.Log
	time       Time
	unused     uint64
	lastStatus Status
}

type nopSocket struct{}

func (nopSocket) Send(...wire.Message)        {}
func (nopSocket) Progress() (time.Time, bool) { return time.Time{}, false }
func (nopSocket) Close()                      {}

func (s *testSession) Dial(*Link, int) Socket      { return nopSocket{} }
func (s *testSession) Unused() uint64              { return s.unused }
func (s *testSession) Unsent() uint64              { return s.unused }
func (s *testSession) Saved(uint64, uint32, []int) {}
func (s *testSession) CopyFound(submission.Name)   {}

func (s *testSession) Yield(submission.Admission, bool) {}
func (s *testSession) Settle(Result)                    {}
func (s *testSession) Build(round uint64, _ record.Terms, _ time.Time, _ uint32, _ *SealingKeys) (*submission.Submission, error) {
	s.unused = round + 1
	return nil, errors.New("not in this test")
}

// start returns a testSession whose session has an entry, and two rounds open.
func start() *testSession {
	fed, now := federationtest.New(federationtest.Options{Period: period, Tables: federation.Whole}), time.Unix(1_800_000_000, 0)
	s := &testSession{fed: fed.Federation, log: recordtest.New(fed), time: Time{Monotonic: now, Wall: now}}
	s.Session = New(Config{Federation: fed.Federation, Confirmed: true, Reads: true, Network: s, Queue: s}, s.time)
	s.step(Event{})
	s.sendFirstStatus()
	s.fromFirst(s.publish(period))
	s.fromFirst(s.publish(2 * period))
	s.fromFirst(&wire.Keys{Round: 2, SealingKeys: s.log.Rounds[0].Next.SealingKeys})
	return s
}

func (s *testSession) step(a Event) { s.lastStatus, _ = s.Step(s.time, a) }
func (s *testSession) fromFirst(m wire.Message) {
	s.step(Event{Link: s.servers.peers[0].link, Message: m})
}
func (s *testSession) sendFirstStatus() {
	s.fromFirst(&wire.Status{Standing: federation.Enrolled, Now: uint64(s.time.Wall.UnixMilli())})
}

// publish returns the next record, whose terms have a deadline that far away.
func (s *testSession) publish(in time.Duration) *wire.Update {
	r := s.log.Record(string(bytes.Repeat([]byte("a"), record.MaxText)))
	r.Next.Deadline = s.time.Wall.Add(in)
	return update.NewSource(s.fed, s.log.Add(r), true).Message(nil, wire.Posts)
}

// advance lets time go by, with every step that the session asks for.
func (s *testSession) advance(d time.Duration) {
	for end := s.time.Monotonic.Add(d); s.time.Monotonic.Before(end); s.step(Event{}) {
		by := min(s.clock.wakeAt.Sub(s.time.Monotonic), end.Sub(s.time.Monotonic))
		s.time.Monotonic, s.time.Wall = s.time.Monotonic.Add(by), s.time.Wall.Add(by)
	}
}

func TestWakingIsNotAStall(t *testing.T) {
	for name, monotonic := range map[string]time.Duration{"frozen": time.Hour, "asleep": 0} {
		s := start()
		s.advance(2*period + time.Second)
		s.time = Time{Monotonic: s.time.Monotonic.Add(monotonic), Wall: s.time.Wall.Add(time.Hour)}
		s.step(Event{})
		s.sendFirstStatus()
		if s.lastStatus.Entry == 0 || s.lastStatus.Stalled {
			t.Errorf("%s: on waking, %+v", name, s.lastStatus)
		}
		s.advance(period)
		if !s.lastStatus.Stalled {
			t.Errorf("%s: a period later, with no record, %+v", name, s.lastStatus)
		}
	}
	s := start()
	s.advance(3 * period)
	if !s.lastStatus.Stalled {
		t.Error("a client that never slept did not report a record two periods overdue")
	}
}

// Padding can make posts take tens of milliseconds to inflate. So only those of the
// record that the client wants are, and bad ones cost the server its link.
func TestOnlyAwaitedPostsAreInflated(t *testing.T) {
	s := start()
	entry, next := s.servers.entry, s.publish(3*period)
	if next.Detail != wire.DeflatedPosts {
		t.Fatal("the posts are not deflated")
	}
	old := update.NewSource(s.fed, s.log.Rounds[0], true).Message(nil, wire.Posts)
	old.Details, next.Details = []byte{0xff}, []byte{0xff}
	s.fromFirst(old)
	if !entry.isOpen() {
		t.Error("the posts of an old record were inflated")
	}
	s.fromFirst(next)
	if entry.isOpen() || !entry.peer.inBackoff(s.clock.now) {
		t.Error("bad posts cost their sender nothing")
	}
}

// A server may stream on, chained, past the point to which the client then asks to skip.
func TestAnUpdateChainedToAnUnknownRoundIsNoFault(t *testing.T) {
	s := start()
	entry := s.servers.entry
	for range 6 {
		s.publish(period)
	}
	s.follower.catchUpUntil = s.clock.now // a reader skips only after that
	s.fromFirst(&wire.Status{Standing: federation.Enrolled, Next: 8})
	source := update.NewSource(s.fed, s.log.Rounds[6], false)
	s.fromFirst(source.Message(s.log.Rounds[5].Brief(s.fed), wire.Posts))
	if !entry.isOpen() || s.schedule.next != 2 {
		t.Fatalf("connected: %v, and wants round %d", entry.isOpen(), s.schedule.next)
	}
	s.fromFirst(source.Message(nil, wire.Posts))
	if s.schedule.next != 7 {
		t.Errorf("after the answer to its Follow, the client wants round %d", s.schedule.next)
	}
}

// A liar that comes first with a record makes the honest entry's copy useless.
func TestOneCopyOfEachRecordIsNoWaste(t *testing.T) {
	s := start()
	entry, liar := s.servers.peers[0], s.servers.peers[1]
	read := func(size int) {
		for range size / Chunk {
			s.fromFirst(nil)
		}
	}
	read(maxExcessBytes + update.Limit(true) - 1<<20)
	for i := range 40 {
		r := s.log.Record(slices.Repeat([]string{strings.Repeat("a", record.MaxText)}, 500)...)
		m := update.NewSource(s.fed, s.log.Add(r), false).Message(nil, wire.Posts)
		if i%2 == 0 {
			s.servers.connect(liar)
			liar.link.status = entry.link.status
			s.step(Event{Link: liar.link, Message: m})
		}
		read(len(m.Brief) + len(m.Details) + Chunk)
		s.fromFirst(m)
		if s.servers.peers[0] != entry || s.schedule.next != r.Number+1 {
			t.Fatalf("at record %d the client wants %d, and prefers server %d to %d", r.Number, s.schedule.next, s.servers.peers[0].server, entry.server)
		}
	}
	read(2 << 20)
	if s.servers.peers[len(s.servers.peers)-1] != entry {
		t.Error("bytes that brought nothing were not counted")
	}
}

// Two liars can have each record before any honest server, by keeping their own
// cosignatures back. If one of them could stay a backup by claiming to have more,
// it would outrun one honest entry after another, until it was the entry itself.
func TestABackupCannotStayToOutrunHonestEntries(t *testing.T) {
	s := start()
	first, liar := s.servers.peers[0], s.servers.peers[2]
	greetAll := func() {
		for _, p := range slices.Clone(s.servers.peers) {
			if p.link != nil && !p.link.hasStatus() {
				status := &wire.Status{Standing: federation.Enrolled, Now: uint64(s.time.Wall.UnixMilli())}
				if p == liar {
					status.Next = 1 << 40
				}
				s.step(Event{Link: p.link, Message: status})
			}
		}
	}
	deadline := s.time.Wall.Add(period)
	s.advance(period + period*3/4) // one record is late, so two others are asked
	if liar.link == nil {
		t.Fatal("the liar was not asked")
	}
	for range 12 {
		greetAll()
		m := s.publish(deadline.Add(2 * period).Sub(s.time.Wall))
		s.step(Event{Link: liar.link, Message: m})
		greetAll()
		s.step(Event{Link: s.servers.entry, Message: m}) // a moment later
		deadline = deadline.Add(period)
		s.advance(deadline.Add(time.Second).Sub(s.time.Wall))
	}
	if s.servers.entry.peer != first || liar.link != nil {
		t.Errorf("the entry was server %d and is %d; the liar is %d, and connected: %v",
			first.server, s.servers.entry.peer.server, liar.server, liar.link != nil)
	}
}

// At a short period the end is always near, and a slow block must not hurry the crowd.
// A client that began late does not ask.
func TestWhenAClientAsksTheRest(t *testing.T) {
	for left, want := range map[time.Duration]time.Duration{period / 2: period / 14, period / 10: 0} {
		s, up := built(left)
		deadline := s.schedule.deadlineOf(up.round)
		var rest time.Duration
		for s.step(Event{}); s.clock.now.Before(deadline) && rest == 0; s.advance(time.Millisecond) {
			if asked := federation.Size - up.count(unasked); asked == federation.Size {
				rest = deadline.Sub(s.clock.now)
			} else if asked > MinAgreeing {
				t.Fatalf("with %v left at first, it has asked %d servers", left, asked)
			}
		}
		if (rest - want).Abs() > time.Millisecond {
			t.Errorf("with %v left at first, it asks the rest %v before the deadline", left, rest)
		}
	}
}

// built returns a session that has just built a claim, with so much time left.
func built(left time.Duration) (*testSession, *upload) {
	s := start()
	*s.timing = timingFor(&federation.Federation{Period: period, Tables: federation.Factored})
	up, draft := s.uploader.uploadTo(s.schedule.next), submission.NewDraft(s.fed.ID(), s.schedule.next, 0)
	s.unused, up.round.terms.Deadline = s.schedule.next+1, s.time.Wall.Add(left)
	up.submission, up.startAt, up.span = draft.Seal(SealingKeys{}), s.clock.now, left
	up.expected, up.dealing = up.submission.Expected, new(dealing)
	return s, up
}

func TestTurnsKeepTheirDistanceAtTheDeadline(t *testing.T) {
	for period, want := range map[time.Duration]time.Duration{5 * time.Second: 2 * time.Second, 70 * time.Second: 5 * time.Second} {
		s, up := built(0)
		*s.timing, up.turns[0].stage = timingFor(&federation.Federation{Period: period, Tables: federation.Whole}), sent
		if busy, turn := s.uploader.courier.busyTime(&up.delivery), s.turnTime(0); busy != want || turn != want {
			t.Errorf("at a period of %v they are %v and %v apart, want %v", period, busy, turn, want)
		}
	}
}

func TestTheCrowdComesToANewEraOneByOne(t *testing.T) {
	s, starts := start(), map[time.Time]bool{}
	for seed := range byte(20) {
		s.Session = New(Config{Federation: s.fed, Confirmed: true, NewEra: true, Seed: [32]byte{seed}, Network: s, Queue: s}, s.time)
		_, wake := s.Step(s.time, Event{})
		if wait := wake.Sub(s.time.Monotonic); s.servers.peers[0].link != nil || wait < period/10 || wait > period/4 {
			t.Fatalf("it dialled at once, or waits %v", wait)
		}
		s.Step(Time{Monotonic: wake, Wall: wake}, Event{})
		if s.servers.peers[0].link == nil {
			t.Fatal("it did not dial after its wait")
		}
		starts[wake] = true
	}
	if len(starts) < 20 {
		t.Errorf("%d different times", len(starts))
	}
}

func TestTheRestAreNotAskedWhileFourServersAreBusy(t *testing.T) {
	for busy, wantAsked := range map[int]bool{MinAgreeing: true, MinAgreeing + 1: false} {
		s, up := built(time.Second)
		for _, p := range s.servers.peers[:busy] {
			p.busyUntil = s.clock.after(period)
		}
		s.uploader.courier.askTheRest(&up.delivery)
		if asked := up.count(unasked) < federation.Size; asked != wantAsked {
			t.Errorf("beside %d busy servers, the rest are asked: %v", busy, asked)
		}
	}
}

func TestAnExclusionIsToldEvenInAStall(t *testing.T) {
	if err := StatusError(&wire.Status{Standing: federation.Excluded, Stalled: true}); err != ErrExcluded {
		t.Errorf("got %v", err)
	}
}
