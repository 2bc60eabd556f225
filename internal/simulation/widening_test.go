package simulation

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// widened is the round that these scripts attack: the first.
const widened = 2

// playWidening runs a script in which every client posts, and each round is widened to four sheets in six
// slices. The script starts the cluster. Afterwards a round must publish with every client.
func playWidening(t *testing.T, name string, clients int, script func(w *testCluster, k *factoredTables)) {
	t.Run(name, func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		cryptotest.SetGlobalRandom(t, 1)
		w := newQuietCluster(1, federation.Factored, clients, 2)
		defer w.end()
		k := w.kind.(*factoredTables)
		k.Kind = factored.Kind{Shape: &table.Shape{Width: 8, Room: clients / 3, Slice: clients / 6}, Chunk: 1 << 20, WidenAbove: 1}
		k.liarsCommit, w.sliceSize = "true", k.Shape.Slice
		w.ledger.SetSliceSize(w.sliceSize)
		for _, c := range w.clients {
			c.postRate = 1
		}
		w.catch(func() {
			script(w, k)
			for _, c := range w.clients {
				c.postRate = 0
			}
			w.drops, w.edits, w.restarts, w.keptFromBlocks = nil, nil, nil, nil
			w.endFaults()
		})
		if w.failure != nil {
			t.Fatalf("%v\n%s", w.failure, strings.Join(w.eventLog, "\n"))
		}
	})
}

func (w *testCluster) wantWidened(n int) {
	w.awaitRound(n)
	r := w.bulletin[n]
	w.require(r.Outcome == record.Published && len(r.Posts) == len(w.clients) && w.kind.(*factoredTables).reveals[uint64(n)].widened,
		"round %d is %v, with %d posts", n, r.Outcome, len(r.Posts))
}

// isProduct reports whether a message is a chunk of a product share, of that reveal or a later one.
func isProduct(m wire.Message, from int) bool {
	p, ok := m.(*wire.Product)
	return ok && int(p.Reveal) >= from
}

// Server 5 works out another number of sheets than the rest. Its coins would then be on another quadratic,
// and two liars could show each honest server a coin of their choice. So it must take no step of a check of the widening,
// though the liars withhold their shares, and so every slice needs one. If its program has another shape, it must take no step at all.
func TestAServerThatWidensDifferentlyJoinsNoCheck(t *testing.T) {
	slowtest.Mark(t)
	for name, fromTheStart := range map[string]bool{"another program": true, "a fault during the round": false} {
		playWidening(t, name, 6, func(w *testCluster, k *factoredTables) {
			own, joined := new(*k.Shape), false
			if k.ownShape[5] = own; fromTheStart {
				own.Room = 1
			}
			w.drops = func(from, _ int, m wire.Message) bool {
				share, isShare := m.(*wire.Share)
				if isShare {
					place, _, _, isCheck := factored.ParseStep(int(share.Step))
					joined = joined || from == 5 && isCheck
					w.require(from != 5 || !fromTheStart && (!isCheck || place == factored.PlaceSheet),
						"promise 4: server 5 gives its share of the %s", factored.StepName(int(share.Step)))
				}
				w.require(!fromTheStart || from != 5 || !isProduct(m, 0), "promise 4: server 5 gives a product share")
				return from == 7 && isProduct(m, 0)
			}
			w.begin()
			w.await("the round has begun", func() bool { return len(w.round(widened).uploads) > 0 })
			own.Room = 1
			w.wantWidened(widened)
			w.require(joined != fromTheStart, "the script has not had server 5 join the sheet's check")
			own.Room = k.Shape.Room
			w.blackout()
		})
	}
}

