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
	"github.com/lanternwall/lanternwall/internal/server/health"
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
	g.update(func() { g.holdBack = func(e ledger.Signed) bool { _, ok := e.Statement.(ledger.Holdings); return ok } })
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
		s.signers(conns[i], subs[i])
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
	held, ok := m.(*wire.Held)
	return ok && len(held.Header) == 0 && len(held.Attachment) > 0
}

// isCostly reports whether a message asks for a repair that fetching sums would beat.
func isCostly(m wire.Message) bool {
	want, ok := m.(*wire.WantHeld)
	return ok && want.Attachments && len(want.Clients) > 2
}

// bucketSignatures are the buckets that each server has signed. Use them under the cluster's lock.
type bucketSignatures [8]map[uint32]bool

func (e *bucketSignatures) note(from int, m wire.Message) {
	if m, ok := m.(*wire.BucketSignature); ok {
		if e[from] == nil {
			e[from] = map[uint32]bool{}
		}
		e[from][m.Bucket] = true
	}
}

// until7HasAll waits until server 7 has signed every bucket that any server has.
func (g *testCluster) until7HasAll(e *bucketSignatures) {
	g.t.Helper()
	g.waitUntil("server 7 has summed every bucket", func() (done bool) {
		g.update(func() {
			all := map[uint32]bool{}
			for _, buckets := range e {
				maps.Copy(all, buckets)
			}
			done = len(all) > 0 && len(e[7]) == len(all)
		})
		return done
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
	var signed bucketSignatures
	g.update(func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			signed.note(from, m)
			switch {
			case from == 7 && isCostly(m):
				return &wire.WantHeld{} // so only fetching sums can succeed
			case from == 1 && isSum(m):
				lie()
				return &wire.Held{Attachment: make([]byte, len(m.(*wire.Held).Attachment))}
			}
			return m
		}
	})
	texts := g.saveTogether(8)
	g.start(7)
	g.until7HasAll(&signed)
	if lied.Err() == nil {
		t.Fatal("no sum was fetched")
	}
	g.stop(1, 2)
	wantPosts(t, g.waitPublished(g.closeRound(), 7), texts...)
}

// A server on a full link hears late that five have signed a bucket, and has
// begun to repair it by then. It must change to fetching sums, which it can afford.
func TestSlowServerTurnsFromRepairToFetchingSums(t *testing.T) {
	slowtest.Mark(t)
	repairing, began := context.WithCancel(t.Context())
	defer began()
	g := startSlowCluster(t, func(ctx context.Context, _ int, m wire.Message) {
		if _, ok := m.(*wire.BucketSignature); ok {
			await(ctx, repairing)
		}
	})
	var signed bucketSignatures
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			signed.note(from, m)
			switch _, forward := m.(*wire.Forward); {
			case to == 7 && forward:
				return nil
			case from == 7 && isCostly(m):
				began()
				return &wire.WantHeld{} // so only fetching sums can succeed
			}
			return m
		}
	})
	texts := g.saveTogether(8)
	g.until7HasAll(&signed)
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
		if held, ok := m.(*wire.Held); ok && from <= 2 && len(held.Header) > 0 {
			wait.Sleep(ctx, 4*time.Second)
		}
	})
	var signed bucketSignatures
	var asked [8]int
	trickled := 0
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			signed.note(from, m)
			switch m := m.(type) {
			case *wire.Forward:
				if to >= 6 {
					return nil
				}
			case *wire.BucketSignature:
				if from <= 2 {
					return nil
				}
			case *wire.WantHeld:
				if from == 7 && len(m.Clients) > 2 {
					asked[to]++
				}
				if from == 7 && (to == 6 || to == 5 && asked[5] == 1) {
					return &wire.WantHeld{}
				}
			case *wire.Held:
				if from == 1 && to == 7 {
					trickled++
				}
			}
			return m
		}
	})
	g.saveTogether(submissions)
	g.until7HasAll(&signed)
	g.update(func() {
		if asked[5] < 2 || trickled >= submissions {
			t.Errorf("server 7 asked the honest server %d times, and waited for %d pieces from a liar", asked[5], trickled)
		}
	})
}

// On a full link, second copies of what has come would crowd out what has not.
func TestASecondCopyGoesOnlyToThoseWhoLackIt(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testASecondCopyGoesOnlyToThoseWhoLackIt)
}

