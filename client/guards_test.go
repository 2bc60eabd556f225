package client_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/client/recent"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// With factored tables a round's cut-off comes at this share of its window.
const cutOff = 0.25

// growCrowdAt makes the crowd 99 before that round, and 100 from then on.
func (w *testFederation) growCrowdAt(round uint64) {
	w.do(func() {
		w.edit = func(r *record.Record) {
			r.Participants = 99
			if r.Number >= round {
				r.Participants = 100
			}
		}
	})
}

func TestCancelledIsSaidOnlyOnceItIsOnDisk(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.growCrowdAt(10)
		w.run()
		id := must.Get(w.client.PostWith("second thoughts", client.Guards{NoWait: true}))
		w.until(3, 0.05)
		w.client.Cancel(id)
		w.do(func() { w.folder.refuse, w.folder.lose = true, true })
		w.until(4, 0.05)
		w.wantEvents(" accepted queued")
		w.do(func() { w.folder.refuse, w.folder.lose = false, false })
		w.until(4, 0.9)
		w.wantEvents(" accepted queued cancelled")
		w.crash()
		w.run()
		w.until(15, 0.05)
		w.wantPublished("second thoughts")
	})
}

func TestCancellingAndStoppingLeavesNoText(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(2, 0.9)
		id := w.post("gone")
		w.client.Cancel(id)
		w.stop()
		w.wantEvents(" accepted queued cancelled")
		if err := w.client.Cancel(id); err != client.ErrStopped {
			t.Errorf("Cancel after Run: %v", err)
		}
		w.run()
		if len(w.client.Waiting()) > 0 {
			t.Error("the folder still has it")
		}
	})
}

// Each seed gives the client another time for its upload.
func TestTrapCancellingDoesNotShowWhenTheClientSent(t *testing.T) {
	t.Parallel()
	for seed := range byte(4) {
		for share, want := range map[float64][]uint64{cutOff - 0.001: nil, cutOff + 0.001: {3}} {
			for _, s := range []testConfig{factored, withPage} {
				s.simulate(t, period, seed, func(w *testFederation) {
					w.run()
					w.until(3, cutOff-0.145)
					id := w.post("perhaps")
					w.until(3, share)
					w.client.Cancel(id)
					w.until(7, 0.05)
					w.wantPublished("perhaps", want...)
				})
			}
		}
	}
}

func TestAPostWaitsForTheCrowdAcrossARestart(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.growCrowdAt(6)
		w.run()
		w.client.PostWith("hundred", client.Guards{NoWait: true})
		w.client.PostWith("thousand", client.Guards{Crowd: client.Thousand, NoWait: true})
		w.until(4, 0.9)
		w.crash()
		w.run()
		w.until(12, 0.05)
		w.wantPublished("hundred", 8)
		w.wantPublished("thousand")
	})
}

func TestALostConnectionDoesNotRestartTheNewcomersWait(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		wait := uint64(w.client.Status().Newcomer)
		w.client.PostWith("new here", client.Guards{Crowd: client.AnyCrowd})
		w.until(3, 0.9)
		w.set(serverBehaviour{dead: true}, everyone...)
		w.until(7, 0.9)
		w.set(serverBehaviour{}, everyone...)
		w.until(wait+5, 0.05)
		w.wantPublished("new here", 2+wait)
	})
}

func TestTheGuardsAreOnByDefaultAndTheWaitIsRandom(t *testing.T) {
	_, cfg := newFolder(t, client.Config{})
	waits := map[int]bool{}
	for range 20 {
		c := must.Get(client.Open(cfg))
		c.Post("x")
		wait := c.Status().Newcomer
		waits[wait] = true
		if wait < outbox.MinWait || wait > outbox.MaxWait || c.Waiting()[0].Guards != (client.Guards{Crowd: client.Hundred}) {
			t.Fatalf("a wait of %d rounds, and %+v", wait, c.Waiting())
		}
	}
	if len(waits) < 5 {
		t.Errorf("the waits are %v", waits)
	}
}

