package front

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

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
	u, _ := senderWithOldRound(t, 50_000)
	all, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var held atomic.Int64
	ask := func(detail wire.Detail) context.Context {
		ctx, disconnect := context.WithCancel(all)
		taken := make(chan int)
		s := member(ctx, stuckConn{ctx: ctx, taken: taken})
		var size int64
		s.disconnect = func() { held.Add(-size); disconnect() }
		senders.Go(func() { u.sendNext(s, &update.Follower{Follow: wire.Follow{Detail: detail}}) })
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
	u, _ := senderWithOldRound(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		follow wire.Follow
		seated bool
		want   int
	}{
		{wire.Follow{From: 0}, false, 0}, {wire.Follow{From: 1, Chained: true}, false, 0},
		{wire.Follow{From: 1}, false, 1}, {wire.Follow{From: 0}, true, 1},
	} {
		taken := make(chan int, 1)
		s := &session{ctx: t.Context(), conn: stuckConn{ctx: ctx, taken: taken}}
		if c.seated {
			s = member(s.ctx, s.conn)
		}
		u.sendNext(s, &update.Follower{Follow: c.follow})
		if len(taken) != c.want {
			t.Errorf("%+v: %d updates", c, len(taken))
		}
	}
}

// A discardConn accepts every message at once.
type discardConn struct{ wire.Conn }

func (discardConn) Send(wire.Message) error { return nil }

func TestAClientsDownloadsArePacedAcrossConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, _ := senderWithOldRound(t, 25_000) // 4 MB
		var table budgetTable
		n := 0
		for began := time.Now(); time.Since(began) < 10*time.Second && n < 20; n++ {
			s := member(t.Context(), discardConn{})
			s.budget = table.acquire(1)
			u.sendNext(s, &update.Follower{Follow: wire.Follow{Detail: wire.Posts}})
			table.release(s.budget)
			table.forgetIdle()
		}
		if n > 15 {
			t.Errorf("a client was sent %d MB in 10 s", 4*n)
		}
	})
}

func TestAMemberInBadStandingIsSentOldRoundsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, _ := senderWithOldRound(t, 1)
		for _, standing := range []federation.Standing{federation.Suspended, federation.Excluded, federation.Removed, federation.Expired} {
			began := time.Now()
			for range 12 { // each on a new connection
				s := &session{ctx: t.Context(), conn: discardConn{}, key: []byte{byte(standing)}, standing: standing}
				if err := u.sendNext(s, &update.Follower{Follow: wire.Follow{Detail: wire.Digests}}); err != nil {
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
	u, _ := senderWithOldRound(t, 50_000)
	all, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var asking atomic.Int64
	ask := func(s *session) context.Context {
		ctx, disconnect := context.WithCancel(all)
		taken := make(chan int)
		s.ctx, s.conn, s.disconnect = ctx, stuckConn{ctx: ctx, taken: taken}, func() { asking.Add(-1); disconnect() }
		asking.Add(1)
		senders.Go(func() { u.sendNext(s, &update.Follower{Follow: wire.Follow{Detail: wire.Posts}}) })
		<-taken
		return ctx
	}
	reader := ask(member(all, nil))
	for key := range byte(34) {
		ask(&session{key: []byte{key}, standing: federation.Excluded})
	}
	if reader.Err() != nil {
		t.Error("excluded members have had a reader disconnected")
	}
	if asking.Load() > 9 {
		t.Errorf("%d copies of 8 MB are held", asking.Load())
	}
}

func TestOnlyPostsAreHeldBackUntilTheServerKnowsWhatItWithholds(t *testing.T) {
	u, server := senderWithOldRound(t, 1)
	ended, end := context.WithCancel(t.Context())
	end()
	for _, knows := range []bool{false, true} {
		server.noTexts.Store(!knows)
		for _, detail := range []wire.Detail{wire.NoDetail, wire.Digests, wire.Posts} {
			taken := make(chan int, 1)
			s := member(t.Context(), stuckConn{ctx: ended, taken: taken})
			u.sendNext(s, &update.Follower{Follow: wire.Follow{Detail: detail}})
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
	synctest.Test(t, func(t *testing.T) {
		u, _ := senderWithOldRound(t, 250_000) // 42 MB
		var sent []wire.Detail
		s := member(t.Context(), listingConn{details: &sent})
		must.Get(0, u.sendNext(s, &update.Follower{Follow: wire.Follow{Detail: wire.Posts}}))
		if left := s.budget.download.Tokens(); !slices.Equal(sent, []wire.Detail{wire.NoDetail, wire.Posts}) || left >= 0 {
			t.Errorf("it was sent %v, and may have %.0f bytes more", sent, left)
		}
	})
}
