package web

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/internal/ui/atom"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

// The feed has one entry for each round with posts. An entry for each post would mean thousands
// a round. Links are relative, because a mirror does not know its own address, and the Host header
// cannot be trusted.

const (
	swollenSize = 2 * record.MaxText // a post is swollen if its escaped size is more
	maxSwollen  = 512 << 10          // bytes of swollen posts in the feed
)

// escapedSize is the most that a text takes in the feed, where it is spelled out and then escaped
// twice. That can be 30 bytes for one. It takes less in a page.
func escapedSize(text string) int {
	text = sanitize.Text(text)
	size := len(text)
	for _, special := range []string{"<", ">", "&", "'", `"`, "+"} {
		size += strings.Count(text, special) * len("amp;#34;")
	}
	return size
}

// leaveOutSwollen counts the swollen posts that there is no room for among those that are not shown.
// It leaves the others alone, so that swollen posts cannot push them out.
func (c *timelineItem) leaveOutSwollen(room *int) {
	shown := len(c.Shown)
	c.Shown = slices.DeleteFunc(c.Shown, func(post numberedPost) bool {
		size := escapedSize(post.Text)
		swollen := size > swollenSize
		if swollen {
			*room -= size
		}
		return swollen && *room < 0
	})
	c.More += shown - len(c.Shown)
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func (s *site) feed(*http.Request) (reply, error) {
	revision := s.archive.Revision()
	items, _, err := s.timeline(s.archive.NextRound(), feedLimits, matchAll)
	if err != nil {
		return reply{}, err
	}
	feed := atom.New(s.fed().ID(), s.fed().Name, "/feed.atom", "/")
	room := maxSwollen
	for _, c := range withPosts(items) {
		c.leaveOutSwollen(&room)
		var html strings.Builder
		if err := english.templates.ExecuteTemplate(&html, "entry", c); err != nil {
			return reply{}, err
		}
		leaf, err := s.leaf(c.Number)
		if err != nil {
			return reply{}, err
		}
		// A feed reader replaces an entry, and so drops a withheld text, only if this is later than it was.
		updated := c.Closed
		if at := s.archive.Rewritten(c.Number); !at.IsZero() {
			updated = later(at, c.Closed.Add(time.Second))
		}
		title := english.Say("round", c.Number) + ": " + english.Say("site.postcount", english.formatNumber(c.Posts))
		feed.Add(tlog.RecordHash(leaf), title, updated, fmt.Sprintf("/round/%d", c.Number), html.String())
	}
	if s.archive.Revision() != revision {
		return reply{}, errBusy // an entry might have its old text and its new time
	}
	b, err := feed.Marshal()
	return newReply(atom.ContentType, "public, max-age=15", b), err
}
