package desk

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func (f *fixture) onDisk(text string) (found bool) {
	filepath.WalkDir(f.dir, func(path string, _ fs.DirEntry, _ error) error {
		b, _ := os.ReadFile(path)
		found = found || bytes.Contains(b, []byte(text))
		return nil
	})
	return found
}

func TestAWithheldTextLeavesAndComesBack(t *testing.T) {
	slowtest.Mark(t)
	const text = "Qxzebediah lives here"
	f, place := newFixture(t, text, "the tip"), archive.Place{Round: 0, Post: 1}
	f.note(text, "", "asked the lawyer")
	must.Get(operator.Withhold(t.Context(), f.dir, place, "a home address"))
	f.until("the text to leave the disk", func() bool { return !f.onDisk("ebediah") })
	f.get("/search?q=lives").is(200, "No post matches")
	f.get("/starred").is(200, "is withheld", "asked the lawyer", `href="/round/0/post/1"`)

	must.Get(operator.Restore(f.dir, place))
	f.until("the text to come back", func() bool { return len(f.export("q=lives")) == 1 })

	f.stop()
	must.Get(operator.Withhold(t.Context(), f.dir, place, "a home address"))
	if err := Erase(f.dir, place); err != nil || f.onDisk("ebediah") {
		t.Errorf("a stopped desk keeps the text: %v", err)
	}
	if empty := t.TempDir(); Erase(empty, place) != nil || len(must.Get(os.ReadDir(empty))) > 0 {
		t.Error("it made an index in a folder that is no desk's")
	}
}

func TestTheIndexIsMadeAgainEvenFromADamagedArchive(t *testing.T) {
	slowtest.Mark(t)
	f := newFixture(t, "the first tip")
	for range 40 {
		must.Get(0, f.rounds.Append(f.log.Publish("a later tip")))
	}
	f.publish()
	f.mark("star", "the first tip")
	before := f.export("q=tip")
	f.stop()
	for file, text := range map[string]string{"archive/rounds": "first", "index/index.db": "later"} {
		path := filepath.Join(f.dir, file)
		must.Get(0, os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path)), []byte(text), []byte("wrong")), 0o600))
	}
	f.start(Options{Reindex: true})
	f.until("both texts", func() bool { return len(f.export("q=tip")) == 2 })
	for i, post := range f.export("q=tip") {
		if post.Proof = before[i].Proof; post != before[i] {
			t.Errorf("got %+v, want %+v", post, before[i])
		}
	}
}

func TestItReplacesNoNotebookAndTakesNoWeakToken(t *testing.T) {
	f := newFixture(t, "the tip")
	notes, token := filepath.Join(f.dir, notebookFile), filepath.Join(f.dir, tokenFile)
	must.Get(0, os.MkdirAll(filepath.Join(notes, "in the way"), 0o700))
	f.note("the tip", "", "a long thought").is(500, "has changed nothing", ">a long thought</textarea>")
	f.get("/starred").is(200, "!the tip")
	f.stop()

	refuses := func(want string) {
		t.Helper()
		if _, err := f.open(Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("%v; want %q", err, want)
		}
		os.RemoveAll(notes)
	}
	refuses("from a backup")
	os.Symlink("gone", notes)
	refuses("from a backup")
	for content, want := range map[string]string{"": "from a backup", `{"version":1,"marks":{"00":{}}}`: "from a backup", `{"version":2}`: "newer"} {
		os.WriteFile(notes, []byte(content), 0o600)
		refuses(want)
	}
	os.WriteFile(token, []byte("\n"), 0o600)
	refuses("too short")
	os.Remove(token)
	f.start(Options{})
	f.get("/").is(401) // with the old token's cookie
}
