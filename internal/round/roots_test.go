package round

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/roots"
	"github.com/lanternwall/lanternwall/internal/roots/rootstest"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/cputime"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// rootKeepers are seven servers that do nothing but keep roots, around one ledger in which rounds 2
// and 3 are open. Server 1 is under test.
type rootKeepers struct {
	Log
	Peers
	Archive
	Monitor

	t      testing.TB
	fed    *federationtest.Federation
	hosts  [1 + federation.Size]*Host
	hashes [][32]byte // of the dealings
	// reply says what a peer sends in place of its first true reply. It may wait.
	reply [1 + federation.Size]func(context.Context, *wire.Roots) []*wire.Roots

	life             int // of new dealings
	roundTrip        time.Duration
	published, calls atomic.Uint64
	behind           atomic.Bool

	mu     sync.Mutex
	ledger *ledger.Ledger
	lies   map[string]bool
}

func newRootKeepers(t testing.TB, members uint32) *rootKeepers {
	k := &rootKeepers{t: t, fed: federationtest.New(federationtest.Options{}), life: submission.MaxLife, lies: map[string]bool{}}
	k.ledger = ledger.New(k.fed.Federation)
	must.Get(0, k.ledger.Populate(k.fed.Invite(1).Newsroom, func(yield func(uint32, [32]byte) bool) {
		for serial := range members {
			yield(serial+1, sha256.Sum256(fmt.Append(nil, serial)))
		}
	}))
	k.published.Store(2)
	_, key := submission.GenerateSealingKey()
	k.say(ledger.SealingKey{Serial: 1, Key: key}, 1, 2, 3, 4, 5, 6, 7)
	for n := 1; n <= federation.Size; n++ {
		k.hosts[n] = newHost(Config{Federation: k.fed.Federation, Scheduler: new(wait.Scheduler), Log: k, Peers: k, Archive: k, Monitor: k}, n)
		k.hosts[n].Roots = roots.New(forgetfulDisk{new(rootstest.Disk)}, submission.MaxLife)
	}
	return k
}

type forgetfulDisk struct{ roots.Disk }

func (forgetfulDisk) AppendRoots(context.Context, uint64, [][]byte) error { return nil }

func withRootKeepers(t *testing.T, test func(*rootKeepers)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the last requests to end
		test(newRootKeepers(t, 2*wire.MaxRepaired))
	})
}

func (k *rootKeepers) say(statement ledger.Statement, servers ...int) {
	var block []ledger.Signed
	for _, n := range servers {
		block = append(block, ledger.Signed{From: n, Statement: statement})
	}
	k.View(func(l *ledger.Ledger) { l.Apply(time.Now(), block) })
}

// deal makes new clients' dealings stand from round 2. Only the holders get their roots.
func (k *rootKeepers) deal(clients int, holders ...int) {
	for id := k.fed.ID(); clients > 0; clients -= batch.MaxItems {
		roster, answer := batch.Roster{Round: 2}, ledger.Answer{}
		for place := range min(clients, batch.MaxItems) {
			d := &submission.Dealing{Federation: id, Client: uint32(len(k.hashes) + 1), First: 2, Life: k.life}
			all := &submission.NewDraft(d.Federation, 2, d.Client).Roots
			d.Commit(2, all)
			for _, n := range holders {
				must.Get(0, k.hosts[n].Roots.Add(k.t.Context(), []*roots.Dealt{roots.DealtOf(d, new(all.Of(n)))}))
			}
			k.hashes = append(k.hashes, d.Hash())
			roster.Items = append(roster.Items, batch.Item{Client: d.Client, Dealing: d.Hash()})
			answer.Passed.Add(place)
		}
		answer.Batch = roster.Hash(k.fed.ID(), 2)
		k.say(ledger.Roster{Roster: roster}, 2)
		k.say(ledger.Answers{Round: 2, Answers: []ledger.Answer{answer}}, 2, 3, 4, 5, 6)
	}
}

// start runs server 1.
func (k *rootKeepers) start() {
	k.hosts[1].Go(func() { k.hosts[1].keepRoots(k.t.Context()) })
}

