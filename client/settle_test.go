package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// wantDigests checks the rounds whose digests the client has been sent.
func (w *testFederation) wantDigests(want ...uint64) {
	w.t.Helper()
	w.do(func() {
		if got := slices.Compact(slices.Sorted(slices.Values(w.digestsSent))); !slices.Equal(got, want) {
			w.t.Errorf("the client was sent the digests of rounds %v, want %v", got, want)
		}
	})
}

func TestWhatSettlesARound(t *testing.T) {
	t.Parallel()
	edit := func(change func(*record.Record)) func(*testFederation) {
		return func(w *testFederation) {
			w.do(func() {
				w.edit = func(r *record.Record) {
					if r.Number == 2 {
						change(r)
					}
				}
			})
		}
	}
	for name, c := range map[string]struct {
		scene   func(*testFederation)
		story   string
		digests []uint64
	}{
		"a receipt":                {func(*testFederation) {}, "saved2 published2", nil},
		"another is convicted":     {edit(func(r *record.Record) { r.Convicted = []uint32{clientNumber + 1} }), "saved2 published2", nil},
		"another is unrecovered":   {edit(func(r *record.Record) { r.Unrecovered = 1 }), "saved2 published2", []uint64{2}},
		"its own is unrecovered":   {edit(func(r *record.Record) { r.Unrecovered, r.Posts = 1, r.Posts[1:] }), "saved2 kept2", []uint64{2}},
		"it is convicted":          {edit(func(r *record.Record) { r.Convicted, r.Posts = []uint32{clientNumber}, r.Posts[1:] }), "saved2 retry2", []uint64{2}},
		"the round aborts":         {func(w *testFederation) { w.abort(2, record.GaveUp) }, "saved2 retry2", nil},
		"admitted with no receipt": {func(w *testFederation) { w.set(serverBehaviour{noReceipt: true}, everyone...) }, "published2", []uint64{2}},
		"not admitted":             {func(w *testFederation) { w.set(serverBehaviour{withhold: true}, everyone...) }, "retry2", []uint64{2}},
	} {
		for _, s := range []testConfig{whole, factored, reading} {
			t.Run(fmt.Sprint(name, s), func(t *testing.T) {
				s.simulate(t, period, 1, func(w *testFederation) {
					w.addOtherPosts(3)
					c.scene(w)
					w.run()
					w.post("mine")
					w.until(3, 0.09)
					w.wantEvents(" accepted queued sent2 " + c.story)
					if s.reads {
						w.wantDigests()
					} else {
						w.wantDigests(c.digests...)
					}
				})
			})
		}
	}
}

// A receipt is kept by the next write. A restart fetches the digests of those of its last two rounds
// that have none and are not settled, though here it has had no post in either.
func TestARestartFetchesTheDigestsOfRoundsWithoutAReceipt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		servers   serverBehaviour
		crashes   bool
		autosaves bool
		halts     bool // the record of round 4 does not come before the stop
		convicted []uint32
		want      []uint64
	}{
		"a stop":                        {},
		"a crash":                       {crashes: true, want: []uint64{5}},
		"a closed tab":                  {crashes: true, autosaves: true},
		"a closed tab without receipts": {servers: serverBehaviour{noReceipt: true}, crashes: true, autosaves: true, want: []uint64{5}},
		"no receipts":                   {servers: serverBehaviour{noReceipt: true}, want: []uint64{5}},
		"no receipts or record":         {servers: serverBehaviour{noReceipt: true}, halts: true, want: []uint64{4, 5}},
		"a conviction":                  {convicted: []uint32{clientNumber}, want: []uint64{5}},
		"a conviction, unseen":          {convicted: []uint32{clientNumber}, halts: true, want: []uint64{4, 5}},
		"another's conviction":          {convicted: []uint32{clientNumber + 1}},
		"another's, and a closed tab":   {convicted: []uint32{clientNumber + 1}, crashes: true, autosaves: true},
	} {
		t.Run(name, func(t *testing.T) {
			factored.simulate(t, period, 1, func(w *testFederation) {
				w.addOtherPosts(3)
				w.do(func() { w.edit = func(r *record.Record) { r.Convicted = c.convicted } })
				w.set(c.servers, everyone...)
				w.autosaves = c.autosaves
				w.run()
				w.until(4, 0.9)
				w.do(func() { w.halted = c.halts })
				if w.until(5, 0.9); c.crashes {
					w.crash()
				}
				w.stop()
				w.do(func() { w.halted = false })
				w.set(serverBehaviour{}, everyone...)
				w.until(20, 0.1)
				w.do(func() { w.edit, w.digestsSent = func(*record.Record) {}, nil })
				w.until(30, 0.1)
				w.run()
				w.until(33, 0.1)
				w.wantDigests(c.want...)
			})
		})
	}
}

