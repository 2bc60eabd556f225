package server_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/withhold"
)

const unlawful = "an unlawful text"

// publishUnlawful publishes a post, and returns its place and a copy of server 1's home that has it.
func publishUnlawful(t *testing.T, g *testCluster, s *manualClient) (place archive.Place, backup string) {
	s.save(1, s.build(unlawful, nil))
	place, backup = archive.Place{Round: g.finishRound().Number, Post: 1}, t.TempDir()
	g.waitServing(allServers...)
	g.stop(1)
	copyFolder(t, g.Home(1), backup)
	return place, backup
}

// wantNoText fails if server 1's site shows the text. It returns the status of the round's page.
func wantNoText(t *testing.T, g *testCluster, round uint64) (status int) {
	t.Helper()
	for _, path := range []string{"/", "/feed.atom", "/search?q=unlawful", "/api/v1/rounds/N", "/api/v1/rounds/N.bin", "/round/N/post/1", "/round/N"} {
		response := must.Get(http.Get(g.fed.Server(1).URL + strings.Replace(path, "N", fmt.Sprint(round), 1)))
		if bytes.Contains(must.Get(io.ReadAll(response.Body)), []byte(unlawful)) {
			t.Errorf("%s has the withheld text", path)
		}
		response.Body.Close()
		status = response.StatusCode
	}
	return status
}

func TestARestoredServerNeverServesWhatItHadWithheld(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	s := g.enrol()
	place, backup := publishUnlawful(t, g, s)
	g.start(1)
	g.waitServing(1)
	if said := must.Get(operator.Withhold(t.Context(), g.Home(1), place, "why")); !strings.Contains(said, "holds even if") {
		t.Errorf("it says: %s", said)
	}

	// Server 1 cannot hear the log. Server 2 has lost its archive, and asks only server 1 for it.
	g.stop(1, 2)
	copyFolder(t, backup, g.Home(1))
	must.Get(0, os.RemoveAll(filepath.Join(g.dataDir(2), "archive")))
	var asked int
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.LogRequest:
				if from == 1 {
					return nil
				}
			case *wire.WantRounds:
				if to != 1 {
					return &wire.WantRounds{From: 1 << 40}
				} else if asked++; asked%2 == 0 {
					return &wire.WantTexts{Round: place.Round}
				}
			case *wire.Round:
				if from == 1 && bytes.Contains(m.Bytes, []byte(unlawful)) {
					t.Error("a peer was sent the withheld text")
				}
			}
			return m
		}
	})
	g.start(1, 2)
	g.waitUntil("server 1 is up", func() bool { return g.status(1).State == health.CatchingUp })
	if status := wantNoText(t, g, place.Round); status != http.StatusServiceUnavailable || !g.onDisk(1, []byte(unlawful)) {
		t.Errorf("before it could know, the server said %d", status)
	}
	proof := must.Get(http.Get(fmt.Sprintf("%s/api/v1/rounds/%d.tlog-proof", g.fed.Server(1).URL, place.Round)))
	if proof.Body.Close(); proof.StatusCode != http.StatusOK {
		t.Errorf("its operator cannot compare the round with a mirror's: %s", proof.Status)
	}
	g.waitUntil("server 1 has read its ledger from disk", func() bool {
		conn := g.dial(1, s.key)
		defer conn.Close()
		return expect[*wire.Status](t, conn).Standing == federation.Enrolled
	})
	conn := g.dial(1, s.key)
	defer conn.Close()
	conn.Send(&wire.WantTexts{Round: place.Round})
	conn.Send(&wire.Follow{From: place.Round, Detail: wire.Digests})
	if first := must.Get(update.Verify(g.fed, expect[*wire.Update](t, conn), nil)); len(first.Digests) == 0 || len(first.Record.Posts) > 0 {
		t.Error("a client was sent the text, or cannot learn what became of its post")
	}
	conn.Send(&wire.Follow{From: place.Round, Detail: wire.Posts})
	g.waitUntil("server 2 has asked in both ways", func() (done bool) {
		g.update(func() { done = asked > 2 })
		return done || t.Failed()
	})

	g.update(func() { g.intercept = nil })
	if must.Get(update.Verify(g.fed, expect[*wire.Update](t, conn), nil)).Record.Complete() {
		t.Error("a client that waited was sent the text")
	}
	for _, disk := range []string{"an old", "an empty"} {
		if disk == "an empty" {
			g.stop(1)
			copyFolder(t, backup, g.Home(1))
			must.Get(0, os.RemoveAll(g.dataDir(1)))
			g.start(1)
		}
		if notice := g.waitPublished(place.Round, 1).Posts[0].Withheld; notice == nil || notice.Reason != "why" || g.onDisk(1, []byte(unlawful)) {
			t.Fatalf("with %s disk the notice is %v, or the text is not erased", disk, notice)
		}
		wantNoText(t, g, place.Round)
		g.waitUntil("the list is back in its file", func() bool {
			return must.Get(withhold.Load(filepath.Join(g.Home(1), withhold.File)))[place].Reason == "why"
		})
	}

	// A lifting outlasts a restore too.
	must.Get(operator.Restore(g.Home(1), place))
	g.waitUntil("the lifting is in the log", func() bool { return g.status(1).WithheldUnlogged == 0 })
	g.stop(1)
	copyFolder(t, backup, g.Home(1))
	g.start(1)
	wantPosts(t, g.waitPublished(place.Round, 1), unlawful)
}

