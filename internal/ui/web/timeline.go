package web

import (
	"slices"

	"github.com/lanternwall/lanternwall/record"
)

// scanLimits bound what one request reads from the archive. Leaves are small and
// say which rounds have posts, so a quiet day is crossed without reading any round in full.
type scanLimits struct {
	leaves   int // rounds looked at
	opened   int // rounds read in full
	posts    int // in those rounds, stopping after the round that reaches this
	shown    int // of those posts, likewise
	perRound int // posts shown of one round

	sampled bool // a round is sampled even if all its posts fit, so that nobody can put one first
}

var (
	frontLimits  = scanLimits{leaves: 480, opened: 12, posts: 15_000, shown: 100, perRound: 25, sampled: true}
	feedLimits   = scanLimits{leaves: 2880, opened: 100, posts: 5_000, shown: 5_000, perRound: 2_000}
	searchLimits = scanLimits{leaves: 2880, opened: 500, posts: 50_000, shown: 100, perRound: 100}
)

// A timelineItem is a round with posts, or a run of rounds that have no posts and the same outcome.
type timelineItem struct {
	record.Summary               // of the newest, in a run
	First          uint64        // the oldest round of a run
	Round          *record.Round // without its lists; nil for a run
	Shown          []numberedPost
	More           int // posts that matched and are not shown
}

type numberedPost struct {
	Round uint64
	Index int // from 1, in the record's order
	record.Post
}

// A matcher picks posts by their number in the round, or by their text.
type matcher func(number int, text []byte) bool

func matchAll(int, []byte) bool { return true }

// item reads round n, and keeps up to limit of the posts that match.
func (s *site) item(n uint64, match matcher, limit int) (timelineItem, error) {
	var shown []numberedPost
	more := 0
	c, err := s.scanItem(n, func(number int, post storedPost) {
		switch {
		case !match(number, post.text):
		case len(shown) < limit:
			shown = append(shown, numberedPost{n, number, post.forPage()})
		default:
			more++
		}
	})
	c.Shown, c.More = shown, more
	return c, err
}

// scanItem reads round n, and leaves its posts to visit.
func (s *site) scanItem(n uint64, visit postVisitor) (timelineItem, error) {
	c := timelineItem{First: n}
	r, err := s.round(n, visit)
	if err != nil {
		return timelineItem{}, err
	}
	c.Summary = record.Summary{
		Number: n, Outcome: r.Outcome, Closed: r.Closed,
		Participants: r.Participants, Convicted: len(r.Convicted), Posts: r.count,
	}
	c.Round, r.Convicted, r.Next = r.Round, nil, record.Terms{}
	return c, nil
}

// summaries returns up to count rounds before the given one, newest first.
func (s *site) summaries(before uint64, count int) ([]record.Summary, error) {
	count = int(min(uint64(count), before))
	leaves, err := s.archive.Leaves(before-uint64(count), count)
	if err != nil {
		return nil, err
	}
	summaries := make([]record.Summary, len(leaves))
	for i, leaf := range leaves {
		if summaries[i], err = record.Summarize(leaf); err != nil {
			return nil, err
		}
	}
	slices.Reverse(summaries)
	return summaries, nil
}

// timeline walks back from the round before the given one, as far as limit
// allows. It returns the items, newest first, and the last round it looked at.
func (s *site) timeline(
	before uint64, limit scanLimits, match matcher,
) (items []timelineItem, oldest uint64, err error) {
	summaries, err := s.summaries(before, limit.leaves)
	if err != nil {
		return nil, 0, err
	}
	for _, summary := range summaries {
		if limit.opened <= 0 || limit.posts <= 0 || limit.shown <= 0 {
			break
		}
		oldest = summary.Number
		last := len(items) - 1
		switch {
		case summary.Posts > 0:
			read := s.item
			if limit.sampled || summary.Posts > limit.perRound {
				read = s.sample
			}
			c, err := read(summary.Number, match, limit.perRound)
			if err != nil {
				return nil, 0, err
			}
			limit.opened, limit.posts, limit.shown = limit.opened-1, limit.posts-c.Posts, limit.shown-len(c.Shown)
			items = append(items, c)
		case last >= 0 && items[last].Round == nil && items[last].Outcome == summary.Outcome:
			items[last].First = summary.Number
		default:
			items = append(items, timelineItem{Summary: summary, First: summary.Number})
		}
	}
	return items, oldest, nil
}

// withPosts keeps the items that have something to show.
func withPosts(items []timelineItem) []timelineItem {
	return slices.DeleteFunc(items, func(c timelineItem) bool { return len(c.Shown) == 0 })
}

// A chart has a bar for each of the newest rounds, the newest on the right, in
// a box of chartRounds by chartHeight units.
type chart struct {
	Title string // the name of a sentence
	Peak  int
	Bars  []bar
}

type bar struct {
	X, Y, Height, Value int
	Round               uint64
	Aborted             bool
}

const chartRounds, chartHeight = 40, 100

func newChart(title string, summaries []record.Summary, value func(record.Summary) int) chart {
	c := chart{Title: title}
	for _, s := range summaries {
		c.Peak = max(c.Peak, value(s))
	}
	for i, s := range summaries {
		aborted := s.Outcome != record.Published
		height := value(s) * chartHeight / max(c.Peak, 1)
		if aborted || value(s) > 0 {
			height = max(height, 6) // still visible
		}
		c.Bars = append(c.Bars, bar{chartRounds - 1 - i, chartHeight - height, height, value(s), s.Number, aborted})
	}
	return c
}
