package front

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestARecentRoundIsFetchedOnceUnlessThatFailsOrItChanges(t *testing.T) {
	u, s := senderWithOldRound(t, 1)
	for i, step := range []struct {
		broken            bool
		revision, fetches uint64
	}{{true, 0, 1}, {false, 0, 2}, {false, 0, 2}, {false, 1, 3}, {false, 1, 3}} {
		s.broken.Store(step.broken)
		s.revision.Store(step.revision) // a post has been withheld
		_, err := u.rounds.get(t.Context(), part{round: 1, detail: wire.Posts})
		if (err != nil) != step.broken || s.fetches.Load() != step.fetches {
			t.Errorf("step %d: %d fetches, and %v", i, s.fetches.Load(), err)
		}
	}
	u.rounds.next.Add(1)
	if u.forgetIdle(); len(u.rounds.recent) > 0 {
		t.Error("it keeps an old round")
	}
}

func TestOldRoundsNeitherPileUpNorDelayARecentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, s := senderWithOldRound(t, 1)
		s.oldRoundsHang.Store(true)
		get := func(round uint64) error {
			ctx, hangUp := context.WithTimeout(t.Context(), time.Second)
			defer hangUp()
			_, err := u.rounds.get(ctx, part{round: round})
			return err
		}
		for range link.MaxFetches {
			get(0)
		}
		if err := get(1); err != nil || s.fetches.Load() > link.MaxFetches/2 {
			t.Errorf("%d fetches, and %v", s.fetches.Load(), err)
		}
	})
}

func TestAClientIsKeptUnlessItsRoundCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		conn := s.connect(1)
		s.broken.Store(true)
		if conn.Send(&wire.WantTexts{Round: 99}); hangsUp(conn) || s.fetches.Load() > 0 {
			t.Error("it has asked for a round that is not published")
		}
		s.noTexts.Store(true)
		if conn.Send(&wire.Follow{From: 1, Detail: wire.Posts}); hangsUp(conn) {
			t.Error("it has not waited until the server hands out texts")
		}
		if conn.Send(&wire.Follow{From: 1}); !hangsUp(conn) {
			t.Error("the client is left waiting for a round that cannot be read")
		}
	})
}
