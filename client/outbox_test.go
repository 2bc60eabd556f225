package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/record"
)

const period = 30 * time.Second

func TestPostsGoOneARoundInOrder(t *testing.T) {
	t.Parallel()
	simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.post("one")
		w.until(3, 0.05)
		w.wantEvents(" accepted queued sent2 saved2 published2")
		w.post("same")
		w.post("same")
		w.until(7, 0.05)
		w.wantPublished("same", 3, 4)
		for round := uint64(2); round < 7; round++ {
			offers, uploads, _ := w.traffic(round)
			gone := w.offered[round][0].Sub(w.deadline(round - 1))
			if len(offers) != 1 || len(uploads) != 1 || gone < period/10 || gone > period*6/10 {
				t.Errorf("round %d: offers %v and uploads %v, %v into the window", round, offers, uploads, gone)
			}
		}
		if w.dials != 1 || len(w.client.Waiting()) != 0 {
			t.Errorf("%d connections, and %v still waiting", w.dials, w.client.Waiting())
		}
	})
}

func TestRetries(t *testing.T) {
	t.Parallel()
	for outcome, want := range map[record.Outcome]uint64{record.TooFew: 4, record.GaveUp: 4, record.Overfull: 4} {
		simulateBoth(t, period, 1, func(w *testFederation) {
			w.abort(2, outcome)
			w.run()
			w.post("again")
			w.until(7, 0.05)
			w.wantPublished("again", want)
			if story := w.eventLog(); !strings.Contains(story, "saved2 retry2 sent") {
				t.Errorf("%v:%s", outcome, story)
			}
			if w.decrypt(w.admitted[2])[0] == w.decrypt(w.admitted[want])[0] {
				t.Errorf("%v: the nonce was used again", outcome)
			}
		})
	}
}

func TestAnothersPostWithTheSameTextIsNotOurs(t *testing.T) {
	t.Parallel()
	simulateBoth(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{noReceipt: true}, everyone...)
		w.do(func() {
			w.edit = func(r *record.Record) {
				if r.Number == 2 {
					r.Posts[0].Nonce++
				}
			}
		})
		w.run()
		w.post("popular")
		w.until(6, 0.05)
		w.wantPublished("popular", 2, 4)
	})
}

// The network hides round 2 and its receipts from the client, which must not
// conclude that the post was lost.
func TestTrapNoTimeoutCausesAResend(t *testing.T) {
	t.Parallel()
	simulateBoth(t, period, 1, func(w *testFederation) {
		w.run()
		w.post("once")
		w.until(2, 0.05)
		w.set(serverBehaviour{sendsNoRecords: true}, everyone...)
		w.until(9, 0.05)
		w.set(serverBehaviour{}, everyone...)
		w.until(14, 0.05)
		w.wantPublished("once", 2)
		if _, _, admitted := w.traffic(3); !admitted {
			t.Error("the client left out round 3, whose terms it had")
		}
		if !strings.HasSuffix(w.eventLog(), "saved2 published2") {
			t.Errorf("events:%s", w.eventLog())
		}
	})
}

// simulate checks that no round has two headers.
func TestOneHeaderARoundAcrossCrashes(t *testing.T) {
	t.Parallel()
	simulateBoth(t, period, 1, func(w *testFederation) {
		for share := 0.0; share < 3; share += 0.13 {
			w.run()
			w.until(2, share+0.13)
			w.crash()
		}
		if _, uploads, _ := w.traffic(3); len(uploads) != 1 {
			t.Errorf("round 3 had uploads %v", uploads)
		}
	})
}

func TestACrashNeitherLosesNorRepeatsAQueuedPost(t *testing.T) {
	t.Parallel()
	for _, crash := range []float64{0.65, 1.02, 1.08, 1.65, 2.65} {
		for _, away := range []uint64{0, 1, 40} {
			simulateBoth(t, period, 1, func(w *testFederation) {
				w.run()
				ids := []client.PostID{w.post("a"), w.post("b"), w.post("c")}
				w.until(2, crash)
				w.crash()
				w.until(2+away, crash)
				w.run()
				if away >= outbox.MaxMissed {
					w.until(3+away, crash)
					w.sendMissed()
				}
				w.until(9+away, 0.05)
				for i, text := range []string{"a", "b", "c"} {
					told := slices.ContainsFunc(w.events, func(e client.Event) bool { return e.Post == ids[i] && e.Kind == client.Published })
					if rounds := w.published(text); len(rounds) != 1 || !told {
						t.Errorf("crash at %v for %d rounds: %q is in %v:%s", crash, away, text, rounds, w.eventLog())
					}
				}
			})
		}
	}
}

func TestStoppingKeepsAnAcceptedPost(t *testing.T) {
	t.Parallel()
	simulateBoth(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(2, 0.9)
		w.post("kept")
		w.stop()
		if _, err := w.client.Post("too late"); err != client.ErrStopped {
			t.Errorf("Post after Run: %v", err)
		}
		w.run()
		w.until(4, 0.05)
		w.wantPublished("kept", 3)
	})
}

