package browser_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/andybalholm/brotli"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
)

func TestFilesAreCompressedOnlyForThoseWhoAsk(t *testing.T) {
	fed := federationtest.New(federationtest.Options{}).Federation
	small := &browser.Program{Wasm: bytes.Repeat([]byte("wasm"), 100), Glue: []byte("glue")}
	small.Compress()
	site := browser.NewSite(small, fed, fed.Newsrooms[0], browser.Options{})
	handler := site.Handler()
	get := func(name, encodings, tag string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/"+name, nil)
		r.Header = http.Header{"Accept-Encoding": {encodings}, "If-None-Match": {tag}}
		handler.ServeHTTP(w, r)
		return w
	}
	for name, content := range site.Files {
		for encodings, compressed := range map[string]bool{"": false, "gzip": false, "br;q=0": false, "gzip, br, zstd": true, "br;q=0.5": true} {
			w := get(name, encodings, "")
			body := io.Reader(w.Body)
			if compressed {
				body = brotli.NewReader(body)
			}
			if h := w.Header(); (h.Get("Content-Encoding") == "br") != compressed || h.Get("Content-Type") == "application/octet-stream" ||
				!bytes.Equal(must.Get(io.ReadAll(body)), content) {
				t.Errorf("%s for %q: %v", name, encodings, h)
			}
			if again := get(name, encodings, w.Header().Get("ETag")); again.Code != http.StatusNotModified {
				t.Errorf("%s for %q was sent again: %d", name, encodings, again.Code)
			}
		}
	}
}
