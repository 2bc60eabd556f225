package web

// These tests read the site with programs that we did not write.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/torchwood"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/transparency-dev/formats/proof"
	"github.com/transparency-dev/formats/witness"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

// Torchwood's tile client checks every entry against a checkpoint that the
// served policy, read by transparency-dev's parser, accepts.
func TestTransparencyLogClient(t *testing.T) {
	f := newFixture(t)
	fetcher := must.Get(torchwood.NewTileFetcher(f.serve()))
	policy := must.Get(fetcher.ReadEndpoint(t.Context(), "policy"))
	quorum := must.Get(witness.ParsePolicy(policy))
	var logKeys []note.Verifier
	for line := range strings.Lines(string(policy)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == "log" {
			logKeys = append(logKeys, must.Get(note.NewVerifier(fields[1])))
		}
	}
	open := func(signed []byte) tlog.Tree {
		checkpoint := must.Get(torchwood.ParseCheckpoint(must.Get(note.Open(signed, note.VerifierList(logKeys...))).Text))
		if !quorum.Satisfied(signed) || checkpoint.Origin != logKeys[0].Name() {
			t.Fatalf("the policy refuses\n%s", signed)
		}
		return checkpoint.Tree
	}
	var older tlog.Tree
	for _, size := range []int{1, 255, 256, 257, 530} {
		for len(f.Rounds) < size {
			f.add(f.Record(fmt.Sprint(len(f.Rounds))), 2, 3, 5, 6, 7)
		}
		tree := open(must.Get(fetcher.ReadEndpoint(t.Context(), "checkpoint")))
		client := must.Get(torchwood.NewClient(fetcher))
		var next int64
		for next < tree.N { // Entries may stop before a partial tile
			for n, entry := range client.Entries(t.Context(), tree, next) {
				if n != next || !bytes.Equal(entry, f.Rounds[n].Leaf(f.Federation.Federation)) {
					t.Fatalf("entry %d is wrong", n)
				}
				next++
			}
			if err := client.Err(); err != nil {
				t.Fatal(err)
			}
		}
		if next != int64(size) {
			t.Fatalf("%d entries of %d", next, size)
		}
		if older.N > 0 {
			consistency := must.Get(tlog.ProveTree(tree.N, older.N, torchwood.TileHashReaderWithContext(t.Context(), tree, fetcher)))
			if err := tlog.CheckTree(consistency, tree.N, tree.Hash, older.N, older.Hash); err != nil {
				t.Fatal(err)
			}
		}
		older = tree
	}

	var p proof.TLogProof
	if err := p.Unmarshal(f.get("/api/v1/rounds/300.tlog-proof").Body.Bytes()); err != nil {
		t.Fatal(err)
	}
	var path tlog.RecordProof
	for _, hash := range p.Hashes {
		path = append(path, hash)
	}
	tree := open(p.Checkpoint)
	if err := tlog.CheckRecord(path, tree.N, tree.Hash, int64(p.Index), tlog.RecordHash(p.ExtraData)); err != nil || p.Index != 300 {
		t.Errorf("the proof of round %d: %v", p.Index, err)
	}
}

// The parser's own sanitiser is off, so that the feed must be safe as it is.
const readFeed = `
import feedparser, html.parser, json, sys
feed = feedparser.parse(sys.argv[1], sanitize_html=False)
class Page(html.parser.HTMLParser):
    def handle_starttag(self, tag, attrs): tags.add(tag)
    def handle_data(self, data): posts.append(data)
tags, posts = set(), []
for entry in feed.entries:
    assert entry.id and entry.updated_parsed
    Page().feed(entry.content[0].value)
json.dump(dict(error=str(feed.get("bozo_exception", "")), version=feed.version, title=feed.feed.title,
    links=[entry.link for entry in feed.entries], tags=sorted(tags), posts=posts), sys.stdout)
`

func TestFeedParser(t *testing.T) {
	slowtest.Mark(t)
	pythons := []string{"python3", "/usr/bin/python3"}
	i := slices.IndexFunc(pythons, func(python string) bool { return exec.Command(python, "-c", "import feedparser").Run() == nil })
	if i < 0 {
		browsertest.Missing(t, "Python's feedparser")
	}
	f := newFixture(t)
	f.publish("older")
	f.abort(record.TooFew)
	f.publish(hostile...)
	base := f.serve()
	out, err := exec.Command(pythons[i], "-W", "ignore", "-c", readFeed, base+"/feed.atom").CombinedOutput()
	var got struct {
		Error, Version, Title string
		Links, Tags, Posts    []string
	}
	if err != nil || json.Unmarshal(out, &got) != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var posts []string
	for _, post := range slices.Concat(f.Rounds[2].Posts, f.Rounds[0].Posts) {
		posts = append(posts, sanitize.Text(post.Text))
	}
	if got.Error != "" || got.Version != "atom10" || got.Title != f.Federation.Name || !slices.Equal(got.Tags, []string{"li", "ol"}) ||
		!slices.Equal(got.Links, []string{base + "/round/2", base + "/round/0"}) || !slices.Equal(got.Posts, posts) {
		t.Errorf("feedparser read %+q", got)
	}
}

