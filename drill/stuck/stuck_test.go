package stuck

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// waitTimeout bounds waits for what must happen. No test passes by being quick.
const waitTimeout = 3 * time.Minute

var everyone = []int{1, 2, 3, 4, 5, 6, 7}

// Nobody lies. Servers 6 and 7 get no client's roots. After the verdict servers 1 to 3 are
// rebuilt, without waiting for each to be serving. Nobody then has the roots of the pair {4, 5}.
func TestALostSeed(t *testing.T) {
	slowtest.Mark(t)
	f := start(t)
	f.set(cutOff, true, 6, 7)
	f.set(delayRepairs, true, everyone...)
	stuck := f.postUntilStuck()
	for _, n := range []int{1, 2, 3} {
		f.rebuild(n)
	}
	f.set(cutOff, false, 6, 7)
	f.set(delayRepairs, false, everyone...)
	f.set(delayTexts, false, everyone...)
	f.waitForBlocks(10)
	f.wantOutput("repairing", 3, "status")
	f.wantOutput(fmt.Sprint("This server lacks a seed of round ", stuck), 3, "status")
	f.void(stuck, 7, 1, 4, 2, 6)
	f.check(stuck, everyone...)
}

// Servers 6 and 7 commit false hashes of the texts, and server 5 is lost for good before its
// product share arrives. Server 6 is then made honest, and server 7 goes on lying.
func TestFalseHashesAndALostKey(t *testing.T) {
	slowtest.Mark(t)
	f := start(t)
	f.set(lie, true, 6, 7)
	stuck := f.postUntilStuck()
	f.Server(5).Kill()
	f.Server(6).Kill()
	f.set(lie, false, 6)
	f.rebuild(6)
	f.set(delayTexts, false, everyone...)
	f.void(stuck, 6, 1, 2, 3, 4)
	f.check(stuck, 1, 2, 3, 4, 6, 7)
}

// One server is rebuilt while the texts are delayed. Its operator's advice is to wait, and
// the round then comes out whole.
func TestARebuiltServerIsServingOnlyOnceItHasRepaired(t *testing.T) {
	slowtest.Mark(t)
	f := start(t)
	f.set(delayRepairs, true, everyone...)
	stuck := f.postUntilStuck()
	f.rebuild(2)
	f.wantOutput("no other should be rebuilt", 2, "status")
	f.set(delayRepairs, false, everyone...)
	f.set(delayTexts, false, everyone...)
	f.until("it is serving", func() bool { return f.status(2).State == health.Serving })
	if round := f.read(2, stuck+1)[stuck]; round.Outcome != record.Published || len(round.Posts) == 0 {
		t.Errorf("round %d is %v, with %d posts", stuck, round.Outcome, len(round.Posts))
	}
}

// A fixture is seven server processes and some clients.
type fixture struct {
	*localnet.Net
	t       *testing.T
	program string // lanternwall

	mu     sync.Mutex
	events map[client.PostID][]client.Event
	texts  map[client.PostID]string
	owners map[client.PostID]*client.Client
}

func start(t *testing.T) *fixture {
	if testing.Short() {
		t.Skip("skipped: it runs seven servers")
	}
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	rules := federation.Federation{Period: 3 * time.Second, Tables: federation.Factored, MinCrowd: 1}
	f := &fixture{
		Net: must.Get(localnet.Create(t.TempDir(), localnet.Plan{Rules: rules, Addresses: addresses})),
		t:   t, program: localnettest.Binary(t, "lanternwall"),
		events: map[client.PostID][]client.Event{}, texts: map[client.PostID]string{},
		owners: map[client.PostID]*client.Client{},
	}
	t.Cleanup(func() {
		f.Stop()
		for _, n := range everyone {
			if t.Failed() {
				t.Logf("server %d:\n%s", n, must.Get(os.ReadFile(f.Server(n).Log)))
			}
		}
	})
	f.set(delayTexts, true, everyone...)
	if err := f.Start(must.Get(os.Executable())); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) set(what fault, on bool, servers ...int) {
	for _, n := range servers {
		if path := filepath.Join(f.Home(n), string(what)); on {
			must.Get(0, os.WriteFile(path, nil, 0o600))
		} else {
			must.Get(0, os.Remove(path))
		}
	}
}

