package site

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

//go:embed assets/pages.html
var pagesHTML string

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"plain": sanitize.Text,
	"link":  link,
	"proof": proofPath,
	"hash":  index.KeyOf,
	"iso":   func(t time.Time) string { return t.Format(time.RFC3339) },
	"when":  func(t time.Time) string { return t.Format("2 Jan 2006, 15:04 UTC") },
}).Parse(pagesHTML))

// link makes an address from a path, and pairs of names and values.
func link(path string, pairs ...string) string {
	values := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		values.Set(pair[0], pair[1])
	}
	return path + "?" + values.Encode()
}

const (
	postsPerPage = 50
	mostCounted  = 99              // of a saved search's new posts
	countTimeout = 3 * time.Second // for all the saved searches on a page
)

// A page is what the template is given.
type page struct {
	Bulletin, Title, Path string
	Typed                 string
	Problem               string
	Draft                 url.Values // a form that was refused

	Indexed, Copied uint64 // how many rounds
	Closed          time.Time
	Overdue         bool
	Missing         index.Places // the posts whose texts no search finds
	Seen            sight        // what "Mark as read" covers

	Posts  []Post
	Empty  string // what to say if there are none
	Onward string // the next page's address

	Searched   bool
	Saved      *savedSearch // this one, if it is saved
	SavedList  []savedSearch
	Feed       string
	ExportWhat string // the exports' query
	Copies     []index.Copy
}

// A sight names the [index.Extent] that a search's first page had.
type sight struct{ Rounds, Gaps string }

// nameOf returns an empty name for no gaps.
func nameOf(gaps index.Places) (name string) {
	if len(gaps) > 0 {
		name = index.KeyOf(fmt.Sprint(gaps)).String()[:16]
	}
	return name
}

type savedSearch struct {
	notebook.Search
	Typed string
	New   string // how many; empty for none
}

// A row is a post on a page.
type row struct {
	Post
	Anchor, Above string // its own, and that of the row before
	New           bool
	Editing       bool
	Draft         string
}

// Rows returns the page's posts.
func (p *page) Rows() (rows []row) {
	above := "posts"
	for _, post := range p.Posts {
		r := row{Post: post, Anchor: "t" + post.Key.String()[:24], Above: above, Draft: post.Note}
		r.New = p.Saved != nil && (post.Round >= p.Saved.Unread || p.Saved.Unseen.Has(post.Place()))
		if r.Editing = p.Draft.Has("note"); r.Editing {
			r.Draft = p.Draft.Get("note")
		}
		rows, above = append(rows, r), r.Anchor
	}
	return rows
}

// Behind reports whether the index lacks more than the round that has just come.
func (p *page) Behind() bool { return p.Indexed+1 < p.Copied }

// A filler puts one kind of content on a page.
type filler func(*http.Request, *page) error

// show answers with a page. If a form was refused, the page says why and keeps what was typed.
func (s server) show(w http.ResponseWriter, r *http.Request, fill filler, refused error) {
	fed := s.Archive.Federation()
	p := &page{Bulletin: fed.Name, Title: "Search", Path: r.URL.Path, Typed: typed(r), Draft: r.PostForm, Copied: s.Archive.NextRound()}
	var err error
	p.Indexed, p.Closed, err = s.Index.Next(r.Context())
	_, confirmed := s.confirmedRounds()
	p.Overdue = !confirmed || time.Since(p.Closed) > max(4*fed.Period, time.Minute)
	status := http.StatusOK
	if err = cmp.Or(refused, err, fill(r, p)); err != nil {
		status, p.Problem = s.explain(err)
	}
	s.render(w, status, "page", p)
}

func (s server) render(w http.ResponseWriter, status int, name string, data any) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	if templates.ExecuteTemplate(w, name, data) != nil {
		panic(http.ErrAbortHandler)
	}
}

func (s server) home(r *http.Request, p *page) error {
	ctx, cancel := context.WithTimeout(r.Context(), countTimeout)
	defer cancel()
	searches := s.Notebook.Read().Searches
	for _, typed := range slices.Sorted(maps.Keys(searches)) {
		p.SavedList = append(p.SavedList, s.countNew(ctx, typed, searches[typed]))
	}
	return s.search(r, p)
}

