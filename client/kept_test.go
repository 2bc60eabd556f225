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

// sendMissed gives the owner's word for each post that is kept because of missed rounds.
func (w *testFederation) sendMissed() { w.sendKept(client.Missed) }

func (w *testFederation) sendKept(why client.Reason) {
	for _, p := range w.client.Waiting() {
		if p.Kept == why {
			must.Get(0, w.client.SendAgain(p.ID))
		}
	}
}

// Two liars can read a text from a cell that did not peel. Whether its sender has a receipt is up to its entry.
func TestAnUnrecoveredPostGoesAgainOnlyOnItsOwnersWord(t *testing.T) {
	t.Parallel()
	for _, entries := range []serverBehaviour{{}, {noReceipt: true}} {
		simulateBoth(t, period, 1, func(w *testFederation) {
			w.set(entries, everyone...)
			w.abort(3, record.Published)
			w.run()
			w.until(3, 0.05)
			id := w.post("stuck")
			w.until(4, 0.5)
			if last := w.events[len(w.events)-1]; last.Reason != client.Unrecovered || !strings.Contains(last.Why, "servers may have read it") {
				t.Errorf("its owner is told %+v", last)
			}
			w.crash()
			w.run()
			w.until(8, 0.95)
			w.wantPublished("stuck")
			w.wantKept(client.Unrecovered)
			must.Get(0, w.client.SendAgain(id))
			w.until(12, 0.05)
			w.wantPublished("stuck", 9)
		})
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

// keepOut keeps the client out of one round, which is published.
func (w *testFederation) keepOut(round uint64) {
	w.until(round, 0.1)
	w.set(serverBehaviour{withhold: true}, everyone...)
	w.until(round+1, 0.05)
	w.set(serverBehaviour{}, everyone...)
}

func TestAPostIsKeptOnceItsClientHasMissedTwentyRounds(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(w *testFederation, rounds uint64){
		"kept out": func(w *testFederation, rounds uint64) {
			for n := range rounds {
				w.keepOut(3 + n)
			}
		},
		"let in whenever the post is not ready": func(w *testFederation, rounds uint64) {
			for n := range rounds {
				w.keepOut(3 + 2*n)
			}
		},
		"kept out, and restarted": func(w *testFederation, rounds uint64) {
			for n := range rounds {
				w.keepOut(3 + n)
				if n%3 == 1 {
					w.crash()
					w.run()
				}
			}
		},
		"stopped": func(w *testFederation, rounds uint64) {
			w.stop()
			w.until(3+rounds, 0.05)
			w.run()
		},
	} {
		var traces [][]string
		for _, c := range []struct {
			rounds uint64
			posts  bool
		}{{19, true}, {20, true}, {20, false}} {
			factored.simulate(t, period, 1, func(w *testFederation) {
				w.run()
				w.until(3, 0.05)
				var id client.PostID
				if c.posts {
					id = w.post("old")
				}
				miss(w, c.rounds)
				w.until(48, 0.05)
				if c.posts && c.rounds == 20 {
					w.wantPublished("old")
					w.wantKept(client.Missed)
					if last := w.events[len(w.events)-1]; last.Reason != client.Missed || !strings.Contains(last.Why, "missed 20 rounds") {
						t.Errorf("%s: its owner is told %+v", name, last)
					}
					must.Get(0, w.client.SendAgain(id))
				}
				w.keepOut(48) // the count has begun again
				w.until(52, 0.05)
				if rounds := w.published("old"); c.posts && len(rounds) != 1 {
					t.Errorf("%s, %d rounds: the post is in %v:%s", name, c.rounds, rounds, w.eventLog())
				}
				w.do(func() { traces = append(traces, slices.Sorted(slices.Values(w.traced))) })
			})
		}
		if !slices.Equal(traces[1], traces[2]) {
			t.Errorf("%s: the kept post shows", name)
		}
	}
}

func TestOnlyPublishedRoundsThatAPostHasWaitedThroughCountAsMissed(t *testing.T) {
	t.Parallel()
	for _, s := range []testConfig{factored, reading} {
		s.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0.05)
			w.stop()
			w.until(40, 0.05)
			w.run()
			w.post("written after the absence")
			w.until(44, 0.05)
			w.do(func() {
				w.edit = func(r *record.Record) {
					if r.Number < 70 {
						r.Outcome, r.Posts, r.Count = record.TooFew, nil, 0
					}
				}
			})
			w.set(serverBehaviour{noReceipt: true}, everyone...)
			w.post("written in a lull")
			w.until(73, 0.05)
			if queue := w.client.Waiting(); len(queue) > 0 {
				t.Errorf("the queue is %+v", queue)
			}
		})
	}
}
