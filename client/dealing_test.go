package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

func (w *testFederation) wantDealings(want ...uint64) {
	w.t.Helper()
	var got []uint64
	if w.do(func() { got = w.dealings }); !slices.Equal(got, want) {
		w.t.Errorf("the client dealt in rounds %v, want %v", got, want)
	}
}

// wantMissed checks which rounds from 2 to last lack the client.
func (w *testFederation) wantMissed(last uint64, want ...uint64) {
	w.t.Helper()
	var got []uint64
	for round := uint64(2); round <= last; round++ {
		if _, _, admitted := w.traffic(round); !admitted {
			got = append(got, round)
		}
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("the client missed rounds %v, want %v", got, want)
	}
}

// A crowd that began together must not renew together. New sealing keys cause no dealing, or one liar could.
func TestTrapAClientRenewsAtRandomInTheLastQuarterOfTheHour(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	ages := map[uint64]bool{}
	for seed := range seeds() {
		factored.simulate(t, period, seed, func(w *testFederation) {
			w.do(func() { w.rotates = true })
			w.run()
			w.until(362, 1)
			w.stop()
			w.wantMissed(362)
			for i, round := range w.dealings[1:] {
				age := round - w.dealings[i]
				if ages[age] = true; age < 90 || age >= 120 {
					t.Errorf("seed %d: the client dealt in rounds %v", seed, w.dealings)
				}
			}
			if !slices.Equal(w.keysSent, w.dealings) {
				t.Errorf("seed %d: it dealt in rounds %v, and fetched the keys of %v", seed, w.dealings, w.keysSent)
			}
		})
	}
	if len(ages) <= int(seeds()) {
		t.Errorf("the renewals came at only these ages: %v", ages)
	}
}

func TestWhatMakesAClientDeal(t *testing.T) {
	t.Parallel()
	liars := firstChoices(t, 1)
	abort := func(round uint64, o record.Outcome) func(*testFederation) {
		return func(w *testFederation) { w.abort(round, o) }
	}
	for name, c := range map[string]struct {
		scene            func(*testFederation)
		dealings, missed []uint64
	}{
		"nothing":                     {func(*testFederation) {}, []uint64{2}, nil},
		"a stalled round":             {abort(4, record.Stalled), []uint64{2}, nil},
		"a round given up":            {abort(4, record.GaveUp), []uint64{2}, nil},
		"a voided round":              {abort(4, record.Voided), []uint64{2}, nil},
		"lost roots":                  {abort(4, record.RootsLost), []uint64{2, 6}, nil},
		"roots lost in its own round": {abort(2, record.RootsLost), []uint64{2, 4}, nil},
		"roots lost in the one before": {func(w *testFederation) {
			w.abort(3, record.RootsLost)
			w.until(3, 0.9)
			w.stop()
			w.do(func() { w.halted = true })
			w.run()
			w.until(4, 0.9)
			w.do(func() { w.halted = false })
		}, []uint64{2, 4}, nil},
		"a dealing that does not stand": {func(w *testFederation) {
			w.do(func() { w.dealingsFall = true })
			w.set(serverBehaviour{receipts: saying(true, 1, 2)}, everyone...)
			w.until(3, 1)
			w.do(func() { w.dealingsFall = false })
			w.set(serverBehaviour{receipts: saying(false, 1, 2)}, everyone...)
		}, []uint64{2, 3, 4}, nil},
		"servers that have lost it": {func(w *testFederation) {
			w.until(3, 1)
			w.do(func() { w.dealt = nil })
		}, []uint64{2, 5}, []uint64{4}},
		"three that lack it, and one that has it": {func(w *testFederation) {
			w.until(3, 1)
			w.set(serverBehaviour{reply: new(wire.Undealt)}, allBut(allBut(liars)[:1])...)
		}, []uint64{2}, nil},
		"two liars in a round that is missed": {func(w *testFederation) {
			w.until(3, 1)
			w.set(serverBehaviour{withhold: true}, everyone...)
			w.set(serverBehaviour{reply: new(wire.Undealt)}, liars...)
			w.until(4, 1)
			w.set(serverBehaviour{}, everyone...)
		}, []uint64{2}, []uint64{4}},
		"a record that it has skipped": {func(w *testFederation) {
			w.until(3, 0.99)
			w.set(serverBehaviour{dead: true}, everyone...)
			w.abort(5, record.RootsLost)
			w.until(8, 0.1)
			w.set(serverBehaviour{}, everyone...)
		}, []uint64{2, 8}, []uint64{4, 5, 6, 7}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBoth(t, period, 1, func(w *testFederation) {
				w.run()
				c.scene(w)
				w.until(9, 1)
				w.wantDealings(c.dealings...)
				w.wantMissed(9, c.missed...)
			})
		})
	}
}

