package outbox

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// A life is an outbox, the rounds that go by, and the truth that its guards are judged by.
type life struct {
	*rand.Rand
	t       *testing.T
	fed     *federationtest.Federation
	now     time.Time
	records []*record.Record
	wasIn   map[uint64]bool

	box      *Outbox
	snapshot []byte
	wait     StoredWait
	next     uint64 // the first record that the client lacks

	posts   map[uint64]*fate
	arrived uint64 // the client's first round since its last long absence, or zero
	absent  int    // the published rounds since its last
}

// A fate is what has truly become of a post.
type fate struct {
	guards               Guards
	from                 uint64 // the first round that closed after it was written or released
	published, cancelled bool
}

func (l *life) round() uint64 { return uint64(len(l.records)) }

func (l *life) save() {
	l.box.Sweep()
	l.snapshot, l.wait = l.box.Snapshot(), l.box.StoredWait()
}

func (l *life) open() *Outbox {
	box := must.Get(Parse(l.snapshot))
	box.RestoreWait(l.wait)
	box.UseRules(l.fed.Federation, 0) // the shortest wait leaves the least room for a mistake
	return box
}

func (l *life) crash() { l.box = l.open(); l.next = l.box.Resume() }

// end ends the round that is filling, into which a post or nothing was admitted.
func (l *life) end(outcome record.Outcome, took time.Duration, admitted Post) {
	l.now = l.now.Add(took)
	r := &record.Record{Number: l.round(), Closed: l.now, Verdict: record.Verdict{Outcome: outcome, Participants: 99 + l.IntN(3)}}
	if f := l.posts[admitted.ID]; f != nil && outcome == record.Published {
		if f.published {
			l.t.Fatalf("round %d publishes post %d again", r.Number, admitted.ID)
		}
		f.published, r.Posts = true, []record.Post{admitted.Post()}
	}
	if outcome == record.Published && !l.wasIn[r.Number] {
		if l.absent++; l.absent >= MaxMissed {
			l.arrived = 0
		}
	}
	l.records = append(l.records, r)
}

// catchUp settles the rounds in which the client made a header, and the last two.
func (l *life) catchUp() {
	for ; l.next < l.round(); l.next++ {
		if l.next >= l.box.Unused() {
			l.next = max(l.next, l.round()-2)
		}
		r := l.records[l.next]
		l.box.Count(r.Number, r.Outcome == record.Published && !l.wasIn[r.Number], l.now.Sub(r.Closed), l.now)
		l.box.Settle(r, byDigests(r))
		l.box.SettleCopy(r, byDigests(r), nonces(0))
	}
}

// take makes a header, and judges the post that it holds.
func (l *life) take(box *Outbox) Post {
	round, cutOff := l.round(), l.now.Add(time.Millisecond)
	p := box.Take(NextRound{Round: round, CutOff: cutOff, Now: cutOff, Nonces: nonces(0)})
	f := l.posts[p.ID]
	if f == nil {
		return p
	}
	missed := 0
	for _, r := range l.records[f.from:] {
		if r.Outcome == record.Published && !l.wasIn[r.Number] {
			missed++
		}
	}
	shortestWait := uint64(MinWait)
	for n := l.arrived; n <= round; n++ {
		shortestWait = min(shortestWait, max(l.fed.At(n).WithinAnHour(MaxWait)*MinWait/MaxWait, 1))
	}
	isNew := l.arrived == 0 || round < l.arrived+shortestWait
	if f.cancelled || missed >= MaxMissed || isNew && !f.guards.NoWait || l.records[round-l.fed.Lag()].Participants < f.guards.Crowd.Least() {
		l.t.Fatalf("round %d takes %+v, after %d missed rounds; the client came in round %d", round, *f, missed, l.arrived)
	}
	return p
}