// after tells server 1 of a change, waits, and checks how many dealings it lacks and what it says of that.
func (k *rootKeepers) after(d time.Duration, missing int, lacking, sinceStart bool) {
	k.t.Helper()
	h := k.hosts[1]
	h.Locked(h.hostChanged.Broadcast)
	time.Sleep(d)
	var got string
	h.Locked(func() {
		got = fmt.Sprint(len(h.Roots.Missing(k.hashes, k.NextRound())), h.repairs.lacking, h.repairs.lackedSinceStart)
	})
	if want := fmt.Sprint(missing, lacking, sinceStart); got != want {
		k.t.Errorf("missing, lacking, and so since its start: %s, want %s", got, want)
	}
}

func (k *rootKeepers) View(f func(*ledger.Ledger)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	f(k.ledger)
}

func (k *rootKeepers) CaughtUp() bool    { return !k.behind.Load() }
func (k *rootKeepers) NextRound() uint64 { return k.published.Load() }
func (k *rootKeepers) Count(Event)       {}

func (k *rootKeepers) Lied(server int, about Lie, _ uint64) {
	k.View(func(*ledger.Ledger) { k.lies[fmt.Sprint(server, " ", about)] = true })
}

type rootReplies []*wire.Roots

func (r *rootReplies) Send(m wire.Message) error {
	*r = append(*r, &wire.Roots{Dealings: slices.Clone(m.(*wire.Roots).Dealings)})
	return nil
}

// ask returns a server's true replies to server 1.
func (k *rootKeepers) ask(ctx context.Context, server int, m *wire.WantRoots) (replies rootReplies) {
	k.hosts[server].Locked(func() { k.hosts[server].serveRoots(ctx, 1, m, &replies) })
	return replies
}

func (k *rootKeepers) Call(ctx context.Context, to int, request wire.Message, _ int, handle func(wire.Message) error) error {
	k.calls.Add(1)
	if len(request.(*wire.WantRoots).Dealings) > wire.MaxRepaired {
		k.t.Error("the request is too long")
	}
	wait.Sleep(ctx, k.roundTrip+time.Duration(to)*time.Millisecond)
	replies := k.ask(ctx, to, request.(*wire.WantRoots))
	if k.reply[to] != nil {
		replies = append(k.reply[to](ctx, replies[0]), replies[1:]...)
	}
	for _, m := range replies {
		if err := handle(m); err != nil {
			return err
		}
	}
	return nil
}

func neverReplies(ctx context.Context, _ *wire.Roots) []*wire.Roots { <-ctx.Done(); return nil }

// No claim uses these dealings, so no bucket would have them repaired.
func TestTrapAnEmptyServerRepairsEveryStandingDealing(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(wire.RootsPerReply+1, 2, 3, 5, 6, 7)
		k.reply[2] = spoilsOne
		k.reply[3] = func(_ context.Context, m *wire.Roots) []*wire.Roots {
			return []*wire.Roots{{}, {}}
		}
		k.behind.Store(true)
		k.start()
		k.after(time.Second, wire.RootsPerReply+1, false, false)
		k.behind.Store(false)
		k.after(Tick, 0, false, false)
		if lies := slices.Sorted(maps.Keys(k.lies)); !slices.Equal(lies, []string{"2 repair", "3 request"}) {
			t.Errorf("it has named %q", lies)
		}
	})
}

func TestAServerIsRepairingUntilFourPeersHaveSpoken(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(1, 2, 3)
		var back atomic.Bool
		k.reply[5] = func(_ context.Context, m *wire.Roots) []*wire.Roots {
			if back.Load() {
				return []*wire.Roots{m}
			}
			return nil
		}
		k.reply[6], k.reply[7] = neverReplies, neverReplies
		k.start()
		k.after(time.Minute, 1, true, true)
		back.Store(true)
		k.after(time.Minute, 1, false, false)
		calls := k.calls.Load()
		if k.after(time.Minute, 1, false, false); k.calls.Load() != calls {
			t.Error("it asks again for a lost dealing before the next publication")
		}
		back.Store(false)
		k.published.Store(3)
		k.after(time.Minute, 1, true, false)
	})
}

