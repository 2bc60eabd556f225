package web

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ui/plain"
	"github.com/lanternwall/lanternwall/record"
)

var (
	//go:embed assets/pages.html
	pagesHTML string
	//go:embed assets/bulletin.css
	bulletinCSS string
	//go:embed assets/live.js
	liveJS string
)

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"plain":  plain.Text,
	"number": grouped,
	"count":  count,
	"iso":    func(t time.Time) string { return t.UTC().Format(time.RFC3339) },
	"when":   func(t time.Time) string { return t.UTC().Format("2 Jan 2006, 15:04:05 UTC") },
}).Parse(pagesHTML))

// grouped writes n with commas between the thousands.
func grouped(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", grouped(n/1000), n%1000)
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return grouped(n) + " " + noun
}

// A page is what the templates are given. Each uses the fields it needs.
type page struct {
	Federation *federation.Federation
	Options
	Title string

	// A stretch of the timeline, from Newest back to Oldest.
	Cards          []card
	Newest, Oldest uint64
	Query          string
	Charts         []chart
	Summary        record.Summary // of Newest
	Live, Overdue  bool
	Next           uint64 // the round after Newest, or after Card's

	// One round.
	Card    card
	Digest  string
	Servers []signer
	HasNext bool

	Message string
}

type signer struct {
	federation.Server
	Signed bool
}

func (s *site) render(name, cache string, p page) (reply, error) {
	p.Federation, p.Options = s.fed(), s.Options
	var b bytes.Buffer
	err := templates.ExecuteTemplate(&b, name, p)
	return reply{"text/html; charset=utf-8", cache, b.Bytes()}, err
}

func (s *site) errorPage(p problem) reply {
	rep, err := s.render("error", never, page{Title: http.StatusText(p.Status), Message: p.Message})
	if err != nil {
		return plainError(p)
	}
	return rep
}

func asset(contentType, body string) endpoint {
	rep := reply{contentType, hourly, []byte(body)}
	return func(*http.Request) (reply, error) { return rep, nil }
}

// before reads where a page of the timeline starts: by default, at the present.
func (s *site) before(r *http.Request) (uint64, error) {
	next, value := s.source.Next(), r.URL.Query().Get("before")
	if value == "" {
		return next, nil
	}
	n, ok := parseNumber(value)
	if !ok || n == 0 {
		return 0, errNoSuchThing
	}
	return min(n, next), nil
}

func (s *site) front(r *http.Request) (reply, error) {
	before, err := s.before(r)
	if err != nil {
		return reply{}, err
	}
	p := page{Next: before, Live: !r.URL.Query().Has("before")}
	if p.Cards, p.Oldest, err = s.timeline(before, frontReach, everything); err != nil {
		return reply{}, err
	}
	recent, err := s.summaries(before, chartRounds)
	if err != nil {
		return reply{}, err
	}
	if len(recent) > 0 {
		p.Summary, p.Newest = recent[0], recent[0].Number
		p.Overdue = p.Live && time.Since(p.Summary.Closed) > max(4*s.fed().Period, 30*time.Second)
		p.Charts = []chart{
			newChart("Crowd", recent, func(s record.Summary) int { return s.Participants }),
			newChart("Posts", recent, func(s record.Summary) int { return s.Posts }),
		}
	}
	return s.render("front", briefly, p)
}

// search finds the posts that hold every word of the query, in any case.
func (s *site) search(r *http.Request) (reply, error) {
	const maxWords = 8
	query := strings.TrimSpace(r.URL.Query().Get("q"))
	words := strings.Fields(strings.ToLower(query))
	if record.CheckText(query) != nil || len(words) > maxWords {
		return reply{}, problem{http.StatusBadRequest, fmt.Sprintf("Search for 1 to %d words, no longer together than a post.", maxWords)}
	}
	before, err := s.before(r)
	if err != nil {
		return reply{}, err
	}
	cards, oldest, err := s.timeline(before, searchReach, func(text string) bool {
		text = strings.ToLower(text)
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
	})
	if err != nil {
		return reply{}, err
	}
	// What someone looks for is not for shared caches.
	return s.render("search", never, page{Title: "Search", Query: query, Cards: withPosts(cards), Newest: max(before, 1) - 1, Oldest: oldest})
}

func (s *site) pageFor(r *http.Request) (page, error) {
	n, ok := parseNumber(r.PathValue("number"))
	if !ok {
		return page{}, errNoSuchThing
	}
	round, err := s.round(n)
	if err != nil {
		return page{}, err
	}
	p := page{
		Title: fmt.Sprintf("Round %d", n), Card: newCard(round, everything, len(round.Posts)), Digest: round.Digest(s.fed()),
		Oldest: max(n, 1) - 1, Next: n + 1, HasNext: n+1 < s.source.Next(),
	}
	signers := round.Signers()
	for i, server := range s.fed().At(n).Servers {
		p.Servers = append(p.Servers, signer{server, slices.Contains(signers, i+1)})
	}
	return p, nil
}

func (s *site) roundPage(r *http.Request) (reply, error) {
	p, err := s.pageFor(r)
	if err != nil {
		return reply{}, err
	}
	if !p.HasNext {
		return s.render("round", briefly, p)
	}
	return s.render("round", awhile, p)
}

func (s *site) postPage(r *http.Request) (reply, error) {
	p, err := s.pageFor(r)
	if err != nil {
		return reply{}, err
	}
	i, ok := parseNumber(r.PathValue("post"))
	if !ok || i < 1 || i > uint64(len(p.Card.Shown)) {
		return reply{}, errNoSuchThing
	}
	p.Title, p.Card.Shown = fmt.Sprintf("Post %d of round %d", i, p.Card.Number), p.Card.Shown[i-1:i]
	return s.render("post", awhile, p)
}
