package ledger

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

var (
	five     = []int{1, 2, 3, 4, 5}
	seven    = []int{1, 2, 3, 4, 5, 6, 7}
	factored = federationtest.Options{Tables: federation.Factored}
	epoch    = time.Date(2027, 1, 1, 0, 0, 7, 0, time.UTC)
)

// A testLedger is a ledger and the time of its next block.
type testLedger struct {
	*Ledger
	t     testing.TB
	fed   *federationtest.Federation
	clock time.Time
}

func newTestLedger(t testing.TB, o federationtest.Options) *testLedger {
	o.Seed = "ledger"
	fed := federationtest.New(o)
	return &testLedger{New(fed.Federation), t, fed, epoch}
}

// openedLedger returns a ledger in which round 2 is open. Its clients are put
// straight into the registry, since their signatures would take seconds.
func openedLedger(t testing.TB, o federationtest.Options, clients int) *testLedger {
	w := newTestLedger(t, o)
	for _, n := range seven {
		w.submit(SealingKey{1, []byte{byte(n)}}, n)
	}
	for i := range uint32(clients) {
		w.addClient(client{key: [32]byte(clientKey(i + 1)), invitation: invitation{0, i + 1}})
	}
	return w
}

func clientKey(n uint32) ed25519.PublicKey {
	key := sha256.Sum256(binary.BigEndian.AppendUint32(nil, n))
	return key[:]
}

// secretKey is for clients that really enrol. Its public half is not clientKey(n).
func secretKey(n uint32) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(clientKey(n)) }

func from(e Statement, servers ...int) (block []Signed) {
	for _, n := range servers {
		block = append(block, Signed{n, e})
	}
	return block
}

// submit applies a block in which each of the servers says e.
func (w *testLedger) submit(e Statement, servers ...int) { w.Apply(w.clock, from(e, servers...)) }

// Apply also checks that no block makes the ledger look like another history's. That would stop a server.
func (w *testLedger) Apply(blockTime time.Time, statements []Signed) {
	if _, isTest := w.t.(*testing.T); !isTest || w.clients.size > 1000 {
		w.Ledger.Apply(blockTime, statements)
		return
	}
	before := *w.Ledger
	before.registry = w.registry.share()
	if w.Ledger.Apply(blockTime, statements); !w.Continues(&before) {
		w.t.Error("the ledger does not continue itself")
	}
}

func (w *testLedger) round(n uint64) View {
	w.t.Helper()
	for _, r := range w.Rounds() {
		if r.Number == n {
			return r
		}
	}
	w.t.Fatalf("the ledger has no round %d", n)
	return View{}
}

func (w *testLedger) admitted(n uint64) []submission.Ref {
	return slices.Concat(w.round(n).Buckets...)
}

// finish closes round n on time, and ends it a second later.
func (w *testLedger) finish(n uint64, v record.Verdict) View {
	w.clock = w.round(n).Terms.Deadline
	w.submit(Close{Round: n}, five...)
	w.clock = w.clock.Add(time.Second)
	w.submit(VerdictVote{n, v, nil}, five...)
	w.confirm(n)
	r := w.round(n)
	w.submit(Published{n}, five...)
	return r
}

// confirm has five servers open a round, which has no effect unless its verdict is to publish.
func (w *testLedger) confirm(n uint64) { w.submit(Opened{n, [32]byte{1}}, five...) }

// refuses checks that Check gives that error, and that a proposer who includes
// the statement all the same changes nothing.
func (w *testLedger) refuses(want error, e Statement, server int) {
	w.t.Helper()
	w.Apply(w.clock, nil)
	before := w.Snapshot()
	if _, err := w.Check(Signed{server, e}); err == nil || want != nil && !errors.Is(err, want) {
		w.t.Errorf("Check(%T from %d) = %v, want %v", e, server, err, want)
	}
	w.submit(e, server)
	if !bytes.Equal(before, w.Snapshot()) {
		w.t.Errorf("%T from %d changed the ledger", e, server)
	}
}

var published = record.Verdict{Outcome: record.Published, Participants: 3}

