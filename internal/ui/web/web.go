// Package web serves the bulletin: pages for people, an Atom feed, the JSON
// API of docs/api.md, and the files of a C2SP transparency log.
//
// Anyone may call it, on a machine that has rounds to finish. So every request
// does bounded work, few do it at once, and nothing about a reader is kept.
package web

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ui/style"
	"github.com/lanternwall/lanternwall/record"
)

// A Source has verified rounds 0 to Next()-1, as an [archive.Archive] does.
// For anything beyond, it returns [archive.ErrNotFound].
type Source interface {
	Next() uint64
	Wait(ctx context.Context, n uint64) error
	Bytes(n uint64) ([]byte, error)
	Leaves(from uint64, count int) ([][]byte, error)
	Hashes(level int, from uint64, count int) ([]tlog.Hash, error)
}

// Limits on what readers can take from a server.
const (
	maxConnections = 2000
	maxWaiting     = 1500 // long polls, so that they never hold every connection
	maxWait        = 30 * time.Second
	maxQueueing    = 5 * time.Second // for a turn to work
	slowest        = 32 << 10        // bytes a second at which a reader can still take the largest round
	maxSending     = 64 << 20        // bytes of large replies that slow readers have yet to take, in each lane
	smallReply     = 64 << 10
)

// Values of Cache-Control.
const (
	forever = "public, max-age=31536000, immutable" // never for what has a post's text in it
	awhile  = "public, max-age=300"                 // for what has, since the post may be withheld
	hourly  = "public, max-age=3600"
	briefly = "public, max-age=1"
	never   = "no-store"
)

const contentPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// Options are the choices of whoever serves a site.
type Options struct {
	Contact string // where readers can report an unlawful post
	Index   bool   // search engines may index the site
}

type site struct {
	Options
	fed     func() *federation.Federation
	source  Source
	waiting chan struct{}
}

// Handler serves the rounds of source. It expects to be at the root of its host.
// It asks fed for the federation each time, because servers move.
func Handler(fed func() *federation.Federation, source Source, o Options) http.Handler {
	s := &site{Options: o, fed: fed, source: source, waiting: make(chan struct{}, maxWaiting)}
	mux := http.NewServeMux()
	// Three lanes, so that a flood of searches starves neither the pages nor
	// the programs that follow the log.
	data := s.lane(mux, plainError)
	data("GET /api/v1/info", s.info)
	data("GET /api/v1/rounds/{round}", s.apiRound)
	data("GET /federation.toml", s.federationFile)
	data("GET /checkpoint", s.checkpoint)
	data("GET /policy", s.policy)
	data("GET /tile/{path...}", s.tile)
	data("GET /style.css", asset("text/css; charset=utf-8", style.CSS+bulletinCSS))
	data("GET /live.js", asset("text/javascript; charset=utf-8", liveJS))
	data("GET /icon.svg", asset("image/svg+xml", style.Icon))
	pages := s.lane(mux, s.errorPage)
	pages("GET /{$}", s.remembered(s.front, editionFor))
	pages("GET /round/{number}", s.roundPage)
	pages("GET /round/{number}/post/{post}", s.postPage)
	pages("GET /", func(*http.Request) (reply, error) { return reply{}, errNoSuchThing })
	scans := s.lane(mux, s.errorPage)
	scans("GET /search", s.search)
	scans("GET /feed.atom", s.remembered(s.feed, func(*http.Request) *edition { return original }))
	return mux
}

// A reply is a whole response, made before any of it is sent.
type reply struct {
	contentType, cache string
	body               []byte
}

// A problem is an error that the reader is told about.
type problem struct {
	Status  int
	Message string // the name of a sentence in package words
}

func (p problem) Error() string { return original.Say(p.Message) }

var (
	errNoSuchThing = problem{http.StatusNotFound, "site.error.none"}
	errBusy        = problem{http.StatusServiceUnavailable, "site.error.busy"}
)

