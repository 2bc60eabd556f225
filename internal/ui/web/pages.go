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

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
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

// A locale is the site in one language. Nothing about a reader is kept, so a
// language that they chose is carried along in each link.
type locale struct {
	*words.Language
	templates *template.Template
}

type localeKey struct {
	code     string
	explicit bool // the language is in the URL, and not only the browser's preference
}

var locales = func() map[localeKey]*locale {
	all := make(map[localeKey]*locale)
	for _, l := range words.Languages {
		all[localeKey{l.Code, false}], all[localeKey{l.Code, true}] = newLocale(l, ""), newLocale(l, l.Code)
	}
	return all
}()

// english is the locale of the original text. It is also used for the feed and the API's errors.
var english = locales[localeKey{words.Languages[0].Code, false}]

func newLocale(l *words.Language, chosenLanguage string) *locale {
	e := &locale{Language: l}
	e.templates = template.Must(template.New("").Funcs(template.FuncMap{
		"plain":          sanitize.Text,
		"say":            l.Say,
		"number":         e.formatNumber,
		"why":            func(o record.Outcome) string { return l.Say(reasons[o]) },
		"iso":            func(t time.Time) string { return t.UTC().Format(time.RFC3339) },
		"when":           func(t time.Time) string { return t.UTC().Format(l.Say("site.time")) },
		"chosenLanguage": func() string { return chosenLanguage },
		// link makes an address from a path, and pairs of names and values.
		"link": func(path string, pairs ...any) string {
			query := url.Values{}
			for pair := range slices.Chunk(pairs, 2) {
				query.Set(fmt.Sprint(pair[0]), fmt.Sprint(pair[1]))
			}
			if chosenLanguage != "" {
				query.Set("lang", chosenLanguage)
			}
			return (&url.URL{Path: path, RawQuery: query.Encode()}).String()
		},
	}).Parse(pagesHTML))
	return e
}

var reasons = map[record.Outcome]string{
	record.Opening: "site.why.opening", record.TooFew: "site.why.few", record.Overfull: "site.why.full",
	record.GaveUp: "site.why.slow", record.Stalled: "site.why.stalled", record.Voided: "site.why.voided",
	record.RootsLost: "site.why.lost",
}

// localeFor goes by the address, or else by the browser's list, which is in order of preference.
func localeFor(r *http.Request) *locale {
	if e := locales[localeKey{r.URL.Query().Get("lang"), true}]; e != nil {
		return e
	}
	for tag := range strings.SplitSeq(strings.ToLower(r.Header.Get("Accept-Language")), ",") {
		tag, _, _ = strings.Cut(strings.TrimSpace(tag), ";")
		code, _, _ := strings.Cut(tag, "-")
		if e := locales[localeKey{code, false}]; e != nil {
			return e
		}
	}
	return english
}

// formatNumber writes n with its thousands set apart.
func (e *locale) formatNumber(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return e.Say("site.thousands", e.formatNumber(n/1000), fmt.Sprintf("%03d", n%1000))
}

// A page is what the templates are given. Each uses the fields it needs.
type page struct {
	Federation *federation.Federation
	Options
	Title        string
	Language     *words.Language
	Translations []translation

	// A stretch of the timeline, from Newest back to Oldest.
	Items          []timelineItem
	Newest, Oldest uint64
	Query          string
	Charts         []chart
	Summary        record.Summary // of Newest
	Live, Overdue  bool
	InDoubt        bool   // there may be newer rounds
	Next           uint64 // the round after Newest, or after Item's

	// One round.
	Item    timelineItem
	Digest  string
	Servers []signer
	HasNext bool
	From    int // the first post of the page that this one links to, or 0 for the round's first page

	Message string
}

// NewsroomNames are shown as text, and never as links. Readers who were used to following a link
// from here would follow a lying server's, to a page that reads their post.
func (p page) NewsroomNames() (names []string) {
	if p.Newsrooms != nil {
		return p.Newsrooms()
	}
	for _, n := range p.Federation.Newsrooms {
		names = append(names, n.Name)
	}
	return names
}

// A translation is the same page in one of the languages.
type translation struct {
	*words.Language
	Link string
}

type signer struct {
	federation.ServerCard
	Signed bool
}

func (s *site) render(r *http.Request, name, cache string, p page) (reply, error) {
	e, query := localeFor(r), r.URL.Query()
	maps.DeleteFunc(query, func(name string, _ []string) bool { return name != "q" && name != "before" && name != "from" })
	p.Federation, p.Options, p.Language = s.fed(), s.Options, e.Language
	for _, l := range words.Languages {
		query.Set("lang", l.Code)
		p.Translations = append(p.Translations, translation{l, "?" + query.Encode()})
	}
	var b bytes.Buffer
	err := e.templates.ExecuteTemplate(&b, name, p)
	return newReply(htmlType, cache, b.Bytes()), err
}

func (s *site) errorPage(r *http.Request, p httpError) reply {
	title := localeFor(r).Say("site.error", p.Status)
	content := page{Title: title, Message: p.Message}
	if p == errBehind {
		content.InDoubt = true
		content.Next = s.archive.NextRound() // for a link to the rounds that are here
	}
	rep, err := s.render(r, "error", cacheNever, content)
	if err != nil {
		return plainError(r, p)
	}
	return rep
}