// saying makes some servers' receipts say that the dealing stands, or that it does not.
func saying(stands bool, servers ...int) func(*wire.Receipt, *taken) {
	return func(m *wire.Receipt, t *taken) {
		for _, server := range servers {
			m.Add(server, t.macKey(server).Receipt(t.Header.Hash(), stands))
		}
	}
}

// An entry that could swap a sealing key would be dealt every root.
func TestTrapLiarsNeitherSwapNorWithholdTheSealingKeys(t *testing.T) {
	t.Parallel()
	_, theirs := submission.GenerateSealingKey()
	liars := firstChoices(t, 1)
	for name, lie := range map[string]serverBehaviour{
		"another key": {keys: func(m *wire.Keys) { m.SealingKeys[3] = theirs }},
		"one too few": {keys: func(m *wire.Keys) { m.SealingKeys[3] = nil }},
		"silence":     {sendsNoKeys: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBoth(t, period, 1, func(w *testFederation) {
				w.set(lie, liars...)
				w.run()
				w.until(3, 1)
				w.wantDealings(2)
				w.wantMissed(3)
			})
		})
	}
}

func TestWithoutKeysADealingServesToItsEnd(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.do(func() { w.rotates = true })
		w.run()
		w.until(3, 1)
		w.set(serverBehaviour{sendsNoKeys: true}, everyone...)
		w.until(122, 1)
		w.set(serverBehaviour{}, everyone...)
		w.until(124, 1)
		w.wantDealings(2, 123)
		w.wantMissed(124, 122)
	})
}

// An entry cannot check receipts. If it were left for false ones, two liars could herd the crowd.
func TestTrapFalseReceiptsCostTheEntryNothing(t *testing.T) {
	t.Parallel()
	simulateBoth(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{receipts: func(m *wire.Receipt, _ *taken) { m.MACs[0][0]++; m.MACs[4][7]++ }}, everyone...)
		w.run()
		w.post("mine")
		w.until(6, 1)
		w.stop()
		saved := w.events[slices.IndexFunc(w.events, func(e client.Event) bool { return e.Kind == client.Saved })]
		if w.handshakes != 1 || !slices.Equal(saved.Servers, []int{2, 3, 4, 6, 7}) {
			t.Errorf("%d handshakes, and saved by %v", w.handshakes, saved.Servers)
		}
	})
}

func TestReceiptsAreGatheredOverEntries(t *testing.T) {
	t.Parallel()
	order := firstChoices(t, 1)
	simulateBoth(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{noReceipt: true}, everyone...)
		w.set(serverBehaviour{receipts: func(m *wire.Receipt, _ *taken) { m.From = 0b0001111 }}, order[0])
		w.set(serverBehaviour{receipts: func(m *wire.Receipt, _ *taken) { m.From = 0b0011110 }}, order[1])
		w.run()
		w.post("mine")
		w.until(3, 0.1)
		w.wantEvents(" accepted queued sent2 saved2 published2")
	})
}

// A bare claim gets no reply, so only the receipts that others bring show that a link has died.
func TestADeadLinkCostsOneTurn(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(3, 0.05)
		dead := w.client.Status().Entry
		w.set(serverBehaviour{paused: true}, dead)
		w.until(3, 1)
		if entry := w.client.Status().Entry; entry == dead || entry == 0 {
			t.Errorf("server %d is silent, and the entry is %d", dead, entry)
		}
	})
}

// Two liars can hold up a block for four seconds.
func TestTrapOneSlowBlockCausesNoSecondClaim(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.do(func() { w.admitIn = 4200 * time.Millisecond })
		w.run()
		w.until(100, 1)
		w.stop()
		if w.wantMissed(100); w.handshakes > 1 {
			t.Errorf("%d handshakes", w.handshakes)
		}
	})
}