func asProblem(err error) problem {
	if p, ok := errors.AsType[problem](err); ok {
		return p
	}
	if errors.Is(err, archive.ErrNotFound) {
		return problem{http.StatusNotFound, "site.error.early"}
	}
	return problem{http.StatusInternalServerError, "site.error.archive"}
}

func plainError(_ *http.Request, p problem) reply {
	return reply{textType, never, []byte(p.Error() + "\n")}
}

type endpoint func(*http.Request) (reply, error)

// lane returns a function that adds routes to mux. Their replies are made
// one at a time, so a lane takes at most one core; they are sent in parallel.
func (s *site) lane(mux *http.ServeMux, explain func(*http.Request, problem) reply) func(pattern string, e endpoint) {
	turns := make(chan struct{}, 1)
	var sending atomic.Int64
	work := func(r *http.Request, e endpoint) (reply, error) {
		if err := s.await(r); err != nil {
			return reply{}, err
		}
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
			return e(r)
		case <-time.After(maxQueueing):
		case <-r.Context().Done():
		}
		return reply{}, errBusy
	}
	return func(pattern string, e endpoint) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			secure(w.Header())
			if !s.Index {
				w.Header().Set("X-Robots-Tag", "noindex, noarchive")
			}
			rep, err := work(r, e)
			if err == nil {
				err = send(w, r, rep, &sending)
			}
			if err != nil {
				p := asProblem(err)
				rep = explain(r, p)
				w.Header().Set("Content-Type", rep.contentType)
				w.Header().Set("Cache-Control", never)
				w.WriteHeader(p.Status)
				w.Write(rep.body)
			}
		})
	}
}

// remembered repeats e's answer to a request that asks for no more than a language,
// for a second or until the next round: every open page asks for the same thing at
// once. The lane's turn guards what it keeps.
func (s *site) remembered(e endpoint, choose func(*http.Request) *edition) endpoint {
	kept := make(map[*edition]reply)
	var next uint64
	var made time.Time
	return func(r *http.Request) (reply, error) {
		wanted := choose(r)
		if query := r.URL.RawQuery; query != "" && query != "lang="+wanted.Code {
			return e(r)
		}
		if now := s.source.Next(); now != next || time.Since(made) > time.Second {
			clear(kept)
			next, made = now, time.Now()
		}
		if rep, ok := kept[wanted]; ok {
			return rep, nil
		}
		rep, err := e(r)
		if err == nil {
			kept[wanted] = rep
		}
		return rep, err
	}
}

func secure(h http.Header) {
	h.Set("Content-Security-Policy", contentPolicy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Access-Control-Allow-Origin", "*") // all of it is public, and there are no cookies
}

// send writes rep, unless slow readers hold too much memory already.
func send(w http.ResponseWriter, r *http.Request, rep reply, sending *atomic.Int64) error {
	if size := int64(len(rep.body)); size > smallReply {
		defer sending.Add(-size)
		// The largest round is more than the limit by itself, in some forms.
		if all := sending.Add(size); all > maxSending && all > size {
			return errBusy
		}
		deadline := time.Now().Add(time.Minute + time.Duration(size/slowest)*time.Second)
		http.NewResponseController(w).SetWriteDeadline(deadline) // failing that, the server's own will do
	}
	w.Header().Set("Content-Type", rep.contentType)
	w.Header().Set("Cache-Control", rep.cache)
	if rep.contentType == htmlType {
		w.Header().Set("Vary", "Accept-Language")
	}
	if rep.cache != forever {
		sum := sha256.Sum256(rep.body)
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sum[:12]))
	}
	r.Header.Del("Range") // replies are small, and many tiny ranges are a cheap attack
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(rep.body))
	return nil
}

func (s *site) round(n uint64) (*record.Round, error) {
	b, err := s.source.Bytes(n)
	if err != nil {
		return nil, err
	}
	return record.ParseRound(b)
}