func (f *fixture) until(what string, done func() bool) {
	f.t.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > waitTimeout {
			f.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (f *fixture) status(n int) health.Status {
	status, err := must.Get(operator.PrivatePortOf(f.Home(n))).Status(f.t.Context())
	if err != nil {
		return health.Status{}
	}
	return *status
}

// waitForBlocks lets the log advance, so that what must not happen has a fair chance to.
func (f *fixture) waitForBlocks(count int64) {
	from := f.status(4).Height
	f.until("the log has advanced", func() bool { return f.status(4).Height >= from+count })
}

// stuck returns the first round that a server lacks, and whether it calls that round stuck.
func (f *fixture) stuck(n int) (uint64, bool) {
	s := f.status(n)
	return s.NextRound, s.State.TakesPart() && len(s.Rounds) > 0 && s.Rounds[0].Stage == health.Stuck
}

// seen returns the posts that have had an event of that kind, and the round of the last such event.
func (f *fixture) seen(kind client.Kind) map[client.PostID]uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	rounds := map[client.PostID]uint64{}
	for post, events := range f.events {
		for _, e := range events {
			if e.Kind == kind {
				rounds[post] = e.Round
			}
		}
	}
	return rounds
}

// postsWith returns the posts that have had an event of that kind in a round, in order.
func (f *fixture) postsWith(kind client.Kind, round uint64) (posts []client.PostID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for post, events := range f.events {
		if slices.ContainsFunc(events, func(e client.Event) bool { return e.Kind == kind && e.Round == round }) {
			posts = append(posts, post)
		}
	}
	slices.Sort(posts)
	return posts
}

// postUntilStuck starts the clients, each with two posts. It returns the first round with a post.
func (f *fixture) postUntilStuck() (round uint64) {
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	for serial := range uint32(6) {
		config := client.Config{Folder: new(client.Memory), Guards: client.Unguarded, OnEvent: func(e client.Event) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.events[e.Post] = append(f.events[e.Post], e)
		}}
		must.Get(0, client.Create(config, f.Federation, f.Invite(serial+1)))
		c := must.Get(client.Open(config))
		for i := range 2 {
			text := fmt.Sprintf("post %d of client %d", i, serial)
			id := must.Get(c.Post(text))
			f.texts[id], f.owners[id] = text, c
		}
		running.Go(func() { c.Run(f.t.Context()) })
	}
	f.until("a round is stuck", func() (stuck bool) { round, stuck = f.stuck(4); return stuck })
	return round
}

// rebuild kills a server, and starts it with nothing but its key. It must not say that it is serving.
func (f *fixture) rebuild(n int) {
	f.Server(n).Kill()
	must.Get(0, os.RemoveAll(filepath.Join(f.Home(n), homedir.DataDir)))
	must.Get(0, f.Server(n).Start())
	f.until("the rebuilt server is repairing", func() bool {
		state := f.status(n).State
		if state == health.Serving {
			f.t.Fatalf("server %d says that it is serving, without its seeds", n)
		}
		return state == health.Repairing
	})
}

// wantOutput runs an operator's command, once that server takes part.
func (f *fixture) wantOutput(want string, n int, args ...string) {
	f.t.Helper()
	f.until("the server takes part", func() bool { return f.status(n).State.TakesPart() })
	out, _ := exec.Command(f.program, append(args, "--home", f.Home(n))...).CombinedOutput()
	if !strings.Contains(string(out), want) {
		f.t.Fatalf("at server %d, %q does not say %q:\n%s", n, args, want, out)
	}
	f.t.Logf("server %d, %q:\n%s", n, args, out)
}

