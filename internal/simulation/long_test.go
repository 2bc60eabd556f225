package simulation

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

const day = 24 * time.Hour

var days = flag.Int("days", 2, "how many schedules of TestRoundsOfADay to run, from -first on")

// Each source visits once a day, and a fault strikes between any two visits. Either two servers lie, or
// any number are rebuilt in turn. One of three days has a break of hours, and only that one may be lost.
func TestRoundsOfADay(t *testing.T) {
	slowtest.Mark(t)
	playSchedulesOfDays(t, *days, 3)
}

// An era's first two days get their terms at once, and both name each server's first sealing key.
func TestNoDiskOpensTheFirstDayOnceItHasEnded(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "first-key")
	playSchedulesOfDays(t, 1, 2)
}

// playSchedulesOfDays lets disks keep the sealing keys of no published round from sealedFrom on.
func playSchedulesOfDays(t *testing.T, schedules int, sealedFrom uint64) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for n := *first; n < *first+schedules; n++ {
		seed := 2*n + 1 // for factored tables
		cryptotest.SetGlobalRandom(t, uint64(seed))
		w := newClusterAt(day, seed, 0)
		w.catch(func() { w.playDays(n%2 == 0, sealedFrom) })
		if w.end(); w.failure != nil {
			t.Errorf("-first %d: %v\n%s", n, w.failure, strings.Join(w.eventLog[max(len(w.eventLog)-40, 0):], "\n"))
		}
	}
}

func (w *testCluster) playDays(hasLiars bool, sealedFrom uint64) {
	w.faultRates, w.slow, w.onlyStalls = faultRates{}, 0, false
	for i, n := range w.Perm(federation.Size) {
		if w.servers[n].skew /= 10; hasLiars && i < federation.Faulty {
			w.servers[n].fault = lies
		}
	}
	w.begin()
	sources := slices.DeleteFunc(slices.Clone(w.clients), func(c *client) bool { return c.hostile })
	for _, c := range sources {
		c.stop()
	}
	w.runWhile("the opening", func() bool { return len(w.bulletin) < 2 })
	broken := oneOf[uint64](w, 2, 3)
	for round := uint64(2); round <= 4; round++ {
		deadline := w.rounds[round].Terms.Deadline
		for i, c := range sources {
			w.skipTo(deadline.Add(time.Duration(3*i-22)*time.Hour), true)
			c.start()
			w.runWhile(fmt.Sprint("the visit of client ", c.number), func() bool { return c.run.visit != session.Entered })
			c.stop()
			w.checkDaysErased(sealedFrom, round)
			w.strike(hasLiars)
		}
		if round == broken {
			w.round(round).stalled = true
			w.skipTo(w.now.Add(2*time.Hour), false)
		}
		w.skipTo(deadline.Add(-2*period), true)
		w.at(deadline.Add(w.upTo(period)-period*3/4), oneOf(w, w.blackout, func() { w.stallEnds = w.now.Add(period) }, func() {}))
		w.runWhile(fmt.Sprint("round ", round), func() bool {
			return w.disks(func(d *disk) bool { return len(d.archive) > int(round) }) < federation.Size || len(w.bulletin) <= int(round)
		})
		r := w.bulletin[round]
		w.require(abandoned(r.Outcome) == (round == broken), "progress: round %d was %v", round, r.Outcome)
		w.require(r.Outcome != record.Published || r.Participants >= len(sources), "promise 2: round %d has lost a visitor", round)
	}
	for _, c := range sources {
		c.start()
		w.checkNothingIsLost(c)
	}
}

