package page

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed"
	"encoding/hex"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"testing/fstest"

	"github.com/lanternwall/lanternwall/internal/ui/page/view"
	"github.com/lanternwall/lanternwall/internal/ui/style"
	"github.com/lanternwall/lanternwall/internal/ui/words"
)

var (
	//go:embed page.html
	html []byte
	//go:embed page.js
	script []byte
	//go:embed page.css
	css string
)

// Assets are the page's files. It starts at page.html.
var Assets fs.FS = assets

var assets = fstest.MapFS{
	"page.html": {Data: html},
	"page.js":   {Data: script},
	"words.js":  {Data: words.Script()},
	"page.css":  {Data: []byte(style.CSS + css)},
	"icon.svg":  {Data: []byte(style.Icon)},
}

// The machine's own table of MIME types is not to be relied on.
var contentTypes = map[string]string{
	".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml",
}

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// handler serves the page to those who know its secret. The secret is in the path, not
// in a cookie, because browsers give cookies to every port of a host.
func handler(v *view.View, host, secret string) http.Handler {
	private := http.NewServeMux()
	for name, file := range assets {
		pattern := "GET /" + strings.Replace(name, "page.html", "{$}", 1)
		private.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", contentTypes[path.Ext(name)]+"; charset=utf-8")
			w.Write(file.Data)
		})
	}
	private.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { serveAPI(v, w, r) })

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

// proof returns a MAC of the challenge, which shows that whoever listens on host knows the secret.
func proof(secret, host, challenge string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	io.WriteString(mac, "lanternwall/v1 page proof\x00"+host+"\x00"+challenge)
	return hex.EncodeToString(mac.Sum(nil))
}

func serveAPI(v *view.View, w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 4<<10))
	if err != nil {
		http.Error(w, "the request was cut short, or is too long: send it again", http.StatusBadRequest)
		return
	}
	status, reply := v.Answer(r.Context(), r.Method, strings.TrimPrefix(r.URL.RequestURI(), "/"), body)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	w.Write(reply)
}
