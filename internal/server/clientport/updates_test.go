package clientport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// senderWithOldRound returns a sender whose round 0 has so many posts, and is no longer recent.
func senderWithOldRound(t *testing.T, posts int) *updateSender {
	fed := federationtest.New(federationtest.Options{Seed: "old"})
	published, log := must.Get(archive.Open(t.TempDir(), fed.Federation)), recordtest.New(fed)
	t.Cleanup(func() { published.Close() })
	texts := make([]string, posts)
	for i := range texts {
		texts[i] = fmt.Sprintf("%0160d", i)
	}
	for range 1 + recentRounds {
		if err := published.Append(log.Publish(texts...)); err != nil {
			t.Fatal(err)
		}
		texts = nil
	}
	return &updateSender{cache: roundCache{fed: fed.Federation, archive: published}, mayServeTexts: func() bool { return true }}
}

// A stuckConn is a client that reads nothing until it is disconnected.
type stuckConn struct {
	wire.Conn
	ctx   context.Context
	taken chan<- int // the size of what it is being sent
}

func (c stuckConn) Send(m wire.Message) error {
	c.taken <- len(m.(*wire.Update).Details)
	<-c.ctx.Done()
	return c.ctx.Err()
}

func TestClientsThatDoNotReadCannotFillTheMemory(t *testing.T) {
	u := senderWithOldRound(t, 50_000)
	all, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var held atomic.Int64
	ask := func(detail wire.Detail) context.Context {
		ctx, disconnect := context.WithCancel(all)
		taken := make(chan int)
		s := &session{conn: stuckConn{ctx: ctx, taken: taken}, slot: &slot{clientState: newClientState()}}
		var size int64
		s.disconnect = func() { held.Add(-size); disconnect() }
		senders.Go(func() { u.sendNext(ctx, s, &update.Follower{Follow: wire.Follow{Detail: detail}}) })
		size = int64(<-taken)
		held.Add(size)
		return ctx
	}
	source := ask(wire.Digests)
	for range 34 {
		ask(wire.Posts)
	}
	if held.Load() > maxUnread {
		t.Errorf("clients hold %d MiB", held.Load()>>20)
	}
	if source.Err() != nil {
		t.Error("readers have pushed out a client that needs only the digests")
	}
}

// Unauthenticated clients are not counted or suspended, so they could keep every returning client waiting.
func TestStrangersAreSentNoOldRounds(t *testing.T) {
	u := senderWithOldRound(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		follow wire.Follow
		slot   *slot
		want   int
	}{
		{wire.Follow{From: 0}, nil, 0}, {wire.Follow{From: 1, Chained: true}, nil, 0},
		{wire.Follow{From: 1}, nil, 1}, {wire.Follow{From: 0}, &slot{clientState: newClientState()}, 1},
	} {
		taken := make(chan int, 1)
		s := &session{conn: stuckConn{ctx: ctx, taken: taken}, slot: c.slot}
		u.sendNext(t.Context(), s, &update.Follower{Follow: c.follow})
		if len(taken) != c.want {
			t.Errorf("%+v: %d updates", c, len(taken))
		}
	}
}

// A discardConn accepts every message at once.
type discardConn struct{ wire.Conn }

func (discardConn) Send(wire.Message) error { return nil }

func TestAClientsDownloadsArePacedAcrossConnections(t *testing.T) {
	u := senderWithOldRound(t, 25_000) // 4 MB
	synctest.Test(t, func(t *testing.T) {
		var table slotTable
		n := 0
		for began := time.Now(); time.Since(began) < 10*time.Second && n < 20; n++ {
			s := &session{conn: discardConn{}, slot: table.acquire(1, nil)}
			u.sendNext(t.Context(), s, &update.Follower{Follow: wire.Follow{Detail: wire.Posts}})
			table.release(s.slot)
		}
		if n > 15 {
			t.Errorf("a client was sent %d MB in 10 s", 4*n)
		}
	})
}