// Every dial, every write to a socket and every write to the folder has the same
// size and time, whatever a post waits for and whenever it is cancelled.
func TestTrapGuardsAndCancellingShowNowhere(t *testing.T) {
	t.Parallel()
	with := func(g client.Guards) func(*testFederation) {
		return func(w *testFederation) { w.client.PostWith("text", g) }
	}
	cancelAt := func(share float64) func(*testFederation) {
		return func(w *testFederation) { id := w.post("text"); w.until(3, share); w.client.Cancel(id) }
	}
	cases := []struct {
		do    func(*testFederation)
		story string // a part of it, to be sure that the case is what it says
	}{
		{func(*testFederation) {}, ""},
		{with(client.Guards{NoWait: true}), "queued sent7"},
		{with(client.Guards{Crowd: client.TenThousand, NoWait: true}), "queued."},
		{with(client.Guards{Crowd: client.AnyCrowd}), "queued."},
		{cancelAt(0.1), "queued cancelled."},
		{cancelAt(cutOff + 0.001), "sent3"},
		{cancelAt(0.9), "sent3"},
	}
	for name, trouble := range map[string]func(*testFederation){
		"all well": func(*testFederation) {},
		"lost": func(w *testFederation) {
			w.set(serverBehaviour{withhold: true}, everyone...)
			w.until(3, 0.99)
			w.set(serverBehaviour{}, everyone...)
		},
		"restart": func(w *testFederation) { w.stop(); w.run() },
	} {
		for _, s := range []testConfig{whole, factored, reading, withPage} {
			t.Run(fmt.Sprint(name, s), func(t *testing.T) {
				t.Parallel()
				var first []string
				for i, c := range cases {
					s.simulate(t, period, 2, func(w *testFederation) {
						w.addOtherPosts(3)
						w.growCrowdAt(5)
						w.run()
						w.until(2, 0.95)
						c.do(w)
						w.until(3, 0.95)
						trouble(w)
						w.until(10, 0.05)
						w.stop()
						story := w.eventLog()
						if s.autosaves {
							story = strings.Replace(story, " withdrawn", "", 1)
						}
						if s != whole && !strings.Contains(story+".", c.story) {
							t.Errorf("case %d:%s", i, w.eventLog())
						}
						w.do(func() {
							if trace := slices.Sorted(slices.Values(w.traced)); i == 0 {
								first = trace
							} else if !slices.Equal(trace, first) {
								t.Errorf("case %d differs from a client with no post:\n%.2000q\n%.2000q", i, trace, first)
							}
						})
					})
				}
			})
		}
	}
}

// One client wrote "mine". The other only read it. Their folders must say the same.
func TestTrapAReaderKeepsNoSignOfItsOwnPosts(t *testing.T) {
	t.Parallel()
	var folders [][][]byte
	var traces [][]string
	for _, author := range []bool{true, false} {
		reading.simulate(t, period, 1, func(w *testFederation) {
			w.keepsRecent = true
			w.do(func() {
				w.edit = func(r *record.Record) {
					if r.Number == 3 && !author {
						r.Posts, r.Count = []record.Post{{Text: "mine"}}, 1
					}
				}
			})
			w.run()
			w.until(3, 0.05)
			if author {
				w.post("mine")
			}
			w.until(6, 0.05)
			w.stop()
			w.do(func() { traces = append(traces, slices.Sorted(slices.Values(w.traced))) })

			id := must.Get(folder.OpenIdentity(must.Get(w.folder.ReadFile(folder.IdentityFile)), ""))
			files := [][]byte{must.Get(id.OpenState(must.Get(w.folder.ReadFile(folder.OutboxFile)))).Outbox.Snapshot()}
			for i := range recent.Pages {
				sealed := must.Get(w.folder.ReadFile(folder.RecentFile(i)))
				files = append(files, must.Get(id.OpenRecent(sealed)))
				if bytes.Contains(sealed, []byte("mine\x00\x00\x00")) {
					t.Error("a page is not encrypted")
				}
			}
			folders = append(folders, files)

			w.folder.Memory.WriteFile(folder.RecentFile(5), []byte("damage"))
			kept := must.Get(must.Get(client.Open(client.Config{Folder: w.folder})).Recent()).Since(0)
			if len(kept) != 1 || !slices.Equal(kept[0].Texts, []string{"mine"}) || kept[0].Closed.Sub(w.deadline(3)).Abs() > time.Second {
				t.Errorf("after a restart it has %v", kept)
			}
		})
	}
	if !reflect.DeepEqual(folders[0], folders[1]) || !slices.Equal(traces[0], traces[1]) {
		t.Error("the author's folder, or its writes, differ from a reader's")
	}
}
