package browser

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/andybalholm/brotli"
)

// Handler serves the site as a newsroom's host should, for the demo, the drill and
// tests. If packed is not nil, it returns the result of [Pack] for the program.
func (s *Site) Handler(packed func() []byte) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), indexFile)
		content, found := s.Files[name]
		for header, value := range s.Headers {
			w.Header().Set(header, value)
		}
		if !found {
			http.NotFound(w, r)
			return
		}
		if w.Header().Set("Vary", "Accept-Encoding"); packed != nil && strings.Contains(r.Header.Get("Accept-Encoding"), "br") {
			w.Header().Set("Content-Encoding", "br")
			if name == wasmFile {
				content = packed()
			} else {
				content = compress(content)
			}
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(content)))
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	})
}

// Pack returns the program compressed. That takes about half a minute, so it keeps
// the result in a file, and uses what it finds there if that is the same program.
func Pack(p *Program, file string) []byte {
	packed, _ := os.ReadFile(file)
	if unpacked, _ := io.ReadAll(brotli.NewReader(bytes.NewReader(packed))); !bytes.Equal(unpacked, p.Wasm) {
		packed = compress(p.Wasm)
		os.WriteFile(file, packed, 0o644) // failing that, the next call takes as long
	}
	return packed
}