func TestOnePortThatAnswersIsEnoughForADealing(t *testing.T) {
	t.Parallel()
	order := firstInOrder(t, 1, len(everyone)-1)
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{ignoresOffers: true}, order...)
		w.run()
		w.until(2, 1)
		w.wantMissed(2)
	})
}

func TestWhatAttendanceSettles(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		servers       serverBehaviour
		edit          func(*record.Record)
		story         string
		asks, digests bool
	}{
		"admitted":     {serverBehaviour{noReceipt: true}, nil, "published2", true, false},
		"not admitted": {serverBehaviour{withhold: true}, nil, "retry2", true, false},
		"a false none": {serverBehaviour{noReceipt: true, deniesAttendance: true}, nil, "published2", true, true},
		"convicted": {serverBehaviour{noReceipt: true},
			func(r *record.Record) { r.Convicted, r.Posts = []uint32{clientNumber}, r.Posts[1:] }, "retry2", true, true},
		"convicted, with receipts": {serverBehaviour{},
			func(r *record.Record) { r.Convicted, r.Posts = []uint32{clientNumber}, r.Posts[1:] }, "saved2 retry2", false, true},
		"something unrecovered": {serverBehaviour{noReceipt: true}, func(r *record.Record) { r.Unrecovered = 1 }, "published2", false, true},
		"few posts":             {serverBehaviour{noReceipt: true}, func(r *record.Record) { r.Posts = r.Posts[:9] }, "published2", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			factored.simulate(t, period, 1, func(w *testFederation) {
				w.addOtherPosts(200)
				w.do(func() {
					w.edit = func(r *record.Record) {
						if r.Number == 2 && c.edit != nil {
							c.edit(r)
						}
					}
				})
				w.set(c.servers, everyone...)
				w.run()
				w.post("mine")
				w.until(3, 0.09)
				w.wantEvents(" accepted queued sent2 " + c.story)
				w.do(func() {
					if len(w.attendanceSent) > 0 != c.asks || len(w.digestsSent) > 0 != c.digests {
						t.Errorf("it was sent the attendance of %v, and the digests of %v", w.attendanceSent, w.digestsSent)
					}
				})
				if w.until(3, 1); c.servers.noReceipt {
					w.wantDealings(2, 3) // attendance does not say that a dealing stands
				}
			})
		})
	}
}

// The round has admitted another copy's claim, which may lack this copy's post, or have it.
func TestTrapAttendanceWithAnotherClaimSettlesNothing(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.addOtherPosts(200)
		w.set(serverBehaviour{noReceipt: true}, everyone...)
		w.run()
		w.post("mine")
		w.until(2, 1)
		w.do(func() { w.rotates = true; w.admitted[2].Header.Salt[9]++ })
		w.until(3, 0.09)
		w.wantEvents(" accepted queued sent2 retry2")
		w.wantDigests(2)
	})
}

func TestAnEntryThatIgnoresTheInquiryIsAskedForTheDigests(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.addOtherPosts(200)
		w.set(serverBehaviour{noReceipt: true, sendsNoDetails: true}, everyone...)
		w.run()
		w.post("mine")
		w.until(3, 0.06)
		w.set(serverBehaviour{noReceipt: true}, everyone...)
		w.until(3, 0.15)
		w.wantEvents(" accepted queued sent2 published2")
	})
}

func TestTracesAreTheSameAcrossARenewal(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for name, trouble := range map[string]serverBehaviour{
		"all well": {}, "no keys": {sendsNoKeys: true}, "undealt": {reply: new(wire.Undealt)}, "no receipts": {noReceipt: true},
	} {
		for _, s := range []testConfig{whole, factored} {
			t.Run(fmt.Sprint(name, s), func(t *testing.T) {
				t.Parallel()
				var traces [2][]string
				for posts := range traces {
					s.simulate(t, 3*time.Minute, 2, func(w *testFederation) { // so a dealing lasts 20 rounds
						w.addOtherPosts(200)
						w.run()
						for round := uint64(2); round < 44; round++ {
							w.until(round, 0.01)
							w.do(w.changeKeys)
							if posts > 0 {
								w.post(fmt.Sprint(round))
							}
							if w.set(serverBehaviour{}, everyone...); 16 <= round && round <= 20 {
								w.set(trouble, everyone...)
							}
						}
						w.stop()
						w.do(func() { traces[posts] = slices.Sorted(slices.Values(w.traced)) })
						if len(w.dealings) < 3 || len(w.published("30")) != posts {
							t.Errorf("it dealt in rounds %v, and post 30 is in %v", w.dealings, w.published("30"))
						}
					})
				}
				wantSameTraces(t, traces[:])
			})
		}
	}
}

