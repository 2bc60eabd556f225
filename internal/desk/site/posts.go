package site

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/desk/query"
)

const searchTimeout = 20 * time.Second

// A Post is a text with its marks, as exports and webhooks have it.
type Post struct {
	Key     index.Key `json:"id"`
	Text    string    `json:"text"` // empty if it is withheld
	Copies  int       `json:"copies"`
	Round   uint64    `json:"round"`
	Number  int       `json:"post"`
	Closed  time.Time `json:"time,omitzero"`
	Proof   string    `json:"proof"`
	Starred bool      `json:"starred"`
	Hidden  bool      `json:"-"`
	Note    string    `json:"note"`
}

// Place says where one copy is.
func (p Post) Place() archive.Place { return archive.Place{Round: p.Round, Post: p.Number} }

func proofPath(p archive.Place) string { return fmt.Sprintf("/round/%d/post/%d", p.Round, p.Post) }

func (s *Site) post(key index.Key, hit index.Hit) Post {
	m := s.Notebook.Read().Marks[key]
	if hit.Copies == 0 {
		hit.Place = m.Place
	}
	return Post{key, hit.Text, hit.Copies, hit.Round, hit.Post, hit.Closed, s.URL + proofPath(hit.Place), m.Starred, m.Hidden, m.Note}
}

// Find returns a page of what a typed search finds, without the hidden texts.
func (s *Site) Find(ctx context.Context, typed string, page index.Search) (posts []Post, err error) {
	if page.Query, err = query.Parse(typed); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	page.Skip = s.Notebook.Read().IsHidden
	hits, err := s.Index.Search(ctx, page)
	for _, hit := range hits {
		posts = append(posts, s.post(index.KeyOf(hit.Text), hit))
	}
	return posts, err
}

// FindNew returns the oldest hits within an extent that are after a mark, or in the gaps that the mark has passed.
func (s *Site) FindNew(ctx context.Context, typed string, within index.Extent, mark archive.Place, passed index.Places, limit int) (posts []Post, err error) {
	if filled := within.Filled(passed); filled != nil {
		posts, err = s.Find(ctx, typed, index.Search{Among: filled, OldestFirst: true, Limit: limit})
	}
	var later []Post
	if err == nil && len(posts) < limit {
		end := archive.Place{Round: within.Next, Post: 1}
		later, err = s.Find(ctx, typed, index.Search{After: mark, Until: end, OldestFirst: true, Limit: limit - len(posts)})
	}
	return append(posts, later...), err
}

func typed(r *http.Request) string { return strings.TrimSpace(r.URL.Query().Get("q")) }

const placeFormat = "%d.%d"

// findPage returns the page that a request asks for, and the next page's "before" if there is one.
func (s *Site) findPage(r *http.Request, size int) (posts []Post, before string, err error) {
	page := index.Search{Limit: size + 1}
	if value := r.URL.Query().Get("before"); value != "" {
		if _, err := fmt.Sscanf(value, placeFormat, &page.Until.Round, &page.Until.Post); err != nil {
			return nil, "", refusal{http.StatusBadRequest, "A number in this address is mistyped."}
		}
	}
	if posts, err = s.Find(r.Context(), typed(r), page); len(posts) > size {
		posts, before = posts[:size], fmt.Sprintf(placeFormat, posts[size-1].Round, posts[size-1].Number)
	}
	return posts, before, err
}

func (s *Site) lookUp(ctx context.Context, keys ...index.Key) (posts []Post, err error) {
	hits, err := s.Index.Find(ctx, keys...)
	for i, hit := range hits {
		posts = append(posts, s.post(keys[i], hit))
	}
	return posts, err
}

// named returns the text that a request names. The index or the notebook must know it.
func (s *Site) named(ctx context.Context, name string) (Post, error) {
	var key index.Key
	key.UnmarshalText([]byte(name)) // a malformed name gives a key that nothing has
	posts, err := s.lookUp(ctx, key)
	if err != nil {
		return Post{}, err
	} else if posts[0].Number == 0 {
		return Post{}, errNotFound
	}
	return posts[0], nil
}

func isKept(m notebook.Mark) bool   { return m.Starred || m.Note != "" }
func isHidden(m notebook.Mark) bool { return m.Hidden }

// marked lists the texts with such a mark, the last to be marked first.
func (s *Site) marked(such func(notebook.Mark) bool) []index.Key {
	marks := s.Notebook.Read().Marks
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(marks)), func(k index.Key) bool { return !such(marks[k]) })
	slices.SortFunc(keys, func(a, b index.Key) int { return marks[b].Made.Compare(marks[a].Made) })
	return keys
}
