package order

import (
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

func TestFiveCommitAndFourDoNot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.start(7)
	early := c.newStatement("", MaxStatement)
	c.node(7).Submit(early)
	for _, s := range []int{2, 5, 1} {
		time.Sleep(idleInterval)
		c.start(s)
	}
	time.Sleep(idleInterval)
	if s := c.node(7).Status(); s.Height != 0 || s.CaughtUp || s.Err != nil {
		t.Fatalf("with four servers: %+v", s)
	}
	c.start(4)
	c.commit(4, 7, 2, 5, 1)
	c.await("the early statement", func() bool { return c.node(4).app.has(early) })
	height := c.node(4).Status().Height
	c.await("idle blocks", func() bool { return c.node(4).Status().Height > height+2 })

	c.start(3, 6)
	c.commit(all...)
	c.await("all links", func() bool {
		peers := c.node(3).Status().Peers
		return !slices.ContainsFunc(peers[:], func(p PeerStatus) bool { return !p.Connected || p.Height <= height })
	})
}

// Ten megabytes at once, in snapshots too large for one reply.
func TestBulk(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := newCluster(t, 0)
	c.padding = MaxReply + 1000
	for i := range c.configs {
		c.configs[i].SnapshotEvery = 8
	}
	c.start(1, 2, 3, 4, 5)
	c.commit(1, 2, 3, 4, 5)
	var statements [][]byte
	for range 160 {
		statements = append(statements, c.newStatement("", MaxStatement))
		c.node(1).Submit(statements[len(statements)-1])
	}
	for _, statement := range statements {
		c.await("the entries", func() bool { return c.node(2).app.has(statement) })
	}
	c.commit(1, 2, 3, 4, 5)
	for c.node(1).Status().Height < 16 {
		c.commit(1, 2, 3, 4, 5)
	}
	c.start(6)
	c.commit(6)
	if app := c.node(6).app; !app.has(statements[0]) {
		t.Error("the late server lacks the first statement")
	}
}

// tearFiles does to a stopped server's folder what losing power may: it adds the
// beginning of a write to each file.
func (c *cluster) tearFiles(server int, random *rand.Rand) {
	for _, path := range c.files(server) {
		b := must.Get(os.ReadFile(path))
		torn := [][]byte{b[:random.IntN(min(len(b), 20)+1)], make([]byte, random.IntN(5000))}[random.IntN(2)]
		os.WriteFile(path, append(b, torn...), 0o600)
	}
}

// corrupt truncates, changes or deletes each of a stopped server's files.
func (c *cluster) corrupt(server int, random *rand.Rand) {
	for _, path := range c.files(server) {
		b := append(must.Get(os.ReadFile(path)), 0)
		switch at := random.IntN(len(b)); random.IntN(3) {
		case 0:
			os.WriteFile(path, b[:at], 0o600)
		case 1:
			b[at] ^= 1 << random.IntN(8)
			os.WriteFile(path, b, 0o600)
		case 2:
			os.Remove(path)
		}
	}
}

// Power fails on all while they save a block that some have applied. Their
// write-ahead logs must make them decide the same block again.
func TestBlockLostFromEveryDisk(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := newCluster(t, 0)
	for i := range c.configs {
		c.configs[i].SnapshotEvery = 1000
	}
	live := all[:5]
	c.start(live...)
	c.commit(live...)
	height, witness := c.freeze(live...), c.node(1)
	c.stop(live...)
	for _, s := range live {
		file := must.Get((&disk{dir: c.dir(s)}).open(0))
		file.Close()
		if err := os.Truncate(file.Name(), file.Size-1); err != nil {
			t.Fatal(err)
		}
	}
	c.unlinked.Store(false)
	c.start(live...)
	c.commit(live...)
	if !c.node(2).chain.block(height).commit.BlockID.Equals(witness.chain.head().commit.BlockID) {
		t.Error("another block was decided")
	}
}

var chaosSteps = flag.Int("chaos", 12, "the number of faults in TestChaos")

// TestChaos checks, after each random fault under load, that the log goes on
// with any five servers. The apps check throughout that nobody ever disagrees.
func TestChaos(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	c := newCluster(t, time.Duration(random.IntN(3))*10*time.Millisecond)
	t.Logf("seed %d, round trip %v", seed, c.roundTrip)
	for i := range c.configs {
		c.configs[i].Mark = c.dir(i+1) + ".mark"
	}
	live := all[:5]
	c.start(live...)
	c.commit(live...)
	go func() {
		for wait.Sleep(t.Context(), 30*time.Millisecond) {
			if n := c.node(1 + rand.N(servers)); n != nil {
				n.Submit(c.newStatement("", rand.N(20000)))
			}
		}
	}()
	for step := range *chaosSteps {
		if testing.Short() && step == 5 {
			break
		}
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		victim, fault := live[random.IntN(len(live))], random.IntN(7)
		t.Logf("fault %d at server %d of %v", fault, victim, live)
		switch fault {
		case 0:
			c.stop(all...)
			for _, s := range live {
				c.tearFiles(s, random)
			}
			c.start(live...)
		case 1:
			c.wipe(victim)
			c.start(victim)
		case 2:
			c.stop(victim)
			c.corrupt(victim, random)
			c.start(victim)
		case 3:
			c.stop(victim)
			c.start(victim)
		case 4:
			c.cut[victim-1].Store(true)
			time.Sleep(idleInterval)
			c.cut[victim-1].Store(false)
		case 5:
			spare := without(all, live...)[random.IntN(2)]
			c.stop(victim)
			c.start(spare)
			live = append(without(live, victim), spare)
		case 6:
			c.loseHome(victim)
			c.start(victim)
			c.resume(victim)
		}
		c.commit(live...)
	}
}

func TestRunRefusesWhatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	c := startedCluster(t, 1, 2, 3, 4, 5)
	c.stop(all...)
	run := func(cfg Config) error { return must.Get(New(cfg, &testApp{cluster: c})).Run(t.Context()) }

	other := c.configs[0]
	other.ID[0] ^= 1
	if err := run(other); err == nil || !strings.Contains(err.Error(), "another federation") {
		t.Errorf("with another federation's folder: %v", err)
	}
	other.Key = testKey(2)
	if _, err := New(other, nil); err == nil {
		t.Error("accepted another server's key")
	}
	c.start(1, 2, 3, 4, 5)
	c.commit(1, 2, 3, 4, 5)
}