func (k *rootKeepers) wantRootless(round uint64, rootless, forGood bool) {
	k.t.Helper()
	r := &Round{Host: k.hosts[1], Number: round}
	r.Locked(func() {
		if a, b := r.rootless(); a != rootless || b != forGood {
			k.t.Errorf("round %d: rootless is %v, and for good %v", round, a, b)
		}
	})
}

// The only honest holder may just be slow, and two liars need one more vote to make everyone deal.
func TestADealingIsLostForGoodOnlyAfterTwoRepairs(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(1, 2, 3)
		k.start()
		k.after(time.Minute, 1, false, false)
		k.wantRootless(3, true, false)
		k.published.Store(3)
		k.after(time.Minute, 1, false, false)
		k.wantRootless(3, true, true)
		k.wantRootless(1000, false, false) // the dealing has ended by then
	})
}

// If millions are lost, each round is published before the peers have been asked for all of them.
func TestLostRootsCountThoughTheRepairOfOthersGoesOn(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.life = 2
		k.deal(wire.MaxRepaired+1, 2, 3)
		k.reply[2] = func(_ context.Context, m *wire.Roots) []*wire.Roots {
			if len(m.Dealings) == 1 {
				return nil
			}
			return []*wire.Roots{m}
		}
		k.reply[3], k.reply[7] = k.reply[2], neverReplies
		k.start()
		k.after(20*time.Second, len(k.hashes), true, true)
		k.wantRootless(3, true, false)
		k.published.Store(3)
		k.after(20*time.Second, len(k.hashes), true, true)
		k.wantRootless(3, true, true)
	})
}

func TestAPublicationStepsTheRootsAndRepairsWhatItsBucketsDidNot(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		disk := new(rootstest.Disk)
		k.hosts[1].Roots = roots.New(disk, 1)
		k.deal(1, 1)
		k.start()
		k.after(Tick, 0, false, false)
		k.deal(1, 2, 3, 4)
		k.after(time.Minute, 1, false, false)
		k.published.Store(3)
		k.after(Tick, 0, false, false)
		thief := roots.New(disk, 1)
		if thief.Load(t.Context()); thief.Has(k.hashes[0], 2) || len(thief.Missing(k.hashes, 3)) > 0 {
			t.Error("the disk opens the published round, or not the next")
		}
	})
}

// rootsDisk holds nothing but roots.
type rootsDisk struct {
	*rootstest.Disk
	noDisk
}

type noDisk struct{ Disk }

// Two liars who have kept a round's claims lack only one root of each client, and any third server has it.
func TestTrapASeizedDiskOpensNoRoundOfOverAnHourAgo(t *testing.T) {
	for _, period := range []time.Duration{30 * time.Second, 10 * time.Minute, time.Hour, 24 * time.Hour} {
		fed, disk := federationtest.New(federationtest.Options{Tables: federation.Factored, Period: period}), new(rootstest.Disk)
		h := newHost(Config{Federation: fed.Federation, Scheduler: new(wait.Scheduler), Disk: rootsDisk{Disk: disk}}, 1)
		d := &submission.Dealing{Federation: fed.ID(), Client: 1, Life: submission.Life(period)}
		must.Get(0, h.Roots.Add(t.Context(), []*roots.Dealt{roots.DealtOf(d, new(submission.ServerRoots))}))
		for _, published := range []uint64{0, uint64(max(time.Hour/period, 1))} {
			h.Roots.StepTo(published)
			must.Get(0, h.Roots.ReplaceOld(t.Context()))
			thief := roots.New(disk, 1)
			if must.Get(0, thief.Load(t.Context())); thief.Has(d.Hash(), 0) != (published == 0) {
				t.Errorf("after %d rounds of %v, the disk opens the first: %v", published, period, published != 0)
			}
		}
	}
}

func TestOnlyMissingDealingsThatNoBucketRepairsAreListed(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(1, 1)
		k.deal(1, 2, 3, 4)
		all, published := k.hosts[1].missingStanding(2, true), k.hosts[1].missingStanding(2, false)
		if len(all) != 1 || all[0].Hash != k.hashes[1] || published != nil {
			t.Errorf("it lists %v, and of published rounds %v", all, published)
		}
	})
}

