package web

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/archive"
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