func testASecondCopyGoesOnlyToThoseWhoLackIt(t *testing.T, g *testCluster) {
	twice, later := g.enrol(), g.enrol()
	sub := twice.build("sent twice", nil)
	g.waitServing(allServers...)
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Forward); ok && (from == 1 && to > 3 || from == 2 && to > 5) {
				return nil
			}
			return m
		}
	})
	// Server 2 forgets what a peer has announced whenever that subscribes, which it
	// does again and again until server 2 has begun the round.
	g.waitSubscribed(1, g.round)
	g.waitSubscribed(2, g.round)
	twice.deliver(1, sub)
	g.waitUntil("three hold it", func() bool { return len(g.holders(sub)) == 3 })
	// This needs a later statement from each of the three, so server 2 has seen the earlier ones.
	later.save(2, later.build("", nil))
	twice.save(2, sub) // which waits until 4 to 7 have been sent theirs
	wantPosts(t, g.finishRound(), "sent twice")
	if got := g.forwarded(2, sub, 1, 3); len(got) > 0 {
		t.Errorf("the second copy went to %v", got)
	}
}

// A stalled machine can lose the forwards. A second upload would then prove nothing
// about the first, so the test starts afresh until it has seen them wait and arrive.
func TestForwardsWaitForASilentLog(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for arrived := false; !arrived && !t.Failed(); {
		arrived = forwardsOutlastASilence(t)
	}
}

func forwardsOutlastASilence(t *testing.T) (arrived bool) {
	g := createClusterWith(t, federation.Federation{Period: 2 * time.Minute, Tables: federation.Whole, Capacity: 10, MinCrowd: 1}) // time for the body
	g.start(allServers...)
	defer g.stop(allServers...)
	g.waitServing(allServers...)
	source := g.enrol()
	sub := source.build("", nil)
	// The first terms name only five keys, and an entry needs its own to save its part.
	entry := 1 + slices.IndexFunc(allServers, func(n int) bool { return g.terms().SealingKeys[n-1] != nil })
	peers := slices.Delete([]int{1, 2, 3, 4}, entry-1, entry)
	conn, reply := source.sendOfferUnstalled(entry, sub)
	if reply != wire.Send {
		t.Fatalf("the entry answered %d", reply)
	}
	g.stop(5, 6, 7)
	var silent health.Status
	g.waitUntil("the log has stalled", func() bool { silent = g.status(entry); return silent.State == health.LogStalled })
	lost := g.lostTime.Load()
	sendBody(conn, sub)
	g.waitUntil("the entry has queued its forwards, and holds its own part", func() bool { return g.onDisk(entry, sub.Header.Bytes()) })
	// A last block may have been on its way, if the log was slow before it was stopped.
	time.Sleep(time.Second)
	if len(g.forwarded(entry, sub, allServers...)) > 0 && g.status(entry).Height == silent.Height {
		t.Error("the entry forwards while the log is silent")
	}
	g.start(5)
	g.waitUntil("the log speaks", func() bool { return g.status(entry).Height > silent.Height })
	return g.awaitForwards(entry, sub, lost, peers...)
}

// A wiped server cannot open its packets until the terms name its new key. It must
// not throw away the fragments too, and fetch three for each.
func TestServerWithoutItsKeyRepairsOnlySeeds(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	g.stop(7)
	if err := os.RemoveAll(filepath.Join(g.Home(7), homedir.DataDir)); err != nil {
		t.Fatal(err)
	}
	g.start(7)
	g.waitServing(7)
	var signed bucketSignatures
	g.update(func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			signed.note(from, m)
			if want, ok := m.(*wire.WantHeld); ok && want.Attachments || isSum(m) {
				return &wire.WantHeld{} // so only the forwards can bring fragments
			}
			return m
		}
	})
	texts := g.saveTogether(4)
	g.until7HasAll(&signed)
	if holders := submitted(g, func(ledger.Holdings) bool { return true }); slices.Contains(holders, 7) {
		t.Error("server 7 announced what it could not open")
	}
	g.stop(1, 2)
	wantPosts(t, g.waitPublished(g.closeRound(), 7), texts...)
}

// Its forwards would queue among the open round's, and a peer that yields stops
// reading at the first of them.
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