func TestSlowLiarsDelayOneRepairAndNotEach(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(20, 2, 3, 4, 5, 6, 7)
		k.reply[2] = func(_ context.Context, m *wire.Roots) []*wire.Roots {
			time.Sleep(HedgeDelay - Tick)
			return []*wire.Roots{m}
		}
		k.reply[6] = k.reply[2]
		h, began := k.hosts[1], time.Now()
		for bucket := range slices.Chunk(k.hashes, 1) {
			h.Locked(func() { h.repairRoots(k.t.Context(), 2, bucket) })
		}
		if took := time.Since(began); took > 2*HedgeDelay || len(h.Roots.Missing(k.hashes, 2)) > 0 {
			t.Errorf("20 repairs took %v", took)
		}
	})
}

func TestABucketWaitsForItsRoots(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(1, 2, 3)
		ctx, cancel := context.WithTimeout(k.t.Context(), 10*time.Second)
		defer cancel()
		k.hosts[1].Locked(func() {
			if k.hosts[1].repairRoots(ctx, 2, k.hashes) == nil || k.calls.Load() < 12 || k.calls.Load() > 130 {
				t.Errorf("it ended after %d requests", k.calls.Load())
			}
		})
	})
}

func TestRootsAreServedOnlyForRunningRoundsAndWithinABudget(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(1, 2)
		k.published.Store(3)
		for round := uint64(2); round <= 4; round++ {
			if replies := k.ask(k.t.Context(), 2, &wire.WantRoots{Round: round, Dealings: k.hashes}); (len(replies) > 0) != (round == 3) {
				t.Errorf("%d replies for round %d", len(replies), round)
			}
		}
		ctx, cancel := context.WithTimeout(k.t.Context(), time.Second)
		defer cancel()
		served := 0
		for range 3 * serveRate / wire.RootsPerReply {
			served += wire.RootsPerReply * len(k.ask(ctx, 2, &wire.WantRoots{Round: 3, Dealings: make([][32]byte, wire.RootsPerReply)}))
		}
		if served <= serveRate || served > 2*serveRate {
			t.Errorf("%d dealings in the first second", served)
		}
	})
}

func TestAPeerCanSaveUpForAllThatTheServerKeeps(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.life = 2
		k.deal(1000, 1)
		k.start()
		time.Sleep(time.Minute)
		if saved := k.hosts[1].repairs.peers[1].budget.Tokens(); saved != serveRate+1000 {
			t.Errorf("it may have %v dealings at once", saved)
		}
	})
}

func TestThousandsOfDealingsAreRepairedInOneRoundTrip(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.life, k.roundTrip = 2, 150*time.Millisecond
		k.deal(wire.MaxRepaired+1, 2, 3, 4)
		k.start()
		k.after(k.roundTrip+Tick, 0, false, false)
	})
}

func TestBucketsThatWaitShareARequestForTheirRound(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.life, k.roundTrip = 2, 150*time.Millisecond
		k.deal(wire.MaxRepaired+1000, 2, 3, 4, 5, 6, 7)
		h, began := k.hosts[1], time.Now()
		var buckets task.Group
		h.Locked(func() {
			for i, bucket := range slices.Collect(slices.Chunk(k.hashes, 16)) {
				h.Start(&buckets, func() { h.repairRoots(k.t.Context(), uint64(3-min(i%20, 1)), bucket) })
			}
			h.Join(&buckets)
		})
		if took := time.Since(began); took > 2*k.roundTrip+Tick || k.calls.Load() != 3*(repairSlots+3) || h.Roots.Missing(k.hashes, 3) != nil {
			t.Errorf("%d calls took %v", k.calls.Load(), took)
		}
	})
}

func lacksAll(context.Context, *wire.Roots) []*wire.Roots { return []*wire.Roots{{}} }

func spoilsOne(_ context.Context, m *wire.Roots) []*wire.Roots {
	m.Dealings[0].Roots[0][0]++
	return []*wire.Roots{m}
}