// void has five operators vote in turn. The round must stay stuck until the last.
func (f *fixture) void(stuck uint64, operators ...int) {
	number := fmt.Sprint(stuck)
	f.wantOutput("five operators can end round "+number+" with `lanternwall vote void "+number+"`", 4, "status")
	f.wantOutput("puts its senders at risk", 4, "vote", "void", number)
	f.wantOutput("is not stuck", 4, "vote", "void", fmt.Sprint(stuck+2), "--lost-for-good")
	for i, n := range operators[:4] {
		f.wantOutput(fmt.Sprintf("%d of the 5 votes", i+1), n, "vote", "void", number, "--lost-for-good")
	}
	f.waitForBlocks(10)
	if round, still := f.stuck(4); round != stuck || !still {
		f.t.Fatalf("four operators have ended round %d", stuck)
	}
	f.wantOutput("voided", operators[4], "vote", "void", number, "--lost-for-good")

	// The same faults may have caught the next round too.
	f.waitForBlocks(10)
	f.until("the next round has ended", func() bool {
		round, again := f.stuck(4)
		if round == stuck+1 && again {
			for _, n := range operators {
				f.wantOutput("ound "+fmt.Sprint(round), n, "vote", "void", fmt.Sprint(round), "--lost-for-good")
			}
		}
		return round > stuck+1
	})
}

// read returns a server's first rounds, verified as a reader verifies them.
func (f *fixture) read(n int, count uint64) (rounds []*record.Round) {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	for round, err := range bulletin.NewReader(f.Federation, f.Federation.Server(n).URL).Follow(ctx, 0) {
		if err == nil {
			rounds = append(rounds, round)
		}
		if uint64(len(rounds)) == count {
			return rounds
		}
	}
	f.t.Fatalf("server %d gave only %d rounds of %d", n, len(rounds), count)
	return nil
}

// check requires that rounds go on, that a voided post waits for its owner's word, that every post
// then comes out exactly once, and that the readers of those servers see the same.
func (f *fixture) check(voided uint64, servers ...int) {
	f.until("every post is published or kept", func() bool {
		return len(f.seen(client.Published))+len(f.seen(client.Kept)) >= len(f.texts)
	})
	asked := f.status(4).NextRound + 2 // a retry would be out by then
	f.until("rounds have passed", func() bool { return f.status(4).NextRound > asked })
	for post := range f.seen(client.Kept) {
		if err := f.owners[post].SendAgain(post); err != nil {
			f.t.Fatalf("%q has not waited for its owner: %v", f.texts[post], err)
		}
	}
	f.until("every post is published", func() bool { return len(f.seen(client.Published)) == len(f.texts) })
	count := f.status(4).NextRound + 3 // a second copy would come two rounds after the first
	rounds := f.read(4, count)
	if r := rounds[voided]; r.Outcome != record.Voided || r.Count != 0 || len(r.Posts) != 0 { // its sheet was never read
		f.t.Errorf("round %d has the verdict %+v", voided, r.Verdict)
	}
	same := func(a, b *record.Round) bool { return slices.Equal(a.Marshal(), b.Marshal()) }
	for _, n := range servers {
		if !slices.EqualFunc(f.read(n, count), rounds, same) {
			f.t.Errorf("the readers of servers 4 and %d differ", n)
		}
	}
	for post, told := range f.seen(client.Published) {
		var in []uint64
		for _, r := range rounds {
			for _, p := range r.Posts {
				if p.Text == f.texts[post] {
					in = append(in, r.Number)
				}
			}
		}
		if !slices.Equal(in, []uint64{told}) {
			f.t.Errorf("%q is in the rounds %v, and its sender was told of round %d", f.texts[post], in, told)
		}
	}
	caught := f.postsWith(client.Sent, voided)
	if kept := f.postsWith(client.Kept, voided); len(caught) == 0 || !slices.Equal(caught, kept) {
		f.t.Errorf("round %d was sent the posts %v, but %v were kept", voided, caught, kept)
	}
	for post, round := range f.seen(client.Kept) {
		if rounds[round].Outcome != record.Voided {
			f.t.Errorf("%q was kept after round %d, which is %v", f.texts[post], round, rounds[round].Outcome)
		}
	}
}