// All servers are well, and everyone is 150 ms from everyone else. Each source comes on two days, and then after a month.
func TestAVisitHasItsReceiptsWithinFiveSeconds(t *testing.T) {
	slowtest.Mark(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	cryptotest.SetGlobalRandom(t, 1)
	w := newClusterAt(day, 1, 0)
	w.faultRates, w.slow, w.onlyStalls, w.crashSteps, w.roundTrip = faultRates{}, 0, false, nil, 150*time.Millisecond
	w.clients = slices.DeleteFunc(w.clients, func(c *client) bool { return c.hostile })
	w.catch(func() {
		for _, s := range w.servers {
			s.skew = 0
		}
		w.begin()
		for i, c := range w.clients {
			c.stop()
			c.reads, c.skew = i%2 == 0, 0
		}
		w.runWhile("the opening", func() bool { return len(w.bulletin) < 2 })
		for round := uint64(2); round <= 34; round++ {
			deadline := w.rounds[round].Terms.Deadline
			isVisited := round <= 3 || round == 34
			for i := 0; isVisited && i < len(w.clients); i++ {
				w.runUntil(latest(w.now, deadline.Add(21*time.Second-day)))
				took := w.clients[i].visit()
				t.Logf("round %d, reads %v: %v", round, w.clients[i].reads, took)
				w.require(took < 5*time.Second, "a visit to round %d took %v", round, took)
			}
			w.round(round).stalled = !isVisited // which spares the test a month of blocks
			w.skipTo(deadline.Add(-period), isVisited)
			w.runWhile(fmt.Sprint("round ", round), func() bool { return len(w.bulletin) <= int(round) })
		}
	})
	if w.end(); w.failure != nil {
		t.Errorf("%v\n%s", w.failure, strings.Join(w.eventLog[max(len(w.eventLog)-40, 0):], "\n"))
	}
}

// visit runs the client until it has its receipts, for a minute at most, and returns how long that took.
func (c *client) visit() time.Duration {
	w, began := c.w, c.w.now
	for c.start(); c.run.visit != session.Entered && w.failure == nil && w.now.Sub(began) < time.Minute; {
		w.runUntil(w.now.Add(50 * time.Millisecond))
	}
	c.stop()
	return w.now.Sub(began)
}

// checkDaysErased checks that no honest server's disk opens a day before the one that is filling.
func (w *testCluster) checkDaysErased(sealedFrom, filling uint64) {
	for _, s := range w.servers {
		if s.fault == lies {
			continue
		}
		for _, file := range s.disk.roots {
			for _, saved := range file {
				w.require(saved.round >= filling, "erasure: server %d keeps roots of round %d", s.number, saved.round)
			}
		}
		for _, key := range s.disk.keys {
			for round := sealedFrom; round < filling; round++ {
				w.require(!slices.Equal(key.public, w.rounds[round].Terms.SealingKeys[s.number-1]),
					"erasure: server %d keeps the sealing key of round %d", s.number, round)
			}
		}
	}
}

// strike plays one fault to its end.
func (w *testCluster) strike(hasLiars bool) {
	s := oneOf(w, w.servers[:]...)
	switch what := oneOf(w, "stall", "blackout", "rebuild", "rebuild", "rebuild"); {
	case what == "stall":
		w.stallEnds = w.now.Add(w.upTo(period))
		w.runUntil(w.stallEnds)
	case what == "blackout" || hasLiars:
		w.blackout()
		w.runUntil(w.now.Add(period / 3))
	default:
		w.logf("wiped: server %d", s.number)
		s.crash(0)
		s.disk, s.excused = newDisk(), w.now.Add(period)
		w.runUntil(w.now.Add(period))
		for s.run.isRepairing() {
			w.require(w.now.Sub(s.excused) < 2*period, "progress: server %d is not repaired", s.number)
		}
	}
}

func (r *serverRun) isRepairing() bool {
	repairing := true
	r.spawn(func() { repairing = r.manager.Repairing() || r.manager.LacksKey() })
	r.w.runUntil(r.w.now.Add(time.Second))
	return repairing && r.w.failure == nil
}

// runWhile runs for a few minutes at most.
func (w *testCluster) runWhile(what string, waiting func() bool) {
	for end := w.now.Add(5 * time.Minute); waiting(); w.runUntil(w.now.Add(time.Second)) {
		w.require(w.failure == nil && w.now.Before(end), "progress: %s does not end", what)
	}
}

// skipTo passes over hours in which no client comes. The servers' tasks do not run meanwhile. If they are
// serving, the log gets the blocks in which they would have said so.
func (w *testCluster) skipTo(t time.Time, serving bool) {
	for w.runUntil(w.now.Add(period / 6)); serving && w.now.Before(t); w.now = w.now.Add(period / 2) {
		b := block{time: w.now}
		for _, s := range w.servers {
			b.statements = append(b.statements, ledger.Signed{From: s.number, Statement: ledger.Able{At: w.now.Truncate(time.Millisecond), Serving: true}})
		}
		w.commit(b)
	}
	w.now = latest(w.now, t)
	w.runUntil(w.now.Add(period * 2 / 3))
}
