package site

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/desk/query"
)

const maxNote = 4000 // characters

var errForm = refusal{http.StatusBadRequest, "The form was too long or incomplete: go back, and try again."}

// submit takes a form, which is sent to the address of the page that it is on. Once the change is
// on the disk, it leads back to that page.
func (s server) submit(w http.ResponseWriter, r *http.Request, fill filler) {
	change := s.changeSearch
	if r.PostFormValue("key") != "" {
		change, fill = s.changeMark, s.text
	}
	if err := s.Notebook.Change(func(c *notebook.Contents) error { return change(r, c) }); err != nil {
		s.show(w, r, fill, err)
	} else {
		http.Redirect(w, r, r.URL.RequestURI(), http.StatusSeeOther)
	}
}

func (s server) changeMark(r *http.Request, c *notebook.Contents) error {
	post, err := s.named(r.Context(), r.PostForm.Get("key"))
	if err != nil {
		return err
	}
	m, ok := c.Marks[post.Key]
	if !ok {
		m = notebook.Mark{Place: post.Place(), Made: time.Now().UTC()}
	}
	switch do := r.PostForm.Get("do"); do {
	case "star", "unstar":
		m.Starred = do == "star"
	case "hide", "unhide":
		m.Hidden = do == "hide"
	case "note":
		note := strings.TrimSpace(strings.ReplaceAll(r.PostForm.Get("note"), "\r\n", "\n"))
		if n := utf8.RuneCountInString(note); n > maxNote {
			return refusal{http.StatusBadRequest, fmt.Sprintf("The note has %d characters: shorten it to %d.", n, maxNote)}
		}
		if note != m.Note && r.PostForm.Get("was") != index.KeyOf(m.Note).String() {
			return refusal{http.StatusConflict, "Someone has just changed this note. Theirs is shown, and yours is in the box: save again to replace theirs."}
		}
		m.Note = note
	default:
		return errForm
	}
	c.Marks[post.Key] = m
	return nil
}

func (s server) changeSearch(r *http.Request, c *notebook.Contents) error {
	if _, err := query.Parse(typed(r)); err != nil {
		return err
	}
	seen, err := strconv.ParseUint(r.PostForm.Get("seen"), 10, 64) // how many rounds the page had
	if err != nil {
		return errForm
	}
	seen = min(seen, s.Archive.NextRound())
	indexed, unknown := s.Index.Extent(r.Context())
	gaps, _ := indexed.Gaps.Cut(archive.Place{Round: seen})
	saved, ok := c.Searches[typed(r)]
	if !ok {
		saved.Unread, saved.Unseen = seen, gaps
	}
	switch r.PostForm.Get("do") {
	case "save":
	case "read":
		if r.PostForm.Get("gaps") != nameOf(gaps) {
			return refusal{http.StatusConflict, "An older post has come or gone since you searched: search again, and then mark it as read."}
		}
		_, later := saved.Unseen.Cut(archive.Place{Round: seen})
		saved.Unread, saved.Unseen = max(saved.Unread, seen), append(gaps, later...)
	case "webhook":
		address := strings.TrimSpace(r.PostForm.Get("webhook"))
		if address != "" && !isWebAddress(address) {
			return refusal{http.StatusBadRequest, "A webhook needs a whole address, like https://chat.example.org/hooks/abc."}
		}
		if saved.Webhook == "" { // a corrected address gets what the wrong one missed
			saved.Sent, saved.Unsent = archive.Place{Round: seen}, gaps
		}
		if address != saved.Webhook { // the same one goes on backing off
			saved.Webhook, saved.Problem = address, ""
		}
	case "forget":
		delete(c.Searches, typed(r))
		return nil
	default:
		return errForm
	}
	c.Searches[typed(r)] = saved
	return unknown
}

// isWebAddress reports whether address is an HTTP or HTTPS URL with a host.
func isWebAddress(address string) bool {
	u, err := url.Parse(address)
	return err == nil && u.Hostname() != "" && (u.Scheme == "http" || u.Scheme == "https")
}