// The next round ends while this one is still widening, so the terms for its record do not exist yet. No server
// may sign it without them. It must not be given up for the time that the widening takes, nor widen meanwhile.
func TestARoundThatEndsFirstIsSignedOnlyWithItsTerms(t *testing.T) {
	slowtest.Mark(t)
	for _, next := range []string{"confirmed", "aborted", "voided", "to be widened", "undecided"} {
		playWidening(t, next, 6, func(w *testCluster, k *factoredTables) {
			held := true
			w.keptFromBlocks = func(s ledger.Signed) bool {
				opened, isOpened := s.Statement.(ledger.Opened)
				vote, isVote := s.Statement.(ledger.VerdictVote)
				return held && (isOpened && opened.Round == widened || isVote && vote.Round == widened+1 && next == "undecided")
			}
			w.begin()
			w.await("everyone has posted", func() bool { return len(w.round(widened).uploads) == len(w.clients) })
			for _, c := range w.clients {
				if next == "confirmed" {
					c.postRate = 0
				} else if next == "aborted" {
					w.at(w.rounds[widened].Terms.Deadline, func() { c.offline = w.now.Add(2 * period) })
				}
			}
			w.runUntil(w.rounds[widened+1].Terms.Deadline.Add(period / 2))
			for _, s := range w.servers {
				if next == "voided" {
					s.voteToVoid(widened + 1)
				}
			}
			w.runUntil(w.now.Add(3 * period))
			r := w.rounds[widened+1]
			state := map[string]bool{
				"confirmed": r.Confirmed(), "aborted": r.Aborted() && !r.Voided(), "voided": r.Voided(),
				"to be widened": r.Verdict != nil && !r.Ended(), "undecided": r.Verdict == nil,
			}
			w.require(state[next] && !r.Final && len(w.rounds) == widened+2, "round %d is not %s: %v", r.Number, next, state)
			held = false
			w.wantWidened(widened)
			outcome := w.awaitRound(widened + 1).Outcome
			w.require(!w.bulletin[widened+1].Next.None() && outcome != record.GaveUp, "round %d is %v, or has no terms", r.Number, outcome)
		})
	}
}

// The liars carry servers 1 to 3 through the first four slices, while nothing comes from servers 4 and 5.
// Then they fall silent. The three must ask the two for the fifth slice, and the two need the first again.
func TestLiarsWhoFallSilentHalfwayDoNotStallAWidening(t *testing.T) {
	playWidening(t, "", 6, func(w *testCluster, k *factoredTables) {
		w.servers[5].fault, w.servers[6].fault = lies, lies
		w.keptFromBlocks = func(s ledger.Signed) bool { _, is := s.Statement.(ledger.Opened); return is && s.From >= 6 }
		slow := true
		w.drops = func(from, to int, m wire.Message) bool {
			laggard := func(server int) bool { return server == 4 || server == 5 }
			if from >= 6 {
				return isProduct(m, 5) || laggard(to) && isProduct(m, 1)
			}
			return slow && (laggard(from) && isProduct(m, 1) && !isProduct(m, 5) || laggard(to) && isProduct(m, 1))
		}
		w.begin()
		w.await("the three have all the slices", func() bool { return len(w.servers[0].disk.sliceFiles()) == 6 })
		w.require(len(w.servers[3].disk.sliceFiles()) == 0, "the script has not held server 4 back")
		slow = false
		w.servers[3].crash(0)
		w.servers[4].crash(0)
		w.wantWidened(widened)
	})
}

// Two servers are down, and no connection lasts for more than one chunk.
func TestAShareArrivesOverALinkThatKeepsBreaking(t *testing.T) {
	playWidening(t, "", 6, func(w *testCluster, k *factoredTables) {
		k.Chunk, w.breaksAfterChunk = 5000, true
		w.begin()
		for _, s := range w.servers[5:] {
			s.fault, s.gone = dies, true
			s.crash(0)
		}
		w.wantWidened(widened)
		w.breaksAfterChunk = false
	})
}

// Two servers are down. Server 1 is restarted with its hash of a slice still waiting for a block, when every peer has its share.
func TestAHashThatARestartLosesIsSubmittedAgain(t *testing.T) {
	playWidening(t, "", 6, func(w *testCluster, k *factoredTables) {
		w.keptFromBlocks = func(s ledger.Signed) bool {
			e, is := s.Statement.(ledger.Commit)
			return is && s.From == 1 && e.Reveal == 2
		}
		w.begin()
		for _, s := range w.servers[5:] {
			s.fault, s.gone = dies, true
			s.crash(0)
		}
		w.await("the slice waits for its fifth hash", func() bool { return len(w.round(widened).commits[2]) == 4 })
		w.runUntil(w.now.Add(period / 3))
		w.servers[0].crash(0)
		w.keptFromBlocks = nil
		w.wantWidened(widened)
	})
}