func TestOpening(t *testing.T) {
	w := newTestLedger(t, federationtest.Options{Tables: federation.Whole, QuietCapacity: 10})
	w.clock = epoch.Add(-time.Hour)
	w.submit(SealingKey{1, []byte("key")}, 1, 2, 3, 4)
	w.clock = epoch.Add(-w.fed.Period)
	w.refuses(errNoEffect, Close{Round: 0}, 1)
	if len(w.Rounds()) != 0 {
		t.Fatal("opened with four sealing keys")
	}
	w.submit(SealingKey{1, []byte("key")}, 7)
	w.Apply(epoch, nil)
	for n := range uint64(2) {
		r := w.round(n)
		deadline := epoch.Truncate(time.Minute).Add(time.Minute + time.Duration(n)*30*time.Second)
		if r.Verdict.Outcome != record.Opening || !r.Closed.Equal(epoch) || !r.Next.Deadline.Equal(deadline) ||
			r.Next.Capacity != 1000 || r.Next.Chance != record.Certain ||
			r.Next.SealingKeys[6] == nil || r.Next.SealingKeys[5] != nil || !reflect.DeepEqual(r.Next, w.round(n+2).Terms) {
			t.Errorf("round %d is %+v", n, r)
		}
	}
}

func TestRoundsCloseAndAreDecidedInOrder(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	w.refuses(errNoEffect, VerdictVote{2, published, nil}, 1)
	w.refuses(errNoEffect, GiveUp{2}, 1)
	w.submit(Close{Round: 3}, five...)
	w.submit(Close{Round: 2}, 1, 2, 3, 4, 4)
	if !w.round(2).Closed.IsZero() || !w.round(3).Closed.IsZero() {
		t.Fatal("closed early")
	}
	w.clock = w.clock.Add(time.Minute)
	w.submit(Close{Round: 2}, 7)
	w.submit(VerdictVote{3, published, nil}, five...)
	if r := w.round(3); !r.Closed.Equal(w.clock) || r.Verdict != nil {
		t.Fatalf("round 3 is %+v", r)
	}
	w.clock = epoch // a block's time never takes the ledger's back
	w.submit(GiveUp{2}, five...)
	if a, b := w.round(2), w.round(3); a.Verdict.Outcome != record.GaveUp || b.Verdict.Outcome != record.Published || b.Decided.Before(b.Closed) {
		t.Errorf("rounds are %+v and %+v", a, b)
	}
}

func TestRecordIsNeverDatedBeforeItsDeadline(t *testing.T) {
	for _, late := range []time.Duration{-6 * time.Second, time.Second} {
		w := openedLedger(t, federationtest.Options{}, 0)
		deadline := w.round(2).Terms.Deadline
		w.clock = deadline.Add(late)
		w.submit(Close{Round: 2}, five...)
		w.submit(VerdictVote{2, published, nil}, five...)
		if got := w.round(2).Record().Closed.Sub(deadline); got != max(late, 0) {
			t.Errorf("a close %v after the deadline is recorded as %v after it", late, got)
		}
	}
}

func TestVerdictNeedsFiveAlike(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 3)
	w.submit(Close{Round: 2}, five...)
	framed := published
	framed.Convicted = []uint32{1}
	w.submit(VerdictVote{2, framed, nil}, 6, 7)
	w.submit(VerdictVote{2, published, nil}, 1, 2, 3, 4)
	w.submit(GiveUp{2}, 1, 2, 6, 7)
	w.refuses(errNoEffect, VerdictVote{2, published, nil}, 7)
	if w.round(2).Verdict != nil {
		t.Fatal("decided on four votes")
	}
	w.Apply(w.clock, []Signed{{5, GiveUp{2}}, {5, VerdictVote{2, published, nil}}})
	if c, _ := w.Client(1); !reflect.DeepEqual(*w.round(2).Verdict, published) || c.Standing != federation.Enrolled {
		t.Errorf("verdict %+v, client %v", w.round(2).Verdict, c.Standing)
	}
}

// Shares of texts leave a server once it sees the verdict. If the round could
// still abort, two liars would read the texts, stall, and watch the retries.
func TestTrapDecidedRoundNeverAborts(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	w.submit(Close{Round: 2}, five...)
	w.submit(GiveUp{2}, 1, 2, 6, 7)
	w.submit(VerdictVote{2, published, nil}, five...)
	for _, n := range seven {
		w.refuses(errNoEffect, GiveUp{2}, n)
	}
	if w.round(2).Verdict.Outcome != record.Published {
		t.Error("the verdict changed")
	}
}

