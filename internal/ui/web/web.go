// Package web serves the bulletin: pages for people, an Atom feed, the JSON
// API of docs/api.md, and the files of a C2SP transparency log.
//
// Anyone may call it, on a machine that has rounds to finish. So every request
// does bounded work, few do it at once, and nothing about a reader is kept.
package web

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/ui/style"
)

// An Archive has verified rounds 0 to NextRound()-1, as an [archive.Archive] does.
// For anything beyond, it returns [archive.ErrNotFound].
type Archive interface {
	NextRound() uint64
	Wait(ctx context.Context, n uint64) error
	View(n uint64, use func(encoded *io.SectionReader) error) error
	ViewEvidence(n uint64, use func(encoded *io.SectionReader) error) error
	ReadAt(n uint64, p []byte, offset int64) error
	Revision() uint64
	Rewritten(n uint64) time.Time
	Leaves(from uint64, count int) ([][]byte, error)
	Hashes(level int, from uint64, count int) ([]tlog.Hash, error)
}

// Limits on what readers can take from a server.
const (
	maxConnections = 2000
	maxWaiting     = 1500 // long polls, so that they never hold every connection
	maxWait        = 30 * time.Second
	maxQueueWait   = 5 * time.Second // in a route group's queue
	maxConfirmWait = 5 * time.Second // for [Options.Confirm]
	maxURL         = 2 << 10         // the longest search takes a quarter of this
)

// Values of Cache-Control.
const (
	cacheForever     = "public, max-age=31536000, immutable" // never for what has a post's text in it
	cacheFiveMinutes = "public, max-age=300"                 // for what has a text, since the post may be withheld
	cacheOneHour     = "public, max-age=3600"
	cacheOneSecond   = "public, max-age=1"
	cacheNever       = "no-store"
)

const contentPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// Options are the choices of whoever serves a site.
type Options struct {
	Contact string // where readers can report an unlawful post
	// AllowIndexing is off because a search engine's copy would outlast the withholding of a post
	// (journal/records.md). Turn it on to reach more readers, a gain that was not measured.
	AllowIndexing bool // search engines may index the site

	// Newsrooms, if set, names those that can invite people now. Otherwise the site names the founding ones.
	Newsrooms func() []string

	// Confirm, if set, returns nil once the archive is known to have every round that was published before
	// the call. Without that the site calls nothing the newest and no round unpublished, and answers 503 instead.
	// The front page and search then show the archive, with a notice.
	Confirm func(context.Context) error
	// ConfirmWait, if set, is how long Confirm may take, in place of five seconds.
	ConfirmWait time.Duration
}

// ageHeader tells "not published yet" from any other 404. It has the age of that knowledge in seconds, always 0.
const ageHeader = "Lanternwall-Age"

// confirmedKey, in a request's context, says whether [Options.Confirm] has succeeded. It is absent until that has been called.
type confirmedKey struct{}

// checkUpToDate returns errBehind until the request is confirmed. The route group then confirms it, and tries again.
func (o Options) checkUpToDate(r *http.Request) error {
	if o.Confirm != nil && r.Context().Value(confirmedKey{}) != true {
		return errBehind
	}
	return nil
}

// inDoubt reports whether the request could not be confirmed.
func inDoubt(r *http.Request) bool { return r.Context().Value(confirmedKey{}) == false }

// confirmed returns the request, marked with whether it could be confirmed.
func (o Options) confirmed(r *http.Request) *http.Request {
	ctx, cancel := context.WithTimeout(WhileConnected(r), cmp.Or(o.ConfirmWait, maxConfirmWait))
	defer cancel()
	return r.WithContext(context.WithValue(r.Context(), confirmedKey{}, o.Confirm(ctx) == nil))
}

// newest guards an endpoint whose answer is true only of the present.
func (o Options) newest(e endpoint) endpoint {
	return func(r *http.Request) (reply, error) {
		if err := o.checkUpToDate(r); err != nil {
			return reply{}, err
		}
		return e(r)
	}
}

