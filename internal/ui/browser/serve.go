package browser

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// Handler serves the site on this machine, for the demo, the drill and tests. Unlike
// a newsroom's host it compresses nothing, which would take half a minute.
func (s *Site) Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), indexFile)
		content, found := s.Files[name]
		headers := s.Headers
		if name == wasmFile {
			headers = s.wasmHeaders()
		}
		for header, value := range headers {
			w.Header().Set(header, value)
		}
		if !found {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(content)))
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	})
}