func TestExclusion(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 3)
	w.pass(1, roster(3, dealers(1, 1, 0)), five...)
	waiting := w.pass(1, roster(3, dealers(2, 3, 0)), 1, 2, 3, 4)
	w.finish(2, record.Verdict{Outcome: record.TooFew, Convicted: []uint32{1, 2}})
	w.submit(waiting, 5)
	w.pass(1, roster(4, dealers(1, 3, 0)), five...)
	w.wantAdmitted(3, 1, 3)
	w.wantAdmitted(4, 3)
	restored, err := Restore(w.fed.Federation, w.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	if c, _ := restored.Client(2); c.Standing != federation.Excluded {
		t.Error("the exclusion did not last")
	}
}

func TestPublishedRoundsAreDropped(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	w.refuses(errNoEffect, Published{2}, 1)
	w.submit(Published{1}, 1, 2, 3, 4)
	w.refuses(errNoEffect, Published{0}, 1)
	if w.Rounds()[0].Number != 0 {
		t.Fatal("dropped on four votes")
	}
	w.submit(Published{0}, 5)
	if w.Rounds()[0].Number != 1 || w.PublishedBy(1) != 2 {
		t.Fatal("round 0 alone should be dropped")
	}
	w.submit(Published{0}, 6)
	if w.PublishedBy(6) != 1 {
		t.Error("the sixth to publish seems not to have")
	}
	for n := range uint64(maxUnpublished) {
		w.finish(n+2, published)
	}
	w.refuses(errNoEffect, Published{0}, 7) // a liar cannot save up urgent statements
}

func TestClosesWaitForPublishing(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	for n := uint64(2); n < 100; n++ {
		w.submit(Close{Round: n}, five...)
		w.submit(GiveUp{n}, five...)
	}
	if len(w.Rounds()) != maxUnpublished+2 {
		t.Fatalf("%d rounds are kept", len(w.Rounds()))
	}
	w.submit(Published{0}, five...)
	if w.round(maxUnpublished).Closed.IsZero() {
		t.Error("the votes to close were lost")
	}
}

func TestSealingKeys(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	w.refuses(errNoEffect, SealingKey{1, []byte("old")}, 1)
	w.refuses(errNoEffect, SealingKey{3, []byte("early")}, 1)
	for serial := uint64(2); serial <= keysPerRound; serial++ {
		w.submit(SealingKey{serial, []byte("new")}, 1)
	}
	next := SealingKey{keysPerRound + 1, []byte("newest")}
	w.refuses(errRateLimited, next, 1)
	if r := w.finish(2, published); r.Terms.SealingKeys[0][0] != 1 || string(r.Next.SealingKeys[0]) != "new" {
		t.Errorf("keys %q, then %q", r.Terms.SealingKeys[0], r.Next.SealingKeys[0])
	}
	w.submit(next, 1)
	if key, serial, round := w.SealingKey(1); string(key) != "newest" || serial != next.Serial || round != 3 {
		t.Errorf("key %q, serial %d, round %d", key, serial, round)
	}
}

func TestUrgency(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	if urgent, _ := w.Check(Signed{1, Answers{}}); urgent {
		t.Error("answers are urgent")
	}
	for kind, want := range []bool{false, true, true, true, true, true, false, false, true} {
		if urgent, _ := w.Check(Signed{1, statementKinds[kind+1]}); urgent != want {
			t.Errorf("%T: urgent is %v", statementKinds[kind+1], urgent)
		}
	}
}

func enrol(e ...federation.Enrolment) Enrol { return Enrol{e} }

func TestEnrolment(t *testing.T) {
	w := newTestLedger(t, federationtest.Options{})
	invitation := w.fed.Invite(7)
	w.submit(enrol(invitation.Enrol(secretKey(1)), invitation.Enrol(secretKey(2))), 3)
	id, _ := w.Lookup(secretKey(1).Public().(ed25519.PublicKey))
	if c, _ := w.Client(id); id != 1 || !c.Key.Equal(secretKey(1).Public()) || w.Clients() != 1 || w.Newsrooms()[0].Used != 1 {
		t.Fatalf("client %d of %d is %+v", id, w.Clients(), c)
	}
	if _, stands := w.StandingDealing(id, 2); stands {
		t.Error("a dealing stands before any round has terms")
	}
	stranger := federation.Invite(w.fed.Federation, federation.NewNewsroomKey(), 1)
	for _, c := range []struct {
		want error
		e    federation.Enrolment
	}{
		{ErrUsed, invitation.Enrol(secretKey(2))},
		{ErrUsed, w.fed.Invite(7).Enrol(secretKey(2))},
		{errEnrolled, w.fed.Invite(8).Enrol(secretKey(1))},
		{errOverQuota, w.fed.Invite(0).Enrol(secretKey(2))},
		{errOverQuota, w.fed.Invite(federation.MaxQuota + 1).Enrol(secretKey(2))},
		{errUnknownNewsroom, stranger.Enrol(secretKey(2))},
	} {
		if err := w.CanEnrol(c.e); err != c.want {
			t.Errorf("CanEnrol = %v, want %v", err, c.want)
		}
		w.refuses(errNoEffect, enrol(c.e), 1)
	}
}