func TestQuickLiarsDelayOneRepairAndNotEach(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.roundTrip, k.reply[2], k.reply[3] = 150*time.Millisecond, lacksAll, spoilsOne
		k.deal(20, 2, 3, 4, 5, 6, 7)
		h, began := k.hosts[1], time.Now()
		for bucket := range slices.Chunk(k.hashes, 1) {
			h.Locked(func() { h.repairRoots(k.t.Context(), 2, bucket) })
		}
		if took := time.Since(began); took > 24*k.roundTrip {
			t.Errorf("20 repairs took %v", took)
		}
	})
}

// Otherwise the server would not vouch, and then might vote that everyone must deal again.
func TestTwoLiarsCannotEndALargeRepairThatGoesOn(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.life, k.reply[2], k.reply[3], k.reply[7] = 2, lacksAll, lacksAll, neverReplies
		k.deal(1000, 4, 5, 6)
		var warm atomic.Bool
		k.reply[6] = func(_ context.Context, m *wire.Roots) []*wire.Roots {
			if !warm.Swap(true) {
				time.Sleep(3 * HedgeDelay)
				return nil // the first of its replies
			}
			return []*wire.Roots{m}
		}
		k.start()
		k.after(time.Minute, 0, false, false)
	})
}

func TestALiarInARepairIsHungUpOn(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.deal(1, 3, 4, 5)
		k.reply[2] = func(context.Context, *wire.Roots) []*wire.Roots {
			return []*wire.Roots{{Dealings: []wire.DealtRoots{{Place: 1}}}, {}}
		}
		k.start()
		if k.after(Tick, 0, false, false); !maps.Equal(k.lies, map[string]bool{"2 repair": true}) {
			t.Errorf("it has named %v", k.lies)
		}
	})
}

func TestNobodyIsAskedForAPublishedRoundsRoots(t *testing.T) {
	withRootKeepers(t, func(k *rootKeepers) {
		k.hosts[1].Locked(func() {
			if k.hosts[1].askForRoots(k.t.Context(), 1, make([][32]byte, 1)) || k.calls.Load() > 0 {
				t.Error("it asks, or it is content")
			}
		})
	})
}

var standingDealings = flag.Int("dealings", 50_000, "how many dealings stand in BenchmarkRepair, up to 1,000,000")

// BenchmarkRepair has a round trip of 150 ms, but no TLS and no disk. The peers use the same cores.
func BenchmarkRepair(b *testing.B) {
	k := newRootKeepers(b, uint32(*standingDealings))
	k.roundTrip = 150 * time.Millisecond
	k.deal(*standingDealings, 2, 3, 4, 5, 6, 7)
	run := func(name string, lie func(context.Context, *wire.Roots) []*wire.Roots) {
		k.reply[2], k.reply[3] = lie, lie
		b.Run(name, func(b *testing.B) {
			used := cputime.Seconds()
			for b.Loop() {
				for _, peer := range k.hosts[2:] {
					peer.repairs.peers[0].budget = rate.NewLimiter(serveRate, serveRate+*standingDealings) // saved up
				}
				h := k.hosts[1]
				h.Roots, h.repairs = roots.New(forgetfulDisk{}, k.life), newRootRepairs()
				missing := h.missingStanding(2, true)
				if h.Locked(func() { h.askForAll(b.Context(), missing) }); h.Roots.Len() != *standingDealings {
					b.Errorf("it has %d dealings", h.Roots.Len())
				}
				time.Sleep(2 * HedgeDelay) // for the last requests to end
			}
			b.ReportMetric((cputime.Seconds()-used)/float64(b.N), "cpu-s/op")
		})
	}
	run("all well", nil)
	run("two lie", spoilsOne)
	run("two are silent", neverReplies)
	b.Run("a publication's use of the ledger", func(b *testing.B) {
		for b.Loop() {
			for some := range k.hosts[2].Roots.Parts() {
				some.Retire(4, k.ledger.Stands)
			}
			k.hosts[2].missingStanding(3, false)
		}
	})
}
