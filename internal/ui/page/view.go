package page

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/plain"
	"github.com/lanternwall/lanternwall/record"
)

const (
	keptRounds = 20
	// keptPublished is how long the page remembers that a post, whose text it has
	// already forgotten, was published.
	keptPublished = 10 * time.Minute
)

// A view is what the page shows. It is kept in memory only.
type view struct {
	client *client.Client
	news   func(string)

	mu      sync.Mutex
	changed wait.Bell
	posts   []*post
	rounds  []*record.Record // oldest first
	spent   []int64          // the client's bytes so far, as each of them came
	said    string           // the last news
}

// state is what the page's script and the post command are sent.
type state struct {
	Name      string `json:"name"`
	Condition string `json:"condition"`
	Well      bool   `json:"well"`
	Proxied   bool   `json:"proxied"`
	Reads     bool   `json:"reads"`
	Crowd     int    `json:"crowd"`
	LeavesIn  int64  `json:"leavesIn"` // milliseconds in which a new post still makes the next round; 0 if unknown
	PerDay    int64  `json:"perDay"`   // bytes, estimated; 0 if unknown
	Newest    uint64 `json:"newest"`   // the number of the newest round, plus one
	Posts     []post `json:"posts"`
}

type post struct {
	ID    string      `json:"id"`
	Text  string      `json:"text"` // empty once published
	Stage client.Kind `json:"stage"`
	Steps []string    `json:"steps"` // its way so far, in words
}

func formatID(id client.PostID) string { return strconv.FormatUint(uint64(id), 16) }

// attach shows the posts that a client found in its folder.
func (v *view) attach(c *client.Client) {
	v.client = c
	for _, w := range c.Waiting() {
		v.posts = append(v.posts, &post{formatID(w.ID), plain.Text(w.Text), client.Queued, []string{"queued"}})
	}
}

func (v *view) apply(e client.Event) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch e.Kind {
	case client.Changed:
		if now, _ := condition(v.client.Status()); now != v.said {
			v.said = now
			v.news(now)
		}
	case client.Verified:
		status := v.client.Status()
		v.rounds, v.spent = append(v.rounds, e.Record), append(v.spent, status.Sent+status.Received)
		if len(v.rounds) > keptRounds {
			v.rounds, v.spent = slices.Delete(v.rounds, 0, 1), slices.Delete(v.spent, 0, 1)
		}
	default:
		v.advance(e)
	}
	v.changed.Ring()
}

func (v *view) advance(e client.Event) {
	i := slices.IndexFunc(v.posts, func(p *post) bool { return p.ID == formatID(e.Post) })
	if i < 0 {
		i, v.posts = len(v.posts), append(v.posts, &post{ID: formatID(e.Post)})
	}
	p := v.posts[i]
	p.Stage, p.Steps, p.Text = e.Kind, append(p.Steps, describe(e)), ""
	for _, w := range v.client.Waiting() {
		if w.ID == e.Post {
			p.Text = plain.Text(w.Text)
		}
	}
	if e.Kind == client.Published {
		time.AfterFunc(keptPublished, func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.posts = slices.DeleteFunc(v.posts, func(q *post) bool { return q == p })
			v.changed.Ring()
		})
	}
}

func describe(e client.Event) string {
	switch e.Kind {
	case client.Accepted:
		return "waiting for the next round"
	case client.Sent:
		return fmt.Sprintf("sending in round %d", e.Round)
	case client.Saved:
		return fmt.Sprintf("saved with %d receipts", len(e.Servers))
	case client.Published:
		return fmt.Sprintf("published in round %d", e.Round)
	case client.Retry:
		return fmt.Sprintf("retrying: not in round %d, because %s", e.Round, e.Why)
	}
	return string(e.Kind)
}

func condition(s client.Status) (sentence string, well bool) {
	switch {
	case s.Problem != nil:
		return s.Problem.Error(), false
	case s.Stalled:
		return "the federation is stalled: fewer than five servers are working, and posts wait until five are", false
	case s.Entry == 0:
		return "connecting", true
	case !s.Enrolled:
		return "enrolling", true
	}
	return fmt.Sprintf("connected through server %d", s.Entry), true
}

// state returns the state, and a channel that is closed when it is out of date.
func (v *view) state() (state, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	fed, status := v.client.Federation(), v.client.Status()
	s := state{Name: fed.Name, Proxied: status.Proxied, Reads: status.Reads, Crowd: status.Crowd, Posts: []post{}}
	s.Condition, s.Well = condition(status)
	for _, p := range v.posts {
		s.Posts = append(s.Posts, *p)
	}
	if !status.CutOff.IsZero() {
		s.LeavesIn = time.Until(status.CutOff.Add(-status.ClockError)).Milliseconds()
	}
	if n := len(v.rounds); n > 0 {
		s.Newest = v.rounds[n-1].Number + 1
	}
	// The first two rounds come together, as the client starts.
	if n := len(v.spent); n > 2 {
		s.PerDay = (v.spent[n-1] - v.spent[1]) / int64(n-2) * int64(24*time.Hour/fed.Period)
	}
	return s, v.changed.Next()
}

type round struct {
	Number uint64    `json:"number"`
	Closed time.Time `json:"closed"`
	Why    string    `json:"why"` // if it aborted
	Posts  []string  `json:"posts"`
}

// since returns the rounds, from this one on, that have something to show.
func (v *view) since(from uint64) []round {
	v.mu.Lock()
	defer v.mu.Unlock()
	rounds := []round{}
	for _, r := range v.rounds {
		if r.Number < from {
			continue
		}
		shown := round{r.Number, r.Closed, r.Outcome.Reason(), []string{}}
		for _, p := range r.Posts {
			shown.Posts = append(shown.Posts, plain.Text(p.Text))
		}
		if len(shown.Posts) > 0 || r.Outcome != record.Published && r.Outcome != record.Opening {
			rounds = append(rounds, shown)
		}
	}
	return rounds
}