// takePart plays a round in which the client makes a header, which may get nowhere.
func (l *life) takePart(getsIn bool) {
	l.catchUp()
	p := l.take(l.box)
	if l.save(); getsIn {
		l.box.Attend(l.round(), l.now)
		if l.wasIn[l.round()], l.absent = true, 0; l.arrived == 0 {
			l.arrived = l.round()
		}
	} else if p = (Post{}); l.IntN(2) == 0 {
		l.box.Recall(l.round())
	}
	outcome := record.Published
	if l.IntN(8) == 0 {
		outcome = record.Stalled
	}
	l.end(outcome, l.fed.Period, p)
}

func (l *life) step() {
	queue := l.box.Posts()
	switch l.IntN(11) {
	case 0, 1:
		id, g := uint64(len(l.posts)+1), Guards{[]Level{Hundred, AnyCrowd}[l.IntN(2)], l.IntN(2) == 0}
		must.Get(0, l.box.Add(id, fmt.Sprint("post ", id), g, l.now))
		l.posts[id] = &fate{guards: g, from: l.round()}
		l.save()
	case 2:
		if len(queue) > 0 {
			id := queue[l.IntN(len(queue))].ID
			l.box.Cancel(id, l.now)
			l.posts[id].cancelled = true
			l.save()
		}
	case 3:
		l.release()
	case 4:
		l.crash()
	case 5: // the client is paused
		for range l.IntN(25) {
			l.end(record.Published, l.fed.Period, Post{})
		}
	case 6: // the servers are out
		l.now = l.now.Add(time.Duration(l.IntN(40)) * l.fed.Period)
	case 7:
		change := federation.Change{Period: []time.Duration{30 * time.Second, time.Minute, 20 * time.Minute, 24 * time.Hour}[l.IntN(4)], MinCrowd: l.fed.MinCrowd + 1}
		l.fed = l.fed.Succeeded(federation.Succession{Change: change, First: l.round()}, nil)
		l.box.UseRules(l.fed.Federation, 0)
		l.openEra()
	case 8: // a copy of the folder wins a round
		l.catchUp()
		l.save()
		p := l.take(l.open())
		l.take(l.box)
		l.save()
		l.end(record.Published, l.fed.Period, p)
	default:
		getsIn := l.IntN(3) > 0
		for range 1 + l.IntN(22) {
			l.takePart(getsIn)
		}
	}
}

func (l *life) openEra() {
	l.end(record.TooFew, 0, Post{})
	l.end(record.TooFew, 0, Post{})
}

// release gives the owner's word for every kept post.
func (l *life) release() {
	for _, p := range l.box.Posts() {
		if l.box.Release(p.ID, l.now) == nil {
			l.posts[p.ID].from = l.round()
		}
	}
	l.save()
}

// No post goes past a guard or a Cancel, none is published twice, and every other is published in the end.
func TestTheGuardsHoldWhateverHappens(t *testing.T) {
	slowtest.Mark(t)
	founded := federationtest.New(federationtest.Options{Seed: "outbox"})
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := &life{
				Rand: rand.New(rand.NewPCG(seed, 0)), t: t, fed: founded, now: written,
				wasIn: map[uint64]bool{}, posts: map[uint64]*fate{}, snapshot: new(Outbox).Snapshot(),
			}
			l.openEra()
			l.crash()
			for range 50 {
				l.step()
			}
			for i := 0; i < 500 && len(l.box.Posts()) > 0; i++ {
				l.release()
				l.takePart(true)
			}
			for id, f := range l.posts {
				if !f.published && !f.cancelled {
					t.Errorf("post %d is lost: %+v", id, *f)
				}
			}
		})
	}
}

func TestAPlacedPostsCountReadsNoClock(t *testing.T) {
	for missed, want := range map[uint64]Reason{MaxMissed - 1: 0, MaxMissed: Missed} {
		box := Outbox{counted: 5, rules: fed}
		box.Attend(4, written)
		box.Add(1, "x", unguarded, written.Add(time.Second))
		if box.Count(5+missed, false, 0, written.Add(2*time.Second)); box.Posts()[0].Kept() != want {
			t.Errorf("after %d rounds by a clock that stood still, it is kept for %d", missed, box.Posts()[0].Kept())
		}
	}
}