func TestTrapTwoServersCannotMintClients(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	own := federation.NewNewsroomKey()
	w.submit(NewsroomVote{own.Public().(ed25519.PublicKey), "Ours", 10, false, 1, epoch.Add(time.Hour)}, 6, 7, 6, 7, 6)
	w.submit(enrol(federation.Invite(w.fed.Federation, own, 1).Enrol(secretKey(1))), 6)

	honest := w.fed.Invite(1).Enrol(secretKey(2))
	stolen := honest
	stolen.Client = clientKey(3)
	w.submit(enrol(stolen), 7)
	if w.Clients() != 0 {
		t.Fatal("two servers enrolled a client of their own")
	}
	w.refuses(errRateLimited, enrol(honest), 7) // barred, but only until the close
	w.submit(Close{Round: 2}, five...)
	w.submit(enrol(honest), 7)
	if w.Clients() != 1 {
		t.Error("the invitation was lost")
	}
}

func TestMotions(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 1)
	n := w.fed.Newsrooms[0]
	suspend := NewsroomVote{n.Key, n.Name, 5, true, 1, epoch.Add(time.Hour)}
	other := suspend
	other.Quota = 6
	w.submit(other, 1, 7)
	w.submit(suspend, 1, 2, 3, 4)
	w.refuses(errNoEffect, other, 1)
	if p := w.NewsroomMotions(); len(p) != 2 || !slices.Equal(p[0].Servers, []int{1, 7}) || len(p[1].Servers) != 4 || w.Newsrooms()[0].Suspended {
		t.Fatalf("pending: %+v", p)
	}
	suspend.Expires = epoch.Add(2 * time.Hour)
	w.submit(suspend, 5)
	if c, _ := w.Client(1); c.Standing != federation.Suspended || len(w.NewsroomMotions()) != 0 || w.CanEnrol(w.fed.Invite(2).Enrol(secretKey(2))) != ErrSuspended {
		t.Fatal("not suspended")
	}
	w.refuses(errNoEffect, roster(2, dealers(1, 1, 0)), 1)

	resume := NewsroomVote{n.Key, n.Name, 5, false, 2, epoch.Add(time.Hour)}
	w.submit(resume, 1, 2, 3, 4)
	w.clock = resume.Expires
	w.refuses(nil, resume, 1)
	resume.Expires = epoch.Add(2 * time.Hour)
	w.submit(resume, 5)
	if !w.Newsrooms()[0].Suspended {
		t.Fatal("lapsed votes counted")
	}
	w.submit(resume, 1, 2, 3, 4)
	w.refuses(nil, suspend, 1) // a replay cannot bring it back
	if c, _ := w.Client(1); c.Standing != federation.Enrolled || w.Newsrooms()[0].Used != 1 {
		t.Error("not resumed")
	}
}

func TestMotionsAreBounded(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	for round := range uint32(3) {
		for i := range uint32(100) {
			w.submit(NewsroomVote{clientKey(100*round + i), "Spam", 1, false, 1, epoch.Add(time.Hour)}, 7)
		}
		if got, want := len(w.NewsroomMotions()), min(int(round+1)*votesPerRound, maxPendingVotes); got != want {
			t.Errorf("%d motions pending, want %d", got, want)
		}
		w.finish(uint64(round)+2, published)
	}
}

// An older program calls a round too few where a newer one gives no verdict.
func TestServersThatSplitOverTooFewGiveUp(t *testing.T) {
	for _, older := range [][]int{{1, 2, 3}, {1, 2, 3, 4}} {
		w := openedLedger(t, federationtest.Options{}, 0)
		w.submit(Close{Round: 2}, five...)
		w.submit(VerdictVote{2, record.Verdict{Outcome: record.TooFew}, nil}, older...)
		if w.submit(GiveUp{2}, five...); w.round(2).Verdict.Outcome != record.GaveUp {
			t.Errorf("with %d older servers, the round is %v", len(older), w.round(2).Verdict.Outcome)
		}
	}
}
