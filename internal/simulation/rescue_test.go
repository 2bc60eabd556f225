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
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	whole "github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// A raid is an attack by members on two rounds of whole tables, to each of which three honest clients post.
type raid struct {
	members   int
	aim       func(i int, in *wholeUpload, shape table.Shape) // changes the upload of member i
	convicted int                                             // so many of the first members, in the first round
	noTags    bool                                            // in that round
	faults    func(w *testCluster)
}

// raided is the table of a raid.
var raided = table.ShapeFor(2)

// blanket puts three posts in each cell. With a shift of 0, the three have the same five cells.
func blanket(shift int) func(int, *wholeUpload, table.Shape) {
	return func(i int, in *wholeUpload, shape table.Shape) {
		for lane := range in.item.Cells {
			in.item.Cells[lane] = field.Element(1 + (i/3+shift*lane*(i%3))%shape.Width)
		}
	}
}

// garble adds to each text element of a table.
func garble(in *wholeUpload, shape table.Shape, by field.Element) {
	in.excess = make(field.Vector, shape.Len())
	for lane := range table.Lanes {
		for p := 1; p <= shape.Width; p++ {
			for i := range table.TextElements {
				in.excess[shape.Cell(lane, p)+table.CellElements-1-i] = by
			}
		}
	}
}

// play demands that each round is rescued, and has the post of everyone who is not convicted. So no post is sent twice.
func (a raid) play(t *testing.T, name string) {
	const sources, first = 3, 2
	t.Run(name, func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		cryptotest.SetGlobalRandom(t, 1)
		w := newQuietCluster(1, federation.Whole, sources+a.members, 2)
		defer w.end()
		k := w.kind.(wholeTables)
		k.aim = func(u *upload, s whole.Scheme) { a.aim(int(u.client.number)-1, inside(u), s.Shape) }
		k.factors.Shape.Room, k.factors.WidenAbove, k.factors.liarsCommit = 6, 1, "false"
		w.kind, w.late = k, time.Millisecond
		for i, c := range w.clients {
			c.postRate, c.hostile, c.scripted = 1, i < a.members, true
		}
		w.catch(func() {
			if a.faults != nil {
				a.faults(w)
			}
			w.begin()
			for n, members := range [][]*client{w.clients[:a.members], w.clients[a.convicted:a.members]} {
				round := first + uint64(n)
				w.await("the round has terms", func() bool { return len(w.bulletin) > n })
				w.runUntil(w.rounds[round].Terms.Deadline.Add(-period / 2))
				for i, c := range slices.Backward(members) {
					u := &upload{client: c, post: record.Post{Text: fmt.Sprint("jam ", c.number)}, counts: true}
					c.uploadAt(w.servers[0], w.forge(u, round, true), "")
					if i == len(members)-1 { // the entry packs this one at once, and then gathers the others into one batch
						w.runUntil(w.now.Add(50 * time.Millisecond))
					}
				}
			}
			w.awaitRound(first + 1)
			for _, r := range w.bulletin[first : first+2] {
				if r.Number > first && r.Outcome == record.Stalled && w.restarts != nil {
					continue // the servers were restarted while it filled
				}
				w.require(r.Outcome == record.Published && len(r.Posts) == len(w.clients)-a.convicted && r.Unrecovered == 0,
					"promise 2: round %d is %v, with %d posts and %d unrecovered", r.Number, r.Outcome, len(r.Posts), r.Unrecovered)
			}
			w.require(k.isRescued(first) && len(w.bulletin[first].Convicted) == a.convicted &&
				a.noTags == (w.round(first).shares[int(tally.Tags)] == nil), "the raid has not taken its route")
		})
		if w.failure != nil {
			t.Fatalf("%v\n%s", w.failure, strings.Join(w.eventLog[max(len(w.eventLog)-60, 0):], "\n"))
		}
	})
}

func TestJammersKeepNoPostOutOfAWholeTable(t *testing.T) {
	slowtest.Mark(t)
	raid{members: 3, aim: blanket(0)}.play(t, "three")
	raid{members: 3 * raided.Width, aim: blanket(0)}.play(t, "in every cell")
	raid{members: 3 * raided.Width, aim: blanket(1)}.play(t, "with tags of their own")
}

// If a round aborted with a count, they could take away their own number, and see which rounds had an honest post.
func TestColludersCannotAbortAWholeTableByOverfillingIt(t *testing.T) {
	slowtest.Mark(t)
	raid{members: table.Lanes*raided.Width + 1, aim: func(int, *wholeUpload, table.Shape) {}}.play(t, "more posts than cells")
}

// Their errors cancel, so the table's audit passes both. To take out only one would destroy every post.
func TestACancellingPairWithFalseFactorsDestroysNoPost(t *testing.T) {
	slowtest.Mark(t)
	errors := []field.Element{1, field.Q - 1, 0}
	raid{members: 3, convicted: 1, noTags: true, aim: func(i int, in *wholeUpload, shape table.Shape) {
		garble(in, shape, errors[i])
		in.falseFactors, errors[i] = i == 0, 0 // the one that is left behaves
	}}.play(t, "a pair")
}

// The audit of the factors passes the first member. A hash of the sheet with that member in it would hang the round.
func TestARescueLeavesOutWhoeverSpoiledOnlyItsTable(t *testing.T) {
	slowtest.Mark(t)
	a := raid{members: 6, convicted: 1, aim: func(i int, in *wholeUpload, shape table.Shape) {
		if blanket(0)(i, in, shape); i == 0 {
			garble(in, shape, 1)
		}
	}}
	a.faults = func(w *testCluster) { w.servers[6].fault, w.servers[6].gone = dies, true }
	a.play(t, "a server is down")
	a.faults = func(w *testCluster) { w.servers[5].fault, w.servers[6].fault = lies, lies }
	a.play(t, "two lie")
	a.faults = func(w *testCluster) {
		var done []string
		w.restarts = func(r *serverRun, where string) bool {
			isNew := w.round(2).audited && strings.HasPrefix(where, "whole ") && !slices.Contains(done, where)
			if isNew {
				done = append(done, where)
			}
			return isNew
		}
	}
	a.play(t, "a restart at every step after the audit")
}