// The receipts of earlier rounds must not pass for those of a round that lacks the post.
func TestTrapARestartRemembersOnlyTheReceiptsThatCame(t *testing.T) {
	t.Parallel()
	for _, lost := range []uint64{4, 5} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.addOtherPosts(3)
			w.run()
			for round := uint64(4); round <= 5; round++ {
				w.until(round, 0.05)
				w.post(fmt.Sprint(round))
				w.set(serverBehaviour{withhold: round == lost}, everyone...)
			}
			w.until(5, 0.99)
			w.stop()
			w.set(serverBehaviour{}, everyone...)
			w.until(7, 0.1)
			w.run()
			w.until(10, 0.1)
			w.wantPublished(fmt.Sprint(lost), 7)
			w.wantPublished(fmt.Sprint(9-lost), 9-lost)
		})
	}
}

// Every server sends round 2 without its digests. A client that took the round's terms
// anyway could go on only if it had no post, or would have to guess the post's fate.
func TestTrapAnUnsettledRoundIsNotTaken(t *testing.T) {
	t.Parallel()
	for _, posts := range []bool{true, false} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.addOtherPosts(3)
			w.set(serverBehaviour{noReceipt: true, sendsNoDetails: true}, everyone...)
			w.run()
			if posts {
				w.post("once")
			}
			w.until(5, 0.05)
			if offers, _, _ := w.traffic(4); len(offers) > 0 || w.handshakes < 3 {
				t.Errorf("with a post %v: offers %v in round 4, whose terms are in round 2, and %d handshakes", posts, offers, w.handshakes)
			}
			w.set(serverBehaviour{}, everyone...)
			w.until(9, 0.05)
			if _, _, admitted := w.traffic(8); !admitted {
				t.Errorf("with a post %v: the client never came back", posts)
			}
			if posts {
				w.wantPublished("once", 2)
			}
		})
	}
}

func TestTrapReadingCannotBeTurnedOn(t *testing.T) {
	t.Parallel()
	for _, s := range []testConfig{factored, reading} {
		s.simulate(t, period, 1, func(w *testFederation) {
			w.addOtherPosts(3)
			if c := must.Get(client.Open(client.Config{Folder: w.folder, Read: !s.reads})); c.Status().Reads != s.reads {
				t.Errorf("a client that joined with %+v was changed", s)
			}
			w.run()
			w.post("mine")
			w.until(4, 0.1)
			w.stop()
			if slices.Contains(w.read, "mine") != s.reads {
				t.Errorf("with %+v the client read %d posts", s, len(w.read))
			}
		})
	}
}

// Whenever a client sends, and however late its entry gives it the terms or it is
// restarted, the round takes just the posts written before the cut-off.
func TestTrapOneCutOffForAll(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for s, cutOff := range map[testConfig]float64{whole: 0.1, factored: cutOff} {
		for seed := range 2 * seeds() {
			for _, delay := range []string{"none", "late terms", "restart"} {
				for written, want := range map[float64]uint64{cutOff - 0.001: 4, cutOff + 0.001: 5} {
					s.simulate(t, period, seed, func(w *testFederation) {
						w.run()
						w.until(2, 0.05)
						if delay == "late terms" {
							w.set(serverBehaviour{sendsNoRecords: true}, everyone...)
						}
						w.until(4, written)
						w.post("timed")
						if delay == "restart" {
							w.stop()
							w.until(4, 0.8)
							w.run()
						}
						w.until(4, 0.8)
						w.set(serverBehaviour{}, everyone...)
						w.until(7, 0.05)
						if _, _, admitted := w.traffic(4); admitted && !slices.Equal(w.published("timed"), []uint64{want}) || !admitted && delay != "restart" {
							t.Errorf("%v, seed %d, delay %s: written at %v, and published in %v", s, seed, delay, written, w.published("timed"))
						}
					})
				}
			}
		}
	}
}