func TestAMemberInBadStandingIsSentOldRoundsSlowly(t *testing.T) {
	u := senderWithOldRound(t, 1)
	synctest.Test(t, func(t *testing.T) {
		for _, standing := range []federation.Standing{federation.Suspended, federation.Excluded, federation.Removed, federation.Expired} {
			began := time.Now()
			for range 12 { // each on a new connection
				s := &session{conn: discardConn{}, key: []byte{byte(standing)}, lastStatus: &wire.Status{Standing: standing}}
				if err := u.sendNext(t.Context(), s, &update.Follower{Follow: wire.Follow{Detail: wire.Digests}}); err != nil {
					t.Fatalf("standing %d: %v", standing, err)
				}
			}
			if took := time.Since(began); took != 10*time.Second {
				t.Errorf("standing %d: twelve old rounds took %v", standing, took)
			}
		}
	})
}

// A member that has been excluded can still ask for old rounds, and choose ones just smaller than a reader's.
func TestMembersInBadStandingDisconnectNoOther(t *testing.T) {
	slowtest.Mark(t)
	u := senderWithOldRound(t, 50_000)
	all, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var asking atomic.Int64
	ask := func(s *session) context.Context {
		ctx, disconnect := context.WithCancel(all)
		taken := make(chan int)
		s.conn, s.disconnect = stuckConn{ctx: ctx, taken: taken}, func() { asking.Add(-1); disconnect() }
		asking.Add(1)
		senders.Go(func() { u.sendNext(ctx, s, &update.Follower{Follow: wire.Follow{Detail: wire.Posts}}) })
		<-taken
		return ctx
	}
	reader := ask(&session{slot: &slot{clientState: newClientState()}})
	for key := range byte(34) {
		ask(&session{key: []byte{key}, lastStatus: &wire.Status{Standing: federation.Excluded}})
	}
	if reader.Err() != nil {
		t.Error("excluded members have had a reader disconnected")
	}
	if asking.Load() > 9 {
		t.Errorf("%d copies of 8 MB are held", asking.Load())
	}
}

func TestOnlyPostsAreHeldBackUntilTheServerKnowsWhatItWithholds(t *testing.T) {
	u := senderWithOldRound(t, 1)
	ended, end := context.WithCancel(t.Context())
	end()
	for _, knows := range []bool{false, true} {
		u.mayServeTexts = func() bool { return knows }
		for _, detail := range []wire.Detail{wire.NoDetail, wire.Digests, wire.Posts} {
			taken := make(chan int, 1)
			s := &session{conn: stuckConn{ctx: ended, taken: taken}, slot: &slot{clientState: newClientState()}}
			u.sendNext(t.Context(), s, &update.Follower{Follow: wire.Follow{Detail: detail}})
			if sent := len(taken) == 1; sent != (knows || detail != wire.Posts) {
				t.Errorf("knows: %v, detail %v, sent: %v", knows, detail, sent)
			}
		}
	}
}

func TestALoneCopyMayExceedTheBudget(t *testing.T) {
	var budget unreadBudget
	budget.reserve(record.MaxRound, maxLapsedUnread, func() { t.Error("nobody can ever be sent the largest round") })
}

// A listingConn accepts every message at once, and notes what each update has.
type listingConn struct {
	wire.Conn
	details *[]wire.Detail
}

func (c listingConn) Send(m wire.Message) error {
	*c.details = append(*c.details, m.(*wire.Update).Detail)
	return nil
}

func TestAVeryLargeRoundFollowsAHeraldAndIsPaidFor(t *testing.T) {
	slowtest.Mark(t)
	u := senderWithOldRound(t, 250_000) // 42 MB
	var sent []wire.Detail
	s := &session{conn: listingConn{details: &sent}, slot: &slot{clientState: newClientState()}}
	synctest.Test(t, func(t *testing.T) {
		must.Get(0, u.sendNext(t.Context(), s, &update.Follower{Follow: wire.Follow{Detail: wire.Posts}}))
		if left := s.slot.download.Tokens(); !slices.Equal(sent, []wire.Detail{wire.NoDetail, wire.Posts}) || left >= 0 {
			t.Errorf("it was sent %v, and may have %.0f bytes more", sent, left)
		}
	})
}
