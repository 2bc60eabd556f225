package server_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// saveTogether gets n posts saved through servers 1 to 6, in few buckets.
func (g *testCluster) saveTogether(n int) (texts []string) {
	var sources []*manualClient
	for range n {
		sources = append(sources, g.enrol())
	}
	g.waitServing(1, 2, 3, 4, 5, 6)
	g.update(func() { g.holdBack = isAnswers })
	var subs []*submission.Submission
	var conns []wire.Conn
	for i, s := range sources {
		texts = append(texts, fmt.Sprint("post ", i))
		subs = append(subs, s.build(texts[i], nil))
		conns = append(conns, s.deliver(1, subs[i]))
	}
	g.waitBlocks(1, 5)
	g.update(func() { g.holdBack = nil })
	for i, s := range sources {
		s.receipts(conns[i], subs[i])
	}
	return texts
}

// startSlowCluster is startCluster with a function that may hold up each message to server 7.
func startSlowCluster(t *testing.T, delay func(ctx context.Context, from int, m wire.Message)) *testCluster {
	t.Parallel()
	g := createCluster(t, federation.Whole)
	g.adjust = func(ctx context.Context, from int, config server.Config) server.Config {
		inner := config.WrapPeer
		config.WrapPeer = func(to int, conn wire.Conn) wire.Conn {
			conn = inner(to, conn)
			if to == 7 {
				conn = slowConn{conn, func(m wire.Message) { delay(ctx, from, m) }}
			}
			return conn
		}
		return config
	}
	g.start(allServers...)
	g.waitForAllKeys()
	return g
}

type slowConn struct {
	wire.Conn
	delay func(wire.Message)
}

func (c slowConn) Send(m wire.Message) error {
	c.delay(m)
	return c.Conn.Send(m)
}

func await(ctx, event context.Context) {
	select {
	case <-event.Done():
	case <-ctx.Done():
	}
}

func isSum(m wire.Message) bool {
	f, ok := m.(*wire.Fragment)
	return ok && f.Client == 0
}

// isCostly reports whether a message asks for a repair that fetching sums would beat.
func isCostly(m wire.Message) bool {
	want, ok := m.(*wire.WantFragments)
	return ok && want.Repair && len(want.Claims) > 2
}

// bucketReceipts are the buckets that each server has receipted. Use them under the cluster's lock.
type bucketReceipts [8]map[uint32]bool

func (e *bucketReceipts) note(from int, m wire.Message) {
	if m, ok := m.(*wire.Receipts); ok {
		if e[from] == nil {
			e[from] = map[uint32]bool{}
		}
		e[from][m.Bucket] = true
	}
}

// until7HasAll waits until server 7 has receipted every bucket that any server has.
func (g *testCluster) until7HasAll(e *bucketReceipts) {
	g.t.Helper()
	g.waitUntil("server 7 has summed every bucket", func() (done bool) {
		g.update(func() {
			all := map[uint32]bool{}
			for _, buckets := range e {
				maps.Copy(all, buckets)
			}
			done = len(all) > 0 && len(e[7]) == len(all)
		})
		// Receipts name no round, so those for the next round's contributions could pass for this one's.
		sums := func(n int) int {
			saved, _ := os.ReadFile(filepath.Join(g.dataDir(n), "rounds", fmt.Sprint(g.round), "sums"))
			return len(saved)
		}
		return done && !slices.ContainsFunc(allServers, func(n int) bool { return sums(n) > sums(7) })
	})
}

// A server that missed a whole round takes its sums from its peers' sums, though
// the first to answer lies, and is then good for the quorum.
func TestReturningServerFetchesSums(t *testing.T) {
	slowtest.Mark(t)
	lied, lie := context.WithCancel(t.Context())
	defer lie()
	g := startSlowCluster(t, func(ctx context.Context, from int, m wire.Message) {
		if from != 1 && isSum(m) {
			await(ctx, lied)
		}
	})
	g.stop(7)
	var receipted bucketReceipts
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			receipted.note(from, m)
			switch {
			case from == 7 && isCostly(m):
				return &wire.WantFragments{} // so only fetching sums can succeed
			case from == 1 && isSum(m):
				lie()
				return &wire.Fragment{Bytes: make([]byte, len(m.(*wire.Fragment).Bytes))}
			}
			return leaveOut(from, to, m, 7)
		}
	})
	texts := g.saveTogether(8)
	g.start(7)
	g.until7HasAll(&receipted)
	if lied.Err() == nil {
		t.Fatal("no sum was fetched")
	}
	g.stop(1, 2)
	wantPosts(t, g.waitPublished(g.closeRound(), 7), texts...)
}

// A server on a full link hears late that five have receipted a bucket, and has
// begun to repair it by then. It must change to fetching sums, which it can afford.
func TestSlowServerTurnsFromRepairToFetchingSums(t *testing.T) {
	slowtest.Mark(t)
	repairing, began := context.WithCancel(t.Context())
	defer began()
	g := startSlowCluster(t, func(ctx context.Context, _ int, m wire.Message) {
		if _, ok := m.(*wire.Receipts); ok {
			await(ctx, repairing)
		}
	})
	var receipted bucketReceipts
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			receipted.note(from, m)
			if from == 7 && isCostly(m) {
				began()
				return &wire.WantFragments{} // so only fetching sums can succeed
			}
			return leaveOut(from, to, m, 7)
		}
	})
	texts := g.saveTogether(8)
	g.until7HasAll(&receipted)
	if repairing.Err() == nil {
		t.Fatal("no repair was begun")
	}
	g.stop(1, 2)
	wantPosts(t, g.waitPublished(g.closeRound(), 7), texts...)
}