type site struct {
	Options
	fed       func() *federation.Federation
	archive   Archive
	longPolls chan struct{}
}

// Handler serves the rounds of an archive. It expects to be at the root of its host.
// It asks fed for the federation each time, because servers move.
func Handler(fed func() *federation.Federation, source Archive, o Options) http.Handler {
	s := &site{Options: o, fed: fed, archive: source, longPolls: make(chan struct{}, maxWaiting)}
	mux := http.NewServeMux()
	mux.HandleFunc("OPTIONS /", preflight)
	// Nobody can join without this file. It is made once for all readers, so it waits in no queue.
	s.route(mux, "GET /federation.toml", s.federationFile())
	// Three route groups, so that a flood of searches starves neither the pages nor
	// the programs that follow the log.
	data := s.routeGroup(mux, plainError)
	data("GET /api/v1/info", s.newest(s.info))
	data("GET /api/v1/rounds/{round}", s.apiRound)
	data("GET /checkpoint", s.newest(s.checkpoint))
	data("GET /policy", s.newest(s.policy))
	data("GET /tile/{path...}", s.tile)
	data("GET /style.css", asset("text/css; charset=utf-8", style.CSS+bulletinCSS))
	data("GET /live.js", asset("text/javascript; charset=utf-8", liveJS))
	data("GET /icon.svg", asset("image/svg+xml", style.Icon))
	pages := s.routeGroup(mux, s.errorPage)
	pages("GET /{$}", s.cached(s.front, localeFor))
	pages("GET /round/{number}", s.roundPage)
	pages("GET /round/{number}/post/{post}", s.postPage)
	pages("GET /", func(*http.Request) (reply, error) { return reply{}, errNotFound })
	scans := s.routeGroup(mux, func(r *http.Request, p httpError) reply {
		explain := s.errorPage
		if r.URL.Path == "/feed.atom" {
			explain = plainError
		}
		return explain(r, p)
	})
	scans("GET /search", s.search)
	scans("GET /feed.atom", s.newest(s.cached(s.feed, func(*http.Request) *locale { return english })))
	return mux
}

// A reply is what an endpoint makes in its turn.
type reply struct {
	contentType, cache string
	body               []byte

	// stored, if set, takes the place of body. It is read from the archive as its reader takes it.
	stored *content
}

func newReply(contentType, cache string, body []byte) reply {
	return reply{contentType: contentType, cache: cache, body: body}
}

// An httpError is an error that the reader is told about.
type httpError struct {
	Status  int
	Message string // the name of a sentence in package words
}

func (p httpError) Error() string { return english.Say(p.Message) }

var (
	errNotFound = httpError{http.StatusNotFound, "site.error.none"}
	errNumber   = httpError{http.StatusBadRequest, "site.error.number"}
	errBusy     = httpError{http.StatusServiceUnavailable, "site.error.busy"}
	errBehind   = httpError{http.StatusServiceUnavailable, "site.error.behind"}
)

func asHTTPError(err error) httpError {
	if p, ok := errors.AsType[httpError](err); ok {
		return p
	}
	if errors.Is(err, archive.ErrUnconfirmed) {
		return errBehind
	}
	if errors.Is(err, archive.ErrNotFound) {
		return httpError{http.StatusNotFound, "site.error.early"}
	}
	return httpError{http.StatusInternalServerError, "site.error.archive"}
}

func plainError(_ *http.Request, p httpError) reply {
	return newReply(textType, cacheNever, []byte(p.Error()+"\n"))
}

type endpoint func(*http.Request) (reply, error)