// The bytes are counted below TLS. They include the checks of the clock and for moves. There are new sealing keys in every tenth.
func TestWhatARoundCostsAClient(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it only counts bytes")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		dropsEvery     uint64
		seeds, up, all int64
	}{
		"staying": {2 * costRounds, 1, 870, 1560},
		// A renewal that falls in a dropped round is dealt again, so one seed says little.
		"dropping out": {10, 8, 1100, 2000},
	} {
		var up, down int64
		for seed := range c.seeds {
			sent, received := trafficWithDrops(t, byte(1+seed), c.dropsEvery)
			up, down = up+sent, down+received
			const oneDealing = 15 // in bytes a round
			if sent/costRounds > c.up+oneDealing || (sent+received)/costRounds > c.all {
				t.Errorf("%s, seed %d: %d bytes up and %d down in all", name, 1+seed, sent, received)
			}
		}
		up, down = up/c.seeds/costRounds, down/c.seeds/costRounds
		if t.Logf("%s: %d bytes up and %d down", name, up, down); up > c.up || up+down > c.all {
			t.Error("that is too many")
		}
	}
}

const costRounds = 630 // six renewals

// trafficWithDrops returns a client's bytes in costRounds rounds, in some of which it loses its line as it uploads.
func trafficWithDrops(t *testing.T, seed byte, dropsEvery uint64) (sent, received int64) {
	factored.simulate(t, period, seed, func(w *testFederation) {
		w.addOtherPosts(200)
		w.do(func() { w.rotates = true })
		w.run()
		w.until(10, 0.2)
		before := w.client.Status()
		for round := uint64(10); round < 10+costRounds; round++ {
			if round%dropsEvery == 0 {
				w.set(serverBehaviour{hangsUpInBody: true}, everyone...)
				w.await(w.ctx, func() bool { return len(w.uploads[round]) > 0 })
				w.set(serverBehaviour{dead: true}, everyone...)
				w.until(round, 1)
				w.set(serverBehaviour{}, everyone...)
			}
			w.until(round+1, 0.2)
		}
		after := w.client.Status()
		w.stop()
		sent, received = after.Sent-before.Sent, after.Received-before.Received
	})
	return sent, received
}

func TestARestartFetchesOnlyKeysThatItLacks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile func(*testFederation)
		want      []uint64
	}{
		"nothing":  {func(*testFederation) {}, []uint64{2}},
		"new keys": {(*testFederation).changeKeys, []uint64{2, 7}},
		"damage":   {func(w *testFederation) { w.folder.Memory.WriteFile(folder.KeysFile, []byte("damage")) }, []uint64{2, 7}},
	} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0.9)
			w.stop()
			w.do(func() { c.meanwhile(w) })
			w.until(7, 0.1)
			w.run()
			w.post("back")
			w.until(8, 0.1)
			w.stop()
			if w.wantPublished("back", 7); !slices.Equal(w.keysSent, c.want) {
				t.Errorf("after %s, it has fetched the keys of %v", name, w.keysSent)
			}
		})
	}
}

func TestWhatComingBackCostsAClient(t *testing.T) {
	t.Parallel()
	for back, most := range map[uint64]int64{7: 25_500, 64: 34_100} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.addOtherPosts(1000)
			w.do(func() { w.rotates = true })
			w.run()
			w.until(5, 0.9)
			w.stop()
			w.until(back, 0.1)
			receipted := make(chan uint64, 1)
			w.hooks.Receipted = func(round uint64) { receipted <- round }
			w.run()
			round, s := <-receipted, w.client.Status()
			w.stop()
			t.Logf("in round %d: %d bytes up and %d down, with %d handshakes", back, s.Sent, s.Received, w.handshakes-1)
			if w.wantDigests(); round != back || s.Sent+s.Received > most {
				t.Errorf("that is too many, or round %d is too late", round)
			}
		})
	}
}