// fillPlausibly fills the bulletin with a plausible twenty minutes, up to now.
func fillPlausibly(f *fixture) {
	f.abort(record.Opening)
	f.abort(record.Opening)
	for n := range 45 {
		var texts []string
		for i := range n * n % 7 {
			texts = append(texts, fmt.Sprintf("Older post %d.", i))
		}
		switch n {
		case 41, 43:
			texts = nil
		case 42:
			texts = []string{"Os relatórios de inspeção da barragem foram assinados sem visita ao local.", "اسألوا عن محضر الاجتماع الثاني، لا الأول."}
		case 44:
			texts = []string{
				"The harbour tender was decided two weeks before it opened. Ask who had dinner on the 14th.",
				"Ward 6 has had one nurse on nights since October. The rota shown to inspectors is not the one we work.",
				"Ask for the second set of minutes.",
			}
		}
		r := f.Record(texts...)
		r.Closed, r.Participants = time.Now().Add(time.Duration(n-44)*f.Federation.Period), 41000+n*150+n*n*37%900
		if n == 41 {
			r.Outcome = record.Overfull
		}
		f.add(r, 1, 2, 4, 5, 6, 7)
	}
}

func TestBrowser(t *testing.T) {
	slowtest.Mark(t)
	ctx := browsertest.Open(t)
	f := newFixture(t)
	fillPlausibly(f)
	base := f.serve()
	visit := func(path string) { browsertest.Do(t, ctx, chromedp.Navigate(base+path)) }
	shown := func(text string) {
		t.Helper()
		if !strings.Contains(browsertest.Eval[string](t, ctx, "document.body.innerText"), text) {
			t.Errorf("the page does not show %q", text)
		}
	}
	visit("/")
	browsertest.Screenshots(t, ctx, "bulletin")

	// A new round arrives by itself, and what it holds stays text.
	f.publish(hostile...)
	browsertest.Do(t, ctx, chromedp.WaitVisible(chromedp.CSS("#r47p1")))
	shown(hostile[0])
	shown("invoice <U+202E>fdp.exe")
	if browsertest.Eval[bool](t, ctx, `document.title == "owned" || !!document.querySelector(".post *")`) {
		t.Error("a post became markup")
	}
	if !browsertest.Eval[bool](t, ctx, `performance.getEntriesByType("resource").every(r => r.name.startsWith(location.origin + "/"))`) {
		t.Error("the page loads something from elsewhere")
	}
	browsertest.Screenshots(t, ctx, "hostile")

	// But nothing moves under someone who has scrolled down.
	browsertest.Eval[bool](t, ctx, "scrollTo(0, 600), true")
	f.publish("later")
	browsertest.Do(t, ctx, chromedp.WaitVisible(chromedp.CSS("#fresh")), chromedp.WaitNotPresent(chromedp.CSS("#r48p1")))
	browsertest.Eval[bool](t, ctx, "scrollTo(0, 0), true")
	browsertest.Do(t, ctx, chromedp.WaitVisible(chromedp.CSS("#r48p1")))

	// Without scripts: search, follow a permanent link, and on to its round.
	scripts := func(on bool) {
		if _, err := chromedp.Call(ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: !on}); err != nil {
			t.Fatal(err)
		}
	}
	scripts(false)
	visit("/")
	follow := func(selector, screenshot string) {
		t.Helper()
		if _, err := chromedp.RunResponse(ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
			t.Fatal(err)
		}
		shown("one nurse on nights")
		scripts(true) // for axe-core: the page has none of its own
		browsertest.Screenshots(t, ctx, screenshot)
		scripts(false)
	}
	browsertest.Do(t, ctx, chromedp.SendKeys(chromedp.CSS("input[name=q]"), "Nurse"))
	follow("form button", "search")
	follow("a.permalink", "post")
	follow(".pager a", "round")

	// A language, once chosen, lasts from page to page.
	follow("a[lang=ar]", "round-ar")
	browsertest.Do(t, ctx, chromedp.SendKeys(chromedp.CSS("input[name=q]"), "Nurse"))
	follow("form button", "search-ar")
	follow("a.permalink", "post-ar")
	if !browsertest.Eval[bool](t, ctx, `document.dir == "rtl" && document.cookie == ""`) {
		t.Error("the language was lost, or kept in a cookie")
	}
	scripts(true)
	for _, code := range []string{"ar", "es", "fr", "ru"} {
		visit("/?before=45&lang=" + code)
		browsertest.Screenshots(t, ctx, "bulletin-"+code)
	}
	visit("/nothing")
	browsertest.Screenshots(t, ctx, "error")
}
