package outbox

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// takePart takes a round, and gets its receipts.
func takePart(box *Outbox, next NextRound) Post {
	defer box.Attend(next.Round, next.Now)
	return box.Take(next)
}

func TestTwentyMissedRoundsDrawAFreshWait(t *testing.T) {
	var box Outbox
	box.Start(7 << 32)
	round := uint64(1000)
	for ; round < 1000+MinWait; round++ {
		takePart(&box, anyRound(round, 0))
	}
	for _, c := range []struct {
		missed uint64
		want   int
	}{{19, 0}, {20, MinWait + 7}, {500, MinWait + 33}} {
		round += c.missed
		foretold, next := box.WaitAt(round), anyRound(round, 0)
		next.WaitRandom = 33
		takePart(&box, next)
		if round++; foretold != c.want || box.Wait() != max(c.want-1, 0) {
			t.Errorf("%+v: a wait of %d was foretold, and %d is left after a round", c, foretold, box.Wait())
		}
	}
}

func TestTrapTheStoredWaitIsTheSameWithAndWithoutPosts(t *testing.T) {
	var idle Outbox
	idle.Start(5)
	source := idle
	source.Add(1, "waits", Guards{Crowd: AnyCrowd}, written)
	source.Add(2, "does not", unguarded, written)
	for round := uint64(1000); round < 1030; round++ {
		takePart(&idle, anyRound(round, 0))
		takePart(&source, anyRound(round, 0))
		if want := uint8(max(1015-int(round), 1)); idle.StoredWait()[0] != want || source.StoredWait() != idle.StoredWait() {
			t.Fatalf("round %d: %d without posts, and %d with them", round, idle.StoredWait(), source.StoredWait())
		}
	}
}

// restarted returns the outbox as the next start finds it.
func restarted(box *Outbox, fed *federation.Federation, random uint64) *Outbox {
	next := must.Get(Parse(box.Snapshot()))
	next.RestoreWait(box.StoredWait())
	next.UseRules(fed, random)
	return next
}

func TestAWaitThatIsNotOverBeginsAgainWithAnotherPeriod(t *testing.T) {
	const first, short, long = 1000, 30 * time.Second, 10 * time.Minute
	for _, c := range []struct {
		from, to     time.Duration
		rounds, want int
	}{
		{long, short, 1, MinWait + 7}, {short, long, 13, 1 + 7%6},
		{long, short, 5, 0}, {long, long, 1, 4}, {short, short, 1, 13},
	} {
		old := federationtest.New(federationtest.Options{Period: c.from, Tables: federation.Factored})
		change := federation.Change{Period: c.to, MinCrowd: old.MinCrowd + 1}
		next := old.Succeeded(federation.Succession{Change: change, First: first + uint64(c.rounds)}, nil).Federation
		running := new(Outbox)
		running.UseRules(old.Federation, 4) // 5 long rounds, or 14 short ones
		for round := range uint64(c.rounds) {
			takePart(running, anyRound(first+round, 0))
		}
		closed := restarted(running, next, 7)
		running.UseRules(next, 7)
		for name, box := range map[string]*Outbox{"running": running, "closed": closed, "restarted": restarted(running, next, 50)} {
			if box.Wait() != c.want {
				t.Errorf("%+v: a client that was %s has %d rounds left", c, name, box.Wait())
			}
		}
	}
}

func TestAWaitThatIsDrawnAgainAtAStartIsRandom(t *testing.T) {
	var box Outbox
	box.UseRules(&federation.Federation{Period: 24 * time.Hour, Tables: federation.Factored}, 0)
	if got := restarted(&box, fed, 7).Wait(); got != MinWait+7 {
		t.Errorf("it drew %d rounds", got)
	}
}
