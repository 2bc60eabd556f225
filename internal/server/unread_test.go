package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// withOldRound returns a server whose round 0 has so many posts, and is no longer recent.
func withOldRound(t *testing.T, posts int) *server {
	fed := federationtest.New(federationtest.Options{Seed: "old"})
	s, log := &server{fed: fed.Federation, archive: must.Get(archive.Open(t.TempDir(), fed.Federation))}, recordtest.New(fed)
	t.Cleanup(func() { s.archive.Close() })
	texts := make([]string, posts)
	for i := range texts {
		texts[i] = fmt.Sprintf("%0160d", i)
	}
	for range 1 + recentRounds {
		if err := s.archive.Append(log.Publish(texts...)); err != nil {
			t.Fatal(err)
		}
		texts = nil
	}
	return s
}

// A deaf client reads nothing until it is hung up on.
type deaf struct {
	wire.Conn
	ctx   context.Context
	taken chan<- int // the size of what it is being sent
}

func (d deaf) Send(m wire.Message) error {
	d.taken <- len(m.(*wire.Update).Details)
	<-d.ctx.Done()
	return d.ctx.Err()
}

func TestClientsThatDoNotReadCannotFillTheMemory(t *testing.T) {
	s := withOldRound(t, 50_000)
	all, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var held atomic.Int64
	ask := func(detail wire.Detail) context.Context {
		ctx, hangUp := context.WithCancel(all)
		taken := make(chan int)
		c := &session{s: s, conn: deaf{ctx: ctx, taken: taken}, client: newClientState()}
		var size int64
		c.hangUp = func() { held.Add(-size); hangUp() }
		senders.Go(func() { c.sendNext(ctx, &update.Follower{Follow: wire.Follow{Detail: detail}}) })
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

// Strangers are not counted or suspended, so they could keep every returning client waiting.
func TestOnlyClientsInGoodStandingAreSentOldRounds(t *testing.T) {
	s := withOldRound(t, 1)
	ctx, hungUp := context.WithCancel(t.Context())
	hungUp()
	for _, c := range []struct {
		follow wire.Follow
		client *clientState
		want   int
	}{
		{wire.Follow{From: 0}, nil, 0}, {wire.Follow{From: 1, Chained: true}, nil, 0},
		{wire.Follow{From: 1}, nil, 1}, {wire.Follow{From: 0}, newClientState(), 1},
	} {
		taken := make(chan int, 1)
		session := &session{s: s, conn: deaf{ctx: ctx, taken: taken}, client: c.client}
		if session.sendNext(t.Context(), &update.Follower{Follow: c.follow}); len(taken) != c.want {
			t.Errorf("%+v: %d updates", c, len(taken))
		}
	}
}
