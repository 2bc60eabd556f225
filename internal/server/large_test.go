package server_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// With -members 5000000 -rush -v the test below gives the figures of journal/five-million.md. That takes
// minutes, and 20 GB.
var (
	absentMembers = flag.Uint("members", 150_000, "how many members the large ledger begins with")
	withRush      = flag.Bool("rush", false, "also enrol 5,000 members a second, and wait for a snapshot")
)

func TestALargeLedgerOutlastsAWipeARestartAndAnEra(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.Factored)
	g.invited = uint32(*absentMembers)
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.Found = func(l *ledger.Ledger) error {
			return l.Populate(g.fed.Newsrooms[0].Key, func(yield func(uint32, [32]byte) bool) {
				for n := uint32(1); n <= uint32(*absentMembers) && yield(n, sha256.Sum256(binary.BigEndian.AppendUint32(nil, n))); n++ {
				}
			})
		}
		delayed := config.WrapSubmit
		config.WrapSubmit = func(submit func([]byte)) func([]byte) {
			wrapped := delayed(submit)
			delayed = func(submit func([]byte)) func([]byte) { return submit } // the cluster knows only the first era
			return wrapped
		}
		return config
	}
	timed := func(what string, f func()) {
		began := time.Now()
		f()
		t.Logf("%s: %.1f s", what, time.Since(began).Seconds())
	}
	g.start(allServers...)
	g.waitForAllKeys()
	if *withRush {
		for range 6 { // until a wiped server would rather take a snapshot than every block
			g.waitBlocks(1, 100)
		}
		g.rush(5000, 16*time.Second)
		for _, n := range allServers {
			g.waitUntil("there is a snapshot", func() bool { return len(must.Get(filepath.Glob(g.dataDir(n)+"/log/*.log"))) > 1 })
		}
	}
	s := g.enrol()
	s.save(3, s.seal(s.draft("hello")))

	g.stop(7)
	os.RemoveAll(g.dataDir(7))
	timed("a wiped server serves", func() { g.start(7); g.waitServing(7) })
	if *withRush && !strings.Contains(g.logs[7].String(), "restored a snapshot") {
		t.Error("it took no snapshot")
	}
	g.stop(allServers...)
	timed("all serve after a restart", func() { g.start(allServers...); g.waitServing(allServers...) })
	wantPosts(t, g.finishRound(), "hello")

	for _, n := range allServers[:federation.Quorum] {
		g.waitUntil("a vote is cast", func() bool {
			_, err := operator.VoteForChange(t.Context(), g.Home(n), operator.ChangeRequest{MinCrowd: 2})
			return err == nil
		})
	}
	g.update(func() { g.closable = 1 << 62 })
	timed("the era changes", func() {
		for _, n := range allServers {
			g.waitUntil("the next era has every member", func() bool {
				status := g.status(n)
				return status.Era == 1 && status.State == health.Serving && status.Enrolled == int(s.id)
			})
		}
	})
}

// rush has the servers submit so many enrolments a second, while rounds run by the clock.
func (g *testCluster) rush(perSecond int, length time.Duration) {
	interval := ledger.MaxEnrolments * time.Second / time.Duration(perSecond)
	var statements [][]byte
	for i := range int(length / interval) {
		var e ledger.Enrol
		for range ledger.MaxEnrolments {
			_, key, _ := ed25519.GenerateKey(nil)
			g.invited++
			e.Enrolments = append(e.Enrolments, g.Invite(g.invited).Enrol(key))
		}
		statements = append(statements, ledger.Sign(g.fed, must.Get(server.Load(g.Home(1+i%federation.Size))).Key, e))
	}
	for range 3 { // the open rounds are long overdue
		g.finishRound()
	}
	g.allowStalls.Store(true)
	defer g.allowStalls.Store(false)
	began, submitters, done := time.Now(), g.submitters, make(chan time.Duration, 1)
	go func() {
		for i, statement := range statements {
			time.Sleep(time.Until(began.Add(time.Duration(i) * interval)))
			submitters[1+i%federation.Size](statement)
		}
		for g.status(1).Enrolled < int(g.invited) && time.Since(began) < waitTimeout {
			time.Sleep(50 * time.Millisecond)
		}
		done <- time.Since(began)
	}()
	for len(done) == 0 {
		if r := g.finishRound(); r.Outcome != record.TooFew { // nobody takes part
			g.t.Errorf("round %d is %v", r.Number, r.Outcome)
		}
	}
	g.t.Logf("%d enrolled in %v", len(statements)*ledger.MaxEnrolments, <-done)
}
