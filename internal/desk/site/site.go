// Package site serves the desk: its pages, feeds and exports. None needs a script.
//
// A post is hostile text. It goes through package sanitize, and then through the format's own escaping.
package site

import (
	"context"
	_ "embed"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/internal/ui/style"
)

// A Site is a desk's parts.
type Site struct {
	Archive  *archive.Archive
	Index    *index.Index
	Notebook *notebook.Notebook
	Token    string
	URL      string // with no slash at its end

	confirmed atomic.Pointer[confirmation] // the last, or nil
}

type server struct {
	*Site
	log *slog.Logger
}

//go:embed assets/desk.css
var deskCSS string

const (
	contentPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	maxForm       = 1 << 20
)

// Handler serves the desk at the root of its host. It leaves all other addresses to proofs, which is
// the bulletin's own site.
func (s *Site) Handler(proofs http.Handler, log *slog.Logger) http.Handler {
	srv, mux := server{s, log}, http.NewServeMux()
	mux.Handle("GET /desk.css", asset("text/css; charset=utf-8", style.CSS+deskCSS))
	mux.Handle("GET /icon.svg", asset("image/svg+xml", style.Icon))
	for path, fill := range map[string]filler{
		"/{$}": srv.home, "/search": srv.search, "/starred": srv.starred, "/hidden": srv.hidden, "/text/{key}": srv.text,
	} {
		mux.Handle("GET "+path, srv.guard(func(w http.ResponseWriter, r *http.Request) { srv.show(w, r, fill, nil) }))
		mux.Handle("POST "+path, srv.guard(func(w http.ResponseWriter, r *http.Request) { srv.submit(w, r, fill) }))
	}
	mux.Handle("GET /feed.atom", srv.guardFeed(srv.forPrograms(srv.feed)))
	mux.Handle("GET /export.json", srv.guard(srv.forPrograms(srv.export(asJSON))))
	mux.Handle("GET /export.csv", srv.guard(srv.forPrograms(srv.export(asCSV))))
	mux.Handle("GET /", srv.guard(proofs.ServeHTTP))
	protected := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxForm))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", contentPolicy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "strict-origin") // with none, a form would not name its origin; with more, a long search would not fit
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		protected.ServeHTTP(w, r)
	})
}

func asset(contentType, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		io.WriteString(w, body)
	}
}

// A refusal is an error that the journalist can mend.
type refusal struct {
	status   int
	sentence string
}

func (r refusal) Error() string { return r.sentence }

var errNotFound = refusal{http.StatusNotFound, "There is no such page."}

// explain returns the status and the sentence for an error.
func (s server) explain(err error) (int, string) {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status, r.sentence
	} else if errors.As(err, new(query.Mistake)) {
		return http.StatusBadRequest, sanitize.Text(err.Error())
	} else if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return http.StatusServiceUnavailable, "The search took too long: add a rarer word, or dates, and try again."
	}
	s.log.Error("a request failed", "error", err)
	return http.StatusInternalServerError, "The desk cannot use its files, and has changed nothing: " + sanitize.Text(err.Error()) +
		". Check that its disk has room. If searches fail, start it once with --reindex."
}

// forPrograms answers an error in plain text.
func (s server) forPrograms(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := serve(w, r); err != nil {
			status, sentence := s.explain(err)
			http.Error(w, sentence, status)
		}
	}
}