// Each kind of table has its own times, and no server loses its turn before its share of the time has gone.
func TestTrapWholeTablesKeepTheirOwnTimes(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for s, want := range map[testConfig]struct{ first, last, halfTurns time.Duration }{
		whole:    {3000 * ms, 10500 * ms, 6},
		factored: {7500 * ms, 15000 * ms, 7},
	} {
		s.simulate(t, period, 1, func(w *testFederation) {
			const slack = 300 * time.Millisecond
			w.set(serverBehaviour{withhold: true}, everyone...)
			w.do(func() { w.edit = abort }) // so nobody has a head start
			w.run()
			w.until(40, 0)
			w.stop()
			var moments []time.Duration
			for round := uint64(2); round < 40; round++ {
				times := w.offered[round]
				moments = append(moments, times[0].Sub(w.deadline(round-1)))
				for i := range 2 {
					if gap := times[i+1].Sub(times[i]); (gap - w.deadline(round).Sub(times[0])*2/want.halfTurns).Abs() > slack {
						t.Errorf("%v, round %d: offer %d came after %v", s, round, i+2, gap)
					}
				}
			}
			first, last := slices.Min(moments), slices.Max(moments)
			if first < want.first || last > want.last+slack || last-first < (want.last-want.first)*3/4 {
				t.Errorf("%v: the first offers were from %v to %v into the window", s, first, last)
			}
		})
	}
}

// A post misses round 3. Its entry, with a second liar, then chooses whether to hand
// over that round's record and digests. The post must go in the same round either way.
func TestTrapAnEntryCannotChooseTheRoundOfARetry(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for _, c := range []struct {
		testConfig
		period time.Duration
	}{
		{factored, period}, {reading, period}, {factored, 15 * time.Second}, {factored, 10 * time.Second},
		{factored, 4 * time.Second}, {whole, period},
	} {
		for name, liar := range map[string]serverBehaviour{"prompt": {}, "hides": {sendsNoRecords: true}, "stingy": {sendsNoDetails: true}} {
			for _, second := range everyone {
				c.simulate(t, c.period, 1, func(w *testFederation) {
					w.addOtherPosts(3)
					w.run()
					w.until(3, 0.05)
					w.post("again")
					w.set(serverBehaviour{withhold: true}, everyone...)
					w.until(3, 0.9999)
					w.set(serverBehaviour{}, everyone...)
					w.set(liar, w.client.Status().Entry, second)
					w.until(4, 0.9)
					w.set(serverBehaviour{}, everyone...)
					w.until(7, 0.05)
					if got := w.published("again"); !slices.Equal(got, []uint64{5}) {
						t.Errorf("%+v, %s with server %d: published in %v", c, name, second, got)
					}
				})
			}
		}
	}
}

// If round 3 is settled after the cut-off of round 4, it must not matter whether
// that is before the client's own upload time. Nor may settling it late put off round 5.
func TestTrapARetryNeedsTheRecordByTheCutOff(t *testing.T) {
	t.Parallel()
	for _, late := range []float64{0.401, 0.9, 1.9} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0.05)
			w.post("again")
			w.set(serverBehaviour{withhold: true}, everyone...)
			w.until(3, 0.9999)
			w.set(serverBehaviour{sendsNoRecords: true}, everyone...)
			w.until(4, late)
			w.set(serverBehaviour{}, everyone...)
			w.until(7, 0.05)
			w.wantPublished("again", 5)
		})
	}
}

// A client that does not read, with 1,000 posts in every round, new sealing keys in
// one round of ten, and its network gone in the middle of every tenth upload.
func TestAClientThatDoesNotReadIsSentLittle(t *testing.T) {
	t.Parallel()
	const rounds = 100
	factored.simulate(t, 15*time.Second, 1, func(w *testFederation) {
		w.addOtherPosts(1000)
		w.do(func() { w.rotates = true })
		w.run()
		w.until(10, 0.2)
		before, handshakes := w.client.Status(), w.handshakes
		for round := uint64(10); round < 10+rounds; round += 10 {
			w.until(round, 0.2)
			w.set(serverBehaviour{hangsUpInBody: true}, everyone...)
			w.await(w.ctx, func() bool { return len(w.uploads[round]) > 0 })
			w.set(serverBehaviour{dead: true}, everyone...)
			w.until(round, 1)
			w.set(serverBehaviour{}, everyone...)
		}
		w.until(10+rounds, 0.2)
		received := (w.client.Status().Received - before.Received) / rounds
		t.Logf("%d bytes a round, and %d handshakes for %d dropouts", received, w.handshakes-handshakes, rounds/10)
		if received > 2900 || w.handshakes-handshakes > rounds/10 {
			t.Error("that is too many")
		}
	})
}