// routeGroup returns a function that adds routes to mux. The routes' replies, and the pages that
// explain their errors, are made one at a time. So a group takes at most one core. The replies are
// sent in parallel.
func (s *site) routeGroup(
	mux *http.ServeMux, explain func(*http.Request, httpError) reply,
) func(pattern string, e endpoint) {
	var turns queue
	var pool bodyPool
	// A first try fails with errBehind if the request must be confirmed, since no turn may wait for that.
	work := func(header http.Header, r *http.Request, e endpoint, firstTry bool) (response, error) {
		waiting, cancel := context.WithTimeout(WhileConnected(r), maxQueueWait)
		defer cancel()
		leave, ok := turns.enter(waiting, r)
		if !ok {
			return response{}, errBusy
		}
		defer leave()
		rep, err := e(r)
		if errors.Is(err, archive.ErrNotFound) {
			err = cmp.Or(s.checkUpToDate(r), err)
			if !firstTry || err != errBehind {
				header.Set(ageHeader, "0")
			}
		}
		if firstTry && err == errBehind {
			return response{}, err
		}
		status := http.StatusOK
		if err != nil {
			p := asHTTPError(err)
			rep, status = explain(r, p), p.Status
		}
		if rep.stored != nil {
			return response{status, rep.contentType, rep.cache, *rep.stored}, nil
		}
		held := pool.acquire(connlimit.Subnet(r.Context()), rep.body)
		return response{status, rep.contentType, rep.cache, heldContent(held)}, held.dropped.Err()
	}
	return func(pattern string, e endpoint) {
		s.route(mux, pattern, func(header http.Header, r *http.Request) (response, error) {
			if err := s.longPoll(r); err != nil {
				return work(header, r, func(*http.Request) (reply, error) { return reply{}, err }, false)
			}
			res, err := work(header, r, e, true)
			if err == errBehind {
				return work(header, s.confirmed(r), e, false)
			}
			return res, err
		})
	}
}

// route adds a route to mux. If respond fails, the reader is told that the server is busy.
func (s *site) route(mux *http.ServeMux, pattern string, respond func(http.Header, *http.Request) (response, error)) {
	mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		setSecurityHeaders(w.Header())
		if !s.AllowIndexing {
			w.Header().Set("X-Robots-Tag", "noindex, noarchive")
		}
		w.Header().Set("Cache-Control", cacheNever)
		if len(r.URL.Path)+len(r.URL.RawQuery) > maxURL {
			http.Error(w, http.StatusText(http.StatusRequestURITooLong), http.StatusRequestURITooLong)
		} else if res, err := respond(w.Header(), r); err != nil {
			http.Error(w, localeFor(r).Say(errBusy.Message), errBusy.Status)
		} else {
			res.send(w, r)
		}
	})
}

// cached repeats e's answer to a request that asks for no more than a language,
// for a second or until the next round: every open page asks for the same thing at
// once. The route group's queue protects the cache.
func (s *site) cached(e endpoint, choose func(*http.Request) *locale) endpoint {
	type key struct {
		*locale
		inDoubt bool
	}
	cache := make(map[key]reply)
	var next uint64
	var cachedAt time.Time
	return func(r *http.Request) (reply, error) {
		wanted := key{choose(r), inDoubt(r)}
		if query := r.URL.RawQuery; query != "" && query != "lang="+wanted.Code {
			return e(r)
		}
		if err := s.checkUpToDate(r); err != nil && !wanted.inDoubt {
			return reply{}, err
		}
		if now := s.archive.NextRound(); now != next || time.Since(cachedAt) > time.Second {
			clear(cache)
			next, cachedAt = now, time.Now()
		}
		if rep, ok := cache[wanted]; ok {
			return rep, nil
		}
		rep, err := e(r)
		if err == nil {
			cache[wanted] = rep
		}
		return rep, err
	}
}

func setSecurityHeaders(h http.Header) {
	h.Set("Content-Security-Policy", contentPolicy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Access-Control-Allow-Origin", "*") // all of it is public, and there are no cookies
	h.Set("Access-Control-Expose-Headers", "*")
}

// preflight lets a page of another origin send any header, such as If-None-Match.
func preflight(w http.ResponseWriter, _ *http.Request) {
	setSecurityHeaders(w.Header())
	w.Header().Set("Access-Control-Allow-Headers", "*")
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}