func (s server) countNew(ctx context.Context, typed string, saved notebook.Search) savedSearch {
	counted := savedSearch{Search: saved, Typed: typed}
	indexed, unknown := s.Index.Extent(ctx)
	switch posts, err := s.FindNew(ctx, typed, indexed, archive.Place{Round: saved.Unread}, saved.Unseen, mostCounted+1); {
	case cmp.Or(unknown, err) != nil:
		counted.New = "?"
	case len(posts) > mostCounted:
		counted.New = fmt.Sprint(mostCounted, "+")
	case len(posts) > 0:
		counted.New = strconv.Itoa(len(posts))
	}
	return counted
}

func (s server) search(r *http.Request, p *page) error {
	// This comes before the search, so that "Mark as read" covers no post that the search missed.
	indexed, unknown := s.Index.Extent(r.Context())
	p.Seen = sight{strconv.FormatUint(indexed.Next, 10), nameOf(indexed.Gaps)}
	if first := r.URL.Query(); first.Has("before") { // a later page shows nothing that has come since the first
		p.Seen = sight{cmp.Or(first.Get("seen"), "0"), first.Get("gaps")}
	}
	p.Missing = s.missing(indexed)
	posts, before, err := s.findPage(r, postsPerPage)
	if err != nil {
		return err
	}
	p.Posts, p.Searched, p.Empty = posts, true, "No post matches. Try fewer words, or a word’s beginning with a *."
	if p.Typed == "" {
		p.Title, p.Empty = "Newest posts", "No posts yet."
	}
	if before != "" {
		p.Onward = link("/search", "q", p.Typed, "before", before, "seen", p.Seen.Rounds, "gaps", p.Seen.Gaps)
	}
	if saved, ok := s.Notebook.Read().Searches[p.Typed]; ok {
		p.Saved = new(s.countNew(r.Context(), p.Typed, saved))
	}
	p.Feed, p.ExportWhat = link("/feed.atom", "q", p.Typed, "token", s.feedToken()), link("", "q", p.Typed)
	if p.Overdue || p.Behind() { // which the page says
		p.ExportWhat += "&partial"
	}
	return unknown
}

func (s server) starred(r *http.Request, p *page) error {
	p.Title, p.Empty, p.ExportWhat = "Stars and notes", "Posts that you star or write a note on are kept here.", "?starred"
	return s.list(r, p, s.marked(isKept))
}

func (s server) hidden(r *http.Request, p *page) error {
	p.Title, p.Empty = "Hidden", "Hide a text, and it leaves every search, feed and webhook, with all its repeats. You can bring it back here."
	return s.list(r, p, s.marked(isHidden))
}

func (s server) list(r *http.Request, p *page, keys []index.Key) (err error) {
	skip, _ := strconv.Atoi(r.URL.Query().Get("skip"))
	skip = min(max(skip, 0), len(keys))
	if keys = keys[skip:]; len(keys) > postsPerPage {
		keys, p.Onward = keys[:postsPerPage], link(p.Path, "skip", strconv.Itoa(skip+postsPerPage))
	}
	p.Posts, err = s.lookUp(r.Context(), keys...)
	return err
}

// text shows one text, and where its copies are.
func (s server) text(r *http.Request, p *page) error {
	post, err := s.named(r.Context(), cmp.Or(r.PostForm.Get("key"), r.PathValue("key")))
	if err != nil {
		return err
	}
	var after archive.Place
	fmt.Sscanf(r.URL.Query().Get("after"), placeFormat, &after.Round, &after.Post) // failing that, from the first
	p.Title, p.Posts = "One text", []Post{post}
	if p.Copies, err = s.Index.Copies(r.Context(), post.Text, after, postsPerPage+1); len(p.Copies) > postsPerPage {
		last := p.Copies[postsPerPage-1]
		p.Copies, p.Onward = p.Copies[:postsPerPage], link("/text/"+post.Key.String(), "after", fmt.Sprintf(placeFormat, last.Round, last.Post))
	}
	return err
}