// Servers 1 and 2 lie. They leave only three honest servers holding a batch, one
// of which answers server 7's first request with nothing, as if it were a block
// behind. If they could keep that attempt alive with a piece now and then, server
// 7 would not ask again, and they would decide how long its repairs take.
func TestLiarsCannotDrawOutARepair(t *testing.T) {
	slowtest.Mark(t)
	const submissions = 24
	g := startSlowCluster(t, func(ctx context.Context, from int, m wire.Message) {
		if is[*wire.Fragment](m) && !isSum(m) && from <= 2 {
			wait.Sleep(ctx, 4*time.Second)
		}
	})
	var receipted bucketReceipts
	var asked [8]int
	trickled := 0
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			receipted.note(from, m)
			switch m := m.(type) {
			case *wire.Receipts:
				if from <= 2 {
					return nil
				}
			case *wire.WantFragments:
				if from == 7 && m.Repair && len(m.Claims) > 2 {
					asked[to]++
				}
				if from == 7 && (to == 6 || to == 5 && asked[5] == 1) {
					return &wire.WantFragments{}
				}
			case *wire.Fragment:
				if from == 1 && to == 7 {
					trickled++
				}
			}
			return leaveOut(from, to, m, 6, 7)
		}
	})
	g.saveTogether(submissions)
	g.until7HasAll(&receipted)
	g.update(func() {
		if asked[5] < 2 || trickled >= submissions {
			t.Errorf("server 7 asked the honest server %d times, and waited for %d pieces from a liar", asked[5], trickled)
		}
	})
}

// On a full link, second copies of what has come would crowd out what has not.
func TestASecondCopyGoesOnlyToThoseWhoLackIt(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	twice := g.enrol()
	sub := twice.build("sent twice", nil)
	g.waitServing(allServers...)
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			switch {
			case !is[*wire.Fragment](m):
			case from == 1 && to > 3 || from == 2 && to > 5:
				return nil
			case from == 2 && to <= 3:
				t.Errorf("the second copy went to server %d", to)
			}
			return m
		}
	})
	twice.deliver(1, sub)
	g.waitUntil("three have passed it", func() bool { return len(g.passers(sub)) == 3 })
	twice.save(2, sub)
	wantPosts(t, g.finishRound(), "sent twice")
}

// A wiped server cannot open its packets until the terms name its new key. It must
// not throw away the fragments too, and fetch three for each.
func TestServerWithoutItsKeyRepairsOnlyRoots(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	g.stop(7)
	if err := os.RemoveAll(filepath.Join(g.Home(7), homedir.DataDir)); err != nil {
		t.Fatal(err)
	}
	g.update(func() { g.statements = nil }) // it had its key until now
	g.start(7)
	g.waitServing(7)
	var receipted bucketReceipts
	g.update(func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			receipted.note(from, m)
			if want, ok := m.(*wire.WantFragments); ok && want.Repair || isSum(m) {
				return &wire.WantFragments{} // so only the entry can bring fragments
			}
			return m
		}
	})
	texts := g.saveTogether(4)
	g.until7HasAll(&receipted)
	uploads := map[[32]byte][]int{} // the places of each batch that are not contributions
	submitted(g, func(e ledger.Roster) bool {
		for place, item := range e.Items {
			if _, is := submission.ContributorOf(item.Client); !is {
				uploads[e.Hash(g.fed.ID(), 1)] = append(uploads[e.Hash(g.fed.ID(), 1)], place)
			}
		}
		return false
	})
	passes := func(a ledger.Answer) bool { return slices.ContainsFunc(uploads[a.Batch], a.Passed.Has) }
	passers := submitted(g, func(e ledger.Answers) bool { return slices.ContainsFunc(e.Answers, passes) })
	if len(passers) < federation.Quorum || slices.Contains(passers, 7) {
		t.Errorf("servers %v passed what server 7 could not open", passers)
	}
	if slices.Contains(submitted(g, func(e ledger.Answers) bool { return e.Round == g.round }), 7) {
		t.Error("server 7 passed a contribution that it could not open")
	}
	g.stop(1, 2)
	wantPosts(t, g.waitPublished(g.closeRound(), 7), texts...)
}

// Its fragments would take the links from the open round's.
func TestEntryTakesNoRoundBeforeItsTurn(t *testing.T) {
	t.Parallel()
	g := createClusterWith(t, federation.Federation{Period: time.Hour, Tables: federation.Whole, Capacity: 10, MinCrowd: 1})
	g.start(allServers...)
	g.waitServing(allServers...)
	source := g.enrol()
	open := source.build("", nil)
	g.round++
	next := source.build("", nil)
	source.save(1, open) // by now the entry knows the terms of both
	if _, reply := source.sendOfferUnstalled(1, next); reply != wire.Early {
		t.Errorf("the entry answered %d", reply)
	}
}
