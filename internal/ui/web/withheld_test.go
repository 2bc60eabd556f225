package web

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/atom"
)

func TestAWithheldPostIsANoticeEverywhere(t *testing.T) {
	f := newFixture(t)
	f.publish("fair", "unlawful")
	f.archive.Append(f.Without(f.Publish("unheard"), "a liar's words", 1))
	if err := f.archive.Withhold(archive.Withheld{{Round: 0, Post: 2}: "By order <b>7\u202e"}); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"/", "/round/0", "/round/0/post/2", "/feed.atom", "/api/v1/rounds/0"} {
		f.wants(path, "By order", "!<b>7", "!\u202e", "!unlawful")
	}
	f.wants("/api/v1/rounds/0.bin", "By order", "!unlawful")
	f.wants("/round/1", "lacks this post", "!liar")
	f.wants("/search?q=unlaw", "!unlawful", "!/round/0")
	f.wants("/search?q=fair", "/round/0/post/1")
}

// A feed reader keeps the entry that it has, unless the new one is later.
func TestTheFeedSaysWhenAnEntryHasLostOrRegainedAText(t *testing.T) {
	f := newFixture(t)
	f.publish("fair", "unlawful")
	f.publish("later")
	read := func() (feed atom.Feed) {
		f.handler = Handler(f.archive.Federation, f.archive, Options{}) // without the last second's reply
		must.Get(0, xml.Unmarshal(f.get("/feed.atom").Body.Bytes(), &feed))
		return feed
	}
	before := read()
	must.Get(0, f.archive.Withhold(archive.Withheld{{Round: 0, Post: 2}: "why"}))
	withheld := read()
	if !withheld.Entries[1].Updated.After(before.Entries[1].Updated) || withheld.Entries[0] != before.Entries[0] ||
		withheld.Updated.Before(withheld.Entries[1].Updated) {
		t.Errorf("the feed was %v, and is %v", before, withheld)
	}
	time.Sleep(20 * time.Millisecond) // a file's time is coarse
	must.Get(0, errors.Join(f.archive.Withhold(nil), f.archive.Fill(f.Rounds[0])))
	if back := read(); back.Entries[1].Content != before.Entries[1].Content || !back.Entries[1].Updated.After(withheld.Entries[1].Updated) {
		t.Errorf("the feed was %v, and is %v", withheld, back)
	}

	f.handler = Handler(f.archive.Federation, changingArchive{f.archive}, Options{})
	if got := f.get("/feed.atom"); got.Code != http.StatusServiceUnavailable {
		t.Errorf("a post was withheld while the feed was made, and it is %s", got.Body)
	}
}

// A changingArchive withholds a post between the reading of a round and of its time.
type changingArchive struct{ *archive.Archive }

func (a changingArchive) Rewritten(n uint64) time.Time {
	must.Get(0, a.Withhold(archive.Withheld{{Round: n, Post: 1}: "why"}))
	return a.Archive.Rewritten(n)
}

func TestContactAndIndexing(t *testing.T) {
	f := newFixture(t)
	f.publish("one")
	for _, index := range []bool{false, true} {
		f.handler = Handler(f.archive.Federation, f.archive, Options{Contact: "abuse@wall.example", AllowIndexing: index})
		for _, path := range []string{"/", "/round/0", "/round/0/post/1", "/search?q=one", "/nothing"} {
			f.wants(path, "abuse@wall.example", map[bool]string{false: "noindex", true: "!noindex"}[index])
		}
		if tag := f.get("/api/v1/rounds/0").Header().Get("X-Robots-Tag"); strings.Contains(tag, "noindex") == index {
			t.Errorf("with index %v the header is %q", index, tag)
		}
	}
}
