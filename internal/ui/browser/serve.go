package browser

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// downloadTimeout lets the compressed program through a line of 32 kbit/s.
const downloadTimeout = 10 * time.Minute

// contentTypes stands in for package mime, whose answers depend on the machine.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8",
	".svg": "image/svg+xml", ".png": "image/png", ".wasm": "application/wasm",
	".json": "application/json", ".webmanifest": "application/manifest+json",
}

var acceptsBrotli = regexp.MustCompile(`(^|,)\s*br\s*($|,|;\s*q=[0.]*[1-9])`)

// Handler serves the site. It compresses the small files, and the program only if [Program.Brotli] was set.
func (s *Site) Handler() http.Handler {
	files := map[string]http.Handler{}
	for name, content := range s.Files {
		compressed := sync.OnceValue(func() []byte { return compress(content) })
		if name == wasmFile {
			compressed = func() []byte { return s.brotli }
		}
		files[name] = fileHandler(contentTypes[path.Ext(name)], content, compressed)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), indexFile)
		headers := s.Headers
		if name == wasmFile {
			headers = s.wasmHeaders()
			http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadTimeout)) // failing that, the server's holds
		}
		for header, value := range headers {
			w.Header().Set(header, value)
		}
		if file, found := files[name]; found {
			file.ServeHTTP(w, r)
		} else {
			http.NotFound(w, r)
		}
	})
}

// fileHandler serves content, or to a browser that can take it what compressed returns, unless that is nil.
func fileHandler(contentType string, content []byte, compressed func() []byte) http.HandlerFunc {
	hash := sync.OnceValue(func() [32]byte { return sha256.Sum256(content) })
	return func(w http.ResponseWriter, r *http.Request) {
		body, tag := content, fmt.Sprintf(`"%x"`, hash())
		if acceptsBrotli.MatchString(r.Header.Get("Accept-Encoding")) && compressed() != nil {
			body, tag = compressed(), fmt.Sprintf(`"%x.br"`, hash())
			w.Header().Set("Content-Encoding", "br")
		}
		w.Header().Set("Content-Type", cmp.Or(contentType, "application/octet-stream"))
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.Header().Set("ETag", tag)
		w.Header().Set("Vary", "Accept-Encoding")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	}
}