func TestAWithholdingWorksAtOnceInAStallAndIsLoggedLater(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	place, backup := publishUnlawful(t, g, g.enrol())
	g.start(1)
	g.waitServing(1)
	g.stop(5, 6, 7)
	if said := must.Get(operator.Withhold(t.Context(), g.Home(1), place, "why")); !strings.Contains(said, "NOT yet safe") {
		t.Errorf("it says: %s", said)
	}
	if status := wantNoText(t, g, place.Round); status != http.StatusOK || !g.advises(1, "The log lacks 1 ") {
		t.Errorf("the round's page has the status %d, or the operator is not warned", status)
	}
	g.start(5, 6, 7)
	g.waitUntil("it is in the log", func() bool { return g.status(1).WithheldUnlogged == 0 })
	g.stop(1)
	copyFolder(t, backup, g.Home(1))
	g.start(1)
	if g.waitPublished(place.Round, 1).Complete() {
		t.Error("the restored server serves the text")
	}
}

// The list is as cd2b45a wrote it, and longer than the ledger takes in a round.
func TestAnOlderListEntersTheLogByItself(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	place, backup := publishUnlawful(t, g, g.enrol())
	list := "# Keep the line that ends this list.\n"
	for i := range ledger.WithholdingsPerRound + 1 {
		list += fmt.Sprintf("[[withheld]]\nround = %d\npost = %d\nreason = 'why'\n\n", place.Round, i+1)
	}
	must.Get(0, os.WriteFile(filepath.Join(g.Home(1), withhold.File), []byte(list+"# End of the list.\n"), 0o600))
	g.start(1)
	g.waitUntil("a round's worth is in the log", func() bool { return g.status(1).WithheldUnlogged == 1 })
	g.waitBlocks(1, 3)
	others := func(s ledger.Signed) bool { _, is := s.Statement.(ledger.Withholding); return !is }
	if n := len(slices.DeleteFunc(slices.Clone(g.logged()), others)); n != ledger.WithholdingsPerRound {
		t.Errorf("it submitted %d statements in a round", n)
	}
	g.finishRound()
	g.waitUntil("all is in the log", func() bool { return g.status(1).WithheldUnlogged == 0 })
	g.stop(1)
	copyFolder(t, backup, g.Home(1))
	g.start(1)
	if g.waitPublished(place.Round, 1).Complete() {
		t.Error("the restored server serves the text")
	}
}