func asset(contentType, body string) endpoint {
	rep := newReply(contentType, cacheOneHour, []byte(body))
	return func(*http.Request) (reply, error) { return rep, nil }
}

// before reads where a page of the timeline starts: by default, at the present. If that is
// in doubt, it starts at the archive's end, unless the archive is empty.
func (s *site) before(r *http.Request) (uint64, error) {
	behind := s.checkUpToDate(r)
	next, value := s.archive.NextRound(), r.URL.Query().Get("before")
	if inDoubt(r) && next > 0 {
		behind = nil
	}
	if value == "" {
		return next, behind
	}
	n, ok := parseNumber(value)
	if !ok {
		return 0, errNumber
	}
	if n == 0 {
		return 0, errNotFound
	}
	if n > next {
		return next, behind
	}
	return n, nil
}

func (s *site) front(r *http.Request) (reply, error) {
	before, err := s.before(r)
	if err != nil {
		return reply{}, err
	}
	p := page{Next: before, Live: !r.URL.Query().Has("before"), InDoubt: inDoubt(r)}
	if p.Items, p.Oldest, err = s.timeline(before, frontLimits, matchAll); err != nil {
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
	return s.render(r, "front", cacheOneSecond, p)
}

// search finds the posts that hold every word of the query, however it is spelled.
func (s *site) search(r *http.Request) (reply, error) {
	const maxWords = 8 // as the sentence below says
	query := strings.TrimSpace(r.URL.Query().Get("q"))
	terms := strings.Fields(sanitize.Fold(query))
	if record.CheckText(query) != nil || len(terms) > maxWords {
		return reply{}, httpError{http.StatusBadRequest, "site.error.search"}
	}
	before, err := s.before(r)
	if err != nil {
		return reply{}, err
	}
	items, oldest, err := s.timeline(before, searchLimits, func(_ int, post []byte) bool {
		text := sanitize.Fold(string(post))
		return !slices.ContainsFunc(terms, func(word string) bool { return !strings.Contains(text, word) })
	})
	if err != nil {
		return reply{}, err
	}
	// What someone looks for is not for shared caches.
	return s.render(r, "search", cacheNever, page{
		Title: localeFor(r).Say("site.search"), Query: query, Items: withPosts(items),
		Newest: max(before, 1) - 1, Oldest: oldest, InDoubt: inDoubt(r),
	})
}

// pageFor has the first posts that match: one more than a page can show, at most.
func (s *site) pageFor(r *http.Request, match matcher) (page, error) {
	n, ok := parseNumber(r.PathValue("number"))
	if !ok {
		return page{}, errNotFound
	}
	item, err := s.item(n, match, postsPerPage+1)
	if err != nil {
		return page{}, err
	}
	leaf, err := s.leaf(n)
	if err != nil {
		return page{}, err
	}
	p := page{
		Title: localeFor(r).Say("round", n), Item: item,
		Digest: fmt.Sprintf("%x", [tlog.HashSize]byte(tlog.RecordHash(leaf))),
		Oldest: max(n, 1) - 1, Next: n + 1, HasNext: n+1 < s.archive.NextRound(),
	}
	signers := item.Round.Signers()
	for i, server := range s.fed().At(n).Servers {
		p.Servers = append(p.Servers, signer{server, slices.Contains(signers, i+1)})
	}
	return p, nil
}

// postsPerPage is the most posts on one page of a round.
const postsPerPage = 1000

// onePage returns the first of the posts: as many as fit on a page, which is fewer if they are swollen.
func onePage(posts []numberedPost) []numberedPost {
	count := 0
	for room := postsPerPage * swollenSize; count < min(len(posts), postsPerPage) && room > 0; count++ {
		room -= escapedSize(posts[count].Text)
	}
	return posts[:count]
}

func (s *site) roundPage(r *http.Request) (reply, error) {
	value := r.URL.Query().Get("from")
	from, ok := parseNumber(value)
	p, err := s.pageFor(r, func(number int, _ []byte) bool { return uint64(number) >= from })
	if err != nil {
		return reply{}, err
	}
	if value != "" {
		if !ok {
			return reply{}, errNumber
		}
		if from < 1 || from > uint64(p.Item.Posts) {
			return reply{}, errNotFound
		}
	}
	posts := p.Item.Shown
	p.Item.Shown = onePage(posts)
	if p.Item.More += len(posts) - len(p.Item.Shown); p.Item.More > 0 {
		p.From = posts[len(p.Item.Shown)].Index
	}
	if !p.HasNext {
		return s.render(r, "round", cacheOneSecond, p)
	}
	return s.render(r, "round", cacheFiveMinutes, p)
}

func (s *site) postPage(r *http.Request) (reply, error) {
	i, ok := parseNumber(r.PathValue("post"))
	p, err := s.pageFor(r, func(number int, _ []byte) bool { return number <= postsPerPage || uint64(number) == i })
	if err != nil {
		return reply{}, err
	}
	if !ok || i < 1 || i > uint64(p.Item.Posts) {
		return reply{}, errNotFound
	}
	if i > uint64(len(onePage(p.Item.Shown))) {
		p.From = int(i)
	}
	p.Title, p.Item.Shown = localeFor(r).Say("site.post", i, p.Item.Number), p.Item.Shown[min(i-1, postsPerPage):][:1]
	return s.render(r, "post", cacheFiveMinutes, p)
}
