package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// wantKept checks that the queue is one post, which is kept for that reason.
func (w *testFederation) wantKept(why client.Reason) {
	w.t.Helper()
	if queue := w.client.Waiting(); len(queue) != 1 || queue[0].Kept != why {
		w.t.Errorf("the queue is %+v; its way: %s", queue, w.eventLog())
	}
}

func TestAVoidedPostGoesAgainOnlyOnItsOwnersWord(t *testing.T) {
	t.Parallel()
	simulateBoth(t, period, 1, func(w *testFederation) {
		w.abort(3, record.Voided)
		w.run()
		w.until(3, 0.05)
		id := w.post("voided")
		if err := w.client.SendAgain(id); err != client.ErrNotKept {
			t.Errorf("for a post that is not kept: %v", err)
		}
		w.until(4, 0.08)
		w.wantEvents(" accepted queued sent3 saved3 kept3")
		if why := w.events[4].Why; !strings.Contains(why, "servers may have read it") {
			t.Errorf("its owner is told %q", why)
		}
		w.crash() // before any write has said that the post is kept
		w.run()
		w.until(6, 0.05)
		w.post("later")
		w.until(8, 0.05)
		w.crash()
		w.run()
		w.until(10, 0.95)
		w.wantPublished("later", 6)
		w.wantPublished("voided")
		w.wantKept(client.Voided)

		must.Get(0, w.client.SendAgain(id))
		w.until(14, 0.05)
		w.wantPublished("voided", 11)
		if err := w.client.SendAgain(id); err != client.ErrNoSuchPost {
			t.Errorf("for a published post: %v", err)
		}
	})
}

func TestAKeptPostIsErasedWhenItIsCancelled(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.abort(3, record.Voided)
		w.run()
		w.until(3, 0.05)
		id := w.post("voided")
		w.until(5, 0.05)
		must.Get(0, w.client.Cancel(id))
		if err := w.client.SendAgain(id); err != client.ErrNotKept {
			t.Errorf("for a cancelled post: %v", err)
		}
		w.until(8, 0.05)
		w.wantEvents(" accepted queued sent3 saved3 kept3 cancelled")
		w.wantPublished("voided")
	})
}

func TestKeepingAPostShowsNeitherOnTheWireNorOnTheDisk(t *testing.T) {
	t.Parallel()
	play := func(posts bool) (traced []string) {
		testConfig{tables: factored.tables, autosaves: true}.simulate(t, period, 1, func(w *testFederation) {
			w.abort(3, record.Voided)
			w.run()
			w.until(3, 0.05)
			var id client.PostID
			if posts {
				id = w.post("voided")
			}
			w.until(6, 0.05)
			if posts {
				w.wantKept(client.Voided)
				must.Get(0, w.client.SendAgain(id))
			}
			w.until(8, 0.05)
			w.do(func() { traced = slices.Sorted(slices.Values(w.traced)) })
		})
		return traced
	}
	if with, without := play(true), play(false); !slices.Equal(with, without) {
		t.Errorf("with a kept post:\n%s\nwithout:\n%s", strings.Join(with, "\n"), strings.Join(without, "\n"))
	}
}