func TestAFailedWriteSendsNothing(t *testing.T) {
	t.Parallel()
	for _, lose := range []bool{true, false} {
		for _, crash := range []bool{true, false} {
			simulateBoth(t, period, 1, func(w *testFederation) {
				w.run()
				w.post("first")
				w.post("second")
				w.until(3, 0.05)
				w.do(func() { w.folder.refuse, w.folder.lose = true, lose })
				w.until(3, 0.99)
				if offers, _, _ := w.traffic(3); len(offers) > 0 || w.client.Status().Problem == nil {
					t.Errorf("offers %v, problem %v", offers, w.client.Status().Problem)
				}
				w.until(4, 0.01)
				w.do(func() { w.folder.refuse, w.folder.lose = false, false })
				if crash {
					w.crash()
					w.run()
				}
				w.until(7, 0.05)
				w.wantPublished("first", 2)
				if crash && lose { // nothing says that it ever built a submission
					w.wantPublished("second", 4)
				} else {
					w.wantPublished("second", 5)
				}
			})
		}
	}
}

// With the same coins, a client with posts and one without must do the same
// things at the same nanosecond, whatever happens to them.
func TestTracesAreTheSameWithAndWithoutPosts(t *testing.T) {
	t.Parallel()
	restart := func(stop func(*testFederation), away uint64) func(*testFederation) {
		return func(w *testFederation) { w.until(3, 0.9); stop(w); w.until(3+away, 0.95); w.run() }
	}
	entry := func(m serverBehaviour) func(*testFederation) {
		return func(w *testFederation) { w.set(m, w.client.Status().Entry) }
	}
	for name, trouble := range map[string]func(*testFederation){
		"all well":      func(*testFederation) {},
		"overfull":      func(w *testFederation) { w.abort(3, record.Overfull) },
		"gave up":       func(w *testFederation) { w.abort(3, record.GaveUp) },
		"entry dead":    entry(serverBehaviour{dead: true}),
		"entry paused":  entry(serverBehaviour{paused: true}),
		"entry censors": entry(serverBehaviour{ignoresOffers: true, sendsNoRecords: true}),
		"withheld": func(w *testFederation) {
			w.set(serverBehaviour{withhold: true}, everyone...)
			w.until(5, 0)
			w.set(serverBehaviour{}, everyone...)
		},
		"terms late": func(w *testFederation) {
			w.set(serverBehaviour{sendsNoRecords: true}, everyone...)
			w.until(5, 0.7)
			w.set(serverBehaviour{}, everyone...)
		},
		"no receipts": func(w *testFederation) { w.set(serverBehaviour{noReceipt: true}, everyone...) },
		"attendance": func(w *testFederation) {
			w.addOtherPosts(200)
			w.set(serverBehaviour{withhold: true}, everyone...)
			w.until(5, 0)
			w.set(serverBehaviour{noReceipt: true}, everyone...)
		},
		"digests withheld": func(w *testFederation) {
			w.set(serverBehaviour{noReceipt: true, sendsNoDetails: true}, everyone...)
			w.until(5, 0.7)
			w.set(serverBehaviour{}, everyone...)
		},
		"entry withholds all": func(w *testFederation) {
			w.set(serverBehaviour{withhold: true}, everyone...)
			entry(serverBehaviour{withhold: true, sendsNoDetails: true})(w)
			w.until(5, 0)
			w.set(serverBehaviour{}, everyone...)
		},
		"jammed": func(w *testFederation) {
			w.abort(3, record.Published)
			w.until(4, 0.5)
			w.sendKept(client.Unrecovered)
		},
		"short stop":  restart(func(w *testFederation) { w.stop() }, 0),
		"short crash": restart((*testFederation).crash, 1),
		"long crash": func(w *testFederation) {
			restart((*testFederation).crash, 20)(w)
			time.Sleep(period / 10)
			w.sendMissed()
		},
	} {
		for _, s := range []testConfig{whole, factored, reading, withPage} {
			t.Run(fmt.Sprint(name, s), func(t *testing.T) {
				t.Parallel()
				s.compareTraces(t, trouble)
			})
		}
	}
}

func (s testConfig) compareTraces(t *testing.T, trouble func(*testFederation)) {
	var traces [][]string
	for _, posts := range []int{0, 1, 5} {
		s.simulate(t, period, 2, func(w *testFederation) {
			w.addOtherPosts(3)
			w.run()
			w.until(3, 0.05)
			for i := range posts {
				w.post(strings.Repeat(fmt.Sprint(i), 1+39*i))
			}
			trouble(w)
			time.Sleep(9 * period)
			w.stop()
			if len(w.client.Waiting()) > 0 {
				t.Errorf("posts are still waiting:%s", w.eventLog())
			}
			w.do(func() { traces = append(traces, slices.Sorted(slices.Values(w.traced))) })
		})
	}
	wantSameTraces(t, traces)
}

func wantSameTraces(t *testing.T, traces [][]string) {
	t.Helper()
	for _, other := range traces[1:] {
		for i := range max(len(other), len(traces[0])) {
			if i >= len(other) || i >= len(traces[0]) || other[i] != traces[0][i] {
				t.Fatalf("the traces part at step %d:\n%.300q\n%.300q", i, fmt.Sprint(traces[0][i:]), fmt.Sprint(other[i:]))
			}
		}
	}
}