// The liars help servers 1 to 3 to the end, and confirm nothing. The three are restarted with the record on
// disk. They must do the whole widening again, because servers 4 and 5 need their shares.
func TestServersThatHaveFinishedHelpAgainAfterARestart(t *testing.T) {
	playWidening(t, "", 6, func(w *testCluster, k *factoredTables) {
		w.servers[5].fault, w.servers[6].fault = lies, lies
		k.favoured[widened] = []int{1, 2, 3}
		w.drops = func(from, to int, m wire.Message) bool { return from <= 3 && (to == 4 || to == 5) && isProduct(m, 1) }
		w.begin()
		w.await("the three have the record", func() bool {
			return !slices.ContainsFunc(w.servers[:3], func(s *server) bool { return s.disk.files[fileName{widened, "record"}] == nil })
		})
		w.runUntil(w.now.Add(period / 3))
		w.require(!w.rounds[widened].Ended(), "the script has not held the round up")
		w.drops = func(from, _ int, m wire.Message) bool { return from >= 6 && w.opensTexts(m) }
		for _, s := range w.servers[:3] {
			s.crash(period / 10)
		}
		w.wantWidened(widened)
	})
}

// Only k servers' hashes reach the log, and one's product shares reach nobody. So every reveal needs check k,
// and server 1. That is restarted as it takes each step for the first time.
func TestAServerIsRestartedAndWipedAtEveryStepOfAWidening(t *testing.T) {
	slowtest.Mark(t)
	for check := 5; check <= 7; check++ {
		for _, fault := range []fault{honest, forgets} {
			playWidening(t, fmt.Sprint("check ", check, " ", fault), 6, func(w *testCluster, k *factoredTables) {
				w.keptFromBlocks = func(s ledger.Signed) bool { _, is := s.Statement.(ledger.Commit); return is && s.From > check }
				w.drops = func(from, _ int, m wire.Message) bool { return from >= 6 && w.opensTexts(m) }
				left := map[string]bool{}
				for _, step := range factoredSteps[factored.StepTests+1:] {
					if !strings.Contains(step, "_check") || strings.Contains(step, fmt.Sprint("_check", check)) {
						left[w.crashStep(step)] = true
					}
				}
				w.servers[0].fault = fault
				w.restarts = func(r *serverRun, where string) bool {
					if r.number != 1 || !left[where] {
						return false
					}
					if delete(left, where); fault == forgets {
						w.after(0, func() { r.disk, r.backups = newDisk(), nil })
					}
					return true
				}
				w.begin()
				w.wantWidened(widened)
				w.require(len(left) == 0, "server 1 was not restarted at %v", slices.Sorted(maps.Keys(left)))
			})
		}
	}
}

// Sixty posts do not fit in two sheets of forty cells. What peels is published, and the rest are kept for their owners.
func TestPostsThatTheWiderSheetsDoNotGiveAreKept(t *testing.T) {
	slowtest.Mark(t)
	playWidening(t, "", 60, func(w *testCluster, k *factoredTables) {
		k.Shape.Room, k.WidenAbove = 30, 0
		w.begin()
		w.await("everyone has posted", func() bool { return len(w.round(widened).uploads) == len(w.clients) })
		for _, c := range w.clients {
			c.postRate, c.undecided = 0, true
		}
		v := w.awaitRound(widened)
		w.require(v.Outcome == record.Published && v.Unrecovered == 1 && v.Count > 0 && v.Count < len(w.clients), "round %d is %+v", widened, v)
		w.awaitRound(widened + 3)
		w.require(len(w.published) == v.Count, "promise 4: a text that may have been read in a stuck cell has gone again unasked")
	})
}

// The liars' product shares lie on a false quartic with those of servers 1 to 4, and server 5's are late.
func TestSixProductSharesThatAgreeAreNotBelieved(t *testing.T) {
	playWidening(t, "", 6, func(w *testCluster, k *factoredTables) {
		w.servers[5].fault, w.servers[6].fault = lies, lies
		k.liarsCommit, k.WidenAbove = "false", 0
		w.drops = func(from, _ int, m wire.Message) bool { return from == 5 && isProduct(m, 0) }
		w.begin()
		w.await("the round is decided", func() bool { return len(w.rounds) > widened && w.rounds[widened].Verdict != nil })
		w.runUntil(w.now.Add(period / 3))
		w.heal()
		w.require(w.awaitRound(widened).Count == 6, "promise 2: the round lacks posts")
	})
}
