package server_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

func TestWithholding(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	const text = "an unlawful text"
	s := g.enrol()
	s.save(1, s.build(text, nil))
	g.update(func() { g.holdBack = func(e ledger.Signed) bool { _, is := e.Statement.(ledger.Published); return is } })
	n := g.finishRound().Number
	place := archive.Place{Round: n, Post: 1}
	g.waitPublished(n, 1)
	if _, err := operator.Withhold(t.Context(), g.Home(1), place, "why"); err == nil || !strings.Contains(err.Error(), "fewer than five") {
		t.Fatalf("before five had the round: %v", err)
	}
	g.update(func() { g.holdBack = nil })

	// Clients get the notice, though the round was ready to send, and can still get its digests.
	sent := func(server int, request wire.Message) *update.Verified {
		conn := g.dial(server, s.key)
		defer conn.Close()
		conn.Send(&wire.WantTexts{Round: 1 << 40}) // which gets no answer
		conn.Send(request)
		return must.Get(update.Verify(g.fed, expect[*wire.Update](t, conn), nil))
	}
	whole := sent(1, &wire.WantTexts{Round: n})
	must.Get(operator.Withhold(t.Context(), g.Home(1), place, "why"))
	if less := sent(1, &wire.Follow{From: n, Detail: wire.Posts}); !whole.Record.Complete() || less.Record.Complete() || g.onDisk(1, []byte(text)) || !g.onDisk(2, []byte(text)) {
		t.Fatalf("clients were sent %v, and then %v", whole.Record.Posts, less.Record.Posts)
	}
	if digests := sent(1, &wire.Follow{From: n, Detail: wire.Digests}).Digests; !bytes.Equal(digests, whole.Digests) {
		t.Errorf("the digests are %x", digests)
	}
	if strings.Contains(g.logs[1].String(), "cannot read a published round") {
		t.Fatal("a client made it look for a round to come")
	}

	// Server 2 catches up from server 1 alone, and the others' first answers about texts are wrong.
	g.stop(2)
	os.RemoveAll(filepath.Join(g.dataDir(2), "archive"))
	wrong := map[int]int{}
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.WantRounds); ok && from == 2 && to != 1 {
				return &wire.WantRounds{From: 1 << 40}
			}
			if r, ok := m.(*wire.Round); ok && len(r.Bytes) == 0 {
				t.Error("a round to come was sent")
			}
			if _, ok := m.(*wire.WantTexts); ok && from == 2 {
				wrong[to]++
				return []wire.Message{&wire.WantTexts{Round: 1 << 40}, &wire.WantGaps{}, &wire.WantRounds{}, &wire.WantTexts{}}[to%4]
			}
			return m
		}
	})
	g.start(2)
	g.waitPublished(g.finishRound().Number, 2)
	if notice := g.waitPublished(n, 2).Posts[0].Withheld; notice == nil || notice.Reason != "" {
		t.Fatalf("server 2 has the notice %v", notice)
	}
	if wanted := g.status(2).OldestWanted; wanted == nil || *wanted != n || g.status(1).OldestWanted != nil {
		t.Error("the statuses do not tell a text that is wanted from one that is withheld")
	}
	g.waitUntil("server 3 knows who lacks what, and server 2 has asked twice", func() (done bool) {
		peers := g.status(3).Peers
		g.update(func() { done = wrong[4] > 1 })
		return done && peers[0].MissingTexts.Total == 1 && peers[0].MissingTexts.Newest[0].Reason == "why" && peers[1].MissingTexts.Total == 1
	})
	g.update(func() { g.intercept = nil })
	g.waitUntil("server 2 has the text", func() bool { return g.waitPublished(n, 2).Complete() })

	// The list outlives the data.
	g.stop(1)
	os.RemoveAll(g.dataDir(1))
	g.start(1)
	if r := g.waitPublished(n, 1); *r.Posts[0].Withheld != (record.Notice{Hash: r.Posts[0].Withheld.Hash, Reason: "why"}) || g.onDisk(1, []byte(text)) {
		t.Error("catching up brought the text back")
	}
}
