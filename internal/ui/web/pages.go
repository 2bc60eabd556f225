package web

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ui/plain"
	"github.com/lanternwall/lanternwall/internal/ui/words"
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

const htmlType = "text/html; charset=utf-8"

// An edition is the site in one language. Nothing about a reader is kept, so a
// language that they chose is carried along in each link.
type edition struct {
	*words.Language
	templates *template.Template
}

type choice struct {
	code     string
	explicit bool // it is in the address, and not only the browser's preference
}

var editions = func() map[choice]*edition {
	all := make(map[choice]*edition)
	for _, l := range words.Languages {
		all[choice{l.Code, false}], all[choice{l.Code, true}] = newEdition(l, ""), newEdition(l, l.Code)
	}
	return all
}()

// original is the English edition, which also words the feed and the API's errors.
var original = editions[choice{words.Languages[0].Code, false}]

func newEdition(l *words.Language, carried string) *edition {
	e := &edition{Language: l}
	e.templates = template.Must(template.New("").Funcs(template.FuncMap{
		"plain":   plain.Text,
		"say":     l.Say,
		"number":  e.grouped,
		"why":     func(o record.Outcome) string { return l.Say(reasons[o]) },
		"iso":     func(t time.Time) string { return t.UTC().Format(time.RFC3339) },
		"when":    func(t time.Time) string { return t.UTC().Format(l.Say("site.time")) },
		"carried": func() string { return carried },
		// link makes an address from a path, and pairs of names and values.
		"link": func(path string, pairs ...any) string {
			query := url.Values{}
			for pair := range slices.Chunk(pairs, 2) {
				query.Set(fmt.Sprint(pair[0]), fmt.Sprint(pair[1]))
			}
			if carried != "" {
				query.Set("lang", carried)
			}
			return (&url.URL{Path: path, RawQuery: query.Encode()}).String()
		},
	}).Parse(pagesHTML))
	return e
}

var reasons = map[record.Outcome]string{
	record.Opening: "site.why.opening", record.TooFew: "site.why.few", record.Overfull: "site.why.full",
	record.GaveUp: "site.why.slow", record.Stalled: "site.why.stalled", record.Voided: "site.why.voided",
}

// editionFor goes by the address, or else by the browser's list, which is in order of preference.
func editionFor(r *http.Request) *edition {
	if e := editions[choice{r.URL.Query().Get("lang"), true}]; e != nil {
		return e
	}
	for tag := range strings.SplitSeq(strings.ToLower(r.Header.Get("Accept-Language")), ",") {
		tag, _, _ = strings.Cut(strings.TrimSpace(tag), ";")
		code, _, _ := strings.Cut(tag, "-")
		if e := editions[choice{code, false}]; e != nil {
			return e
		}
	}
	return original
}

// grouped writes n with its thousands set apart.
func (e *edition) grouped(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return e.Say("site.thousands", e.grouped(n/1000), fmt.Sprintf("%03d", n%1000))
}

// A page is what the templates are given. Each uses the fields it needs.
type page struct {
	Federation *federation.Federation
	Options
	Title        string
	Language     *words.Language
	Translations []translation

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

// A translation is the same page in one of the languages.
type translation struct {
	*words.Language
	Link string
}

type signer struct {
	federation.Server
	Signed bool
}

func (s *site) render(r *http.Request, name, cache string, p page) (reply, error) {
	e, query := editionFor(r), r.URL.Query()
	maps.DeleteFunc(query, func(name string, _ []string) bool { return name != "q" && name != "before" })
	p.Federation, p.Options, p.Language = s.fed(), s.Options, e.Language
	for _, l := range words.Languages {
		query.Set("lang", l.Code)
		p.Translations = append(p.Translations, translation{l, "?" + query.Encode()})
	}
	var b bytes.Buffer
	err := e.templates.ExecuteTemplate(&b, name, p)
	return reply{htmlType, cache, b.Bytes()}, err
}

func (s *site) errorPage(r *http.Request, p problem) reply {
	rep, err := s.render(r, "error", never, page{Title: editionFor(r).Say("site.error", p.Status), Message: p.Message})
	if err != nil {
		return plainError(r, p)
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
			newChart("crowd", recent, func(s record.Summary) int { return s.Participants }),
			newChart("site.posts", recent, func(s record.Summary) int { return s.Posts }),
		}
	}
	return s.render(r, "front", briefly, p)
}

// search finds the posts that hold every word of the query, in any case.
func (s *site) search(r *http.Request) (reply, error) {
	const maxWords = 8 // as the sentence below says
	query := strings.TrimSpace(r.URL.Query().Get("q"))
	terms := strings.Fields(strings.ToLower(query))
	if record.CheckText(query) != nil || len(terms) > maxWords {
		return reply{}, problem{http.StatusBadRequest, "site.error.search"}
	}
	before, err := s.before(r)
	if err != nil {
		return reply{}, err
	}
	cards, oldest, err := s.timeline(before, searchReach, func(text string) bool {
		text = strings.ToLower(text)
		return !slices.ContainsFunc(terms, func(word string) bool { return !strings.Contains(text, word) })
	})
	if err != nil {
		return reply{}, err
	}
	// What someone looks for is not for shared caches.
	return s.render(r, "search", never, page{Title: editionFor(r).Say("site.search"), Query: query, Cards: withPosts(cards), Newest: max(before, 1) - 1, Oldest: oldest})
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
		Title: editionFor(r).Say("round", n), Card: newCard(round, everything, len(round.Posts)), Digest: round.Digest(s.fed()),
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
		return s.render(r, "round", briefly, p)
	}
	return s.render(r, "round", awhile, p)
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
	p.Title, p.Card.Shown = editionFor(r).Say("site.post", i, p.Card.Number), p.Card.Shown[i-1:i]
	return s.render(r, "post", awhile, p)
}
