package page

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/ui/style"
)

var (
	//go:embed page.html
	html string
	//go:embed page.js
	script string
	//go:embed page.css
	css string
)

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// handler serves the page to those who know its secret. That is in the path, not
// in a cookie, because browsers give cookies to every port of a host.
func handler(v *view, host, secret string) http.Handler {
	private := http.NewServeMux()
	file := func(pattern, kind, content string) {
		private.HandleFunc("GET "+pattern, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", kind+"; charset=utf-8")
			io.WriteString(w, content)
		})
	}
	file("/{$}", "text/html", html)
	file("/page.js", "text/javascript", script)
	file("/page.css", "text/css", style.CSS+css)
	file("/icon.svg", "image/svg+xml", style.Icon)
	private.HandleFunc("GET /state", v.serveState)
	private.HandleFunc("GET /rounds", v.serveRounds)
	private.HandleFunc("POST /posts", v.servePost)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("Cache-Control", "no-store")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")

		given, _, slash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		switch origin := r.Header.Get("Origin"); {
		case r.Host != host, origin != "" && origin != "http://"+host:
			// Another site is asking, perhaps under a name that it has pointed here.
			http.Error(w, "Forbidden.", http.StatusForbidden)
		case r.URL.Path == "/proof":
			io.WriteString(w, proof(secret, host, r.URL.RawQuery))
		case !slash || subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1:
			http.Error(w, "Open the whole address that the client printed when it started.", http.StatusForbidden)
		default:
			http.StripPrefix("/"+secret, private).ServeHTTP(w, r)
		}
	})
}

// proof shows that whoever listens on host knows the secret.
func proof(secret, host, challenge string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	io.WriteString(mac, "lanternwall/v1 page proof\x00"+host+"\x00"+challenge)
	return hex.EncodeToString(mac.Sum(nil))
}

// serveState streams the state, as a line of JSON at each change.
func (v *view) serveState(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/x-ndjson")
	for {
		state, changed := v.state()
		if json.NewEncoder(w).Encode(state) != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-changed:
		case <-r.Context().Done():
			return
		}
	}
}

func (v *view) serveRounds(w http.ResponseWriter, r *http.Request) {
	from, _ := strconv.ParseUint(r.FormValue("from"), 10, 64) // or all of them
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(v.since(from))
}

// servePost takes a text as the request's body, and replies with its ID.
func (v *view) servePost(w http.ResponseWriter, r *http.Request) {
	text, err := io.ReadAll(io.LimitReader(r.Body, 4<<10))
	if err != nil {
		http.Error(w, "the post was cut short: send it again", http.StatusBadRequest)
		return
	}
	var id client.PostID
	if err = checkText(string(text)); err == nil {
		id, err = v.client.Post(string(text))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	w.Header().Set("Content-Type", "text/plain")
	io.WriteString(w, formatID(id))
}
