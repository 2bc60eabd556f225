package simulation

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// crowdHasFallen is the checker's own reading of "A fallen crowd" in docs/protocol/round.md.
func (w *testCluster) crowdHasFallen(round uint64, crowd int) bool {
	return w.crowdIsShort(round, round-1, crowd) && w.crowdIsShort(round, round-2, crowd)
}

// crowdIsShort goes by the verdicts up to the last.
func (w *testCluster) crowdIsShort(round, last uint64, crowd int) bool {
	var crowds []int
	aborts, convicted := 0, 0
	for n := int(last); n >= 2; n-- {
		v := w.round(uint64(n)).verdict
		if decided := w.rounds[n].Verdict; decided != nil {
			v = *decided
		}
		switch {
		case v.Participants < max(w.fed.MinCrowd, 1):
		case v.Outcome != record.TooFew:
			crowds = append(crowds, v.Participants-convicted)
		case n >= int(round)-20:
			aborts++
		}
		convicted += len(v.Convicted)
	}
	if len(crowds) == 0 || aborts >= 3 || crowd < w.fed.MinCrowd {
		return false
	}
	crowds = slices.Sorted(slices.Values(crowds[:min(len(crowds), 20)]))
	usual := crowds[max(len(crowds)-5, 0)]
	return usual-crowd > 20 && 4*(usual-crowd) > usual
}

// playQuiet runs a script on a quiet cluster, from the start of the time of round 4.
func playQuiet(t *testing.T, name string, kind federation.Tables, crowd, minCrowd int, script func(*testCluster)) {
	t.Run(fmt.Sprint(name, ", ", kind), func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		cryptotest.SetGlobalRandom(t, 1)
		w := newQuietCluster(1, kind, crowd, minCrowd)
		defer w.end()
		w.catch(func() {
			w.begin()
			w.await("the first rounds are out", func() bool { return len(w.bulletin) > 3 })
			script(w)
		})
		if w.failure != nil {
			t.Fatalf("%v\n%s", w.failure, strings.Join(w.eventLog[max(len(w.eventLog)-60, 0):], "\n"))
		}
	})
}

// wantRounds waits for the rounds from 4 on, and compares each one's outcome and crowd.
func (w *testCluster) wantRounds(want ...string) {
	var got []string
	for n := 4; n < 4+len(want); n++ {
		w.await("a round is out", func() bool { return len(w.bulletin) > n })
		got = append(got, fmt.Sprint(w.bulletin[n].Outcome, " ", w.bulletin[n].Participants))
	}
	w.require(slices.Equal(got, want), "stall: the rounds are %q, want %q", got, want)
}

// Nobody lies, and the log never stands still for long. Three servers fail halfway through the uploads.
func TestARoundThatOnlyFourCouldTakeIsNotOpened(t *testing.T) {
	slowtest.Mark(t)
	halfway := func(w *testCluster) { w.runUntil(w.rounds[4].Terms.Deadline.Add(-period * 63 / 100)) }
	for name, fail := range map[string]func(*testCluster){
		"crash loops": func(w *testCluster) {
			for halfway(w); w.now.Before(w.rounds[4].Terms.Deadline.Add(-period / 10)); {
				for _, s := range w.servers[:3] {
					s.crash(time.Second)
					w.runUntil(w.now.Add(period / 15))
				}
			}
		},
		"two are rebuilt, and then a third restarts": func(w *testCluster) {
			w.servers[0].rebuild()
			w.servers[1].rebuild()
			halfway(w)
			w.servers[2].crash(period / 10)
		},
	} {
		for _, kind := range tables {
			playQuiet(t, name, kind, 6, 1, func(w *testCluster) {
				fail(w)
				w.wantRounds("stalled 0")
				w.await("a full round is out", func() bool { return w.bulletin[len(w.bulletin)-1].Participants == 6 })
			})
		}
	}
}

func TestARoundHasEveryoneWhenServersLoseTheirClients(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	for _, cut := range []int{2, 3} {
		playQuiet(t, fmt.Sprint(cut), federation.Factored, 100, 100, func(w *testCluster) {
			for _, s := range w.servers[:cut] {
				s.noClients = true
			}
			for _, c := range w.clients {
				c.restart(0)
			}
			w.wantRounds("published 100", "published 100")
		})
	}
}

func TestAFallenCrowdIsNotOpenedAndRoundsComeAgain(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	const few, small, full = "too_few 4", "published 4", "published 28"
	for _, kind := range tables {
		playQuiet(t, "most clients leave", kind, 28, 2, func(w *testCluster) {
			for _, c := range w.clients[4:] {
				c.restart(10 * period)
			}
			w.wantRounds(few, few, few, small, small)
		})
	}
	playQuiet(t, "members who come and go", federation.Factored, 28, 2, func(w *testCluster) {
		for n := 4; n <= 12; n += 2 {
			w.await("the round before is out", func() bool { return len(w.bulletin) >= n })
			for _, c := range w.clients[4:] {
				c.restart(w.rounds[n].Terms.Deadline.Sub(w.now))
			}
		}
		w.wantRounds(few, full, few, full, few, full, small, full, small)
	})
}
