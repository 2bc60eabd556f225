package page

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
)

// No request gets past the door without the secret, the right host, and no other origin.
func FuzzRequest(f *testing.F) {
	const host, secret = "127.0.0.1:7400", "SECRET"
	f.Add("/SECRET/rounds?from=3", host, "")
	f.Add("/SECRET/page.js", host, "http://"+host)
	f.Add("/x/../SECRET/", "evil.example", "null")
	f.Add("/proof?challenge", host, "")
	page := handler(new(view), host, secret)
	f.Fuzz(func(t *testing.T, path, asked, origin string) {
		r, err := http.NewRequest(http.MethodGet, "http://"+host+"/"+strings.TrimPrefix(path, "/"), nil)
		if err != nil || r.URL.Path == "/"+secret+"/state" { // which never ends
			return
		}
		r.Host, r.Header["Origin"] = asked, []string{origin}
		w := httptest.NewRecorder()
		page.ServeHTTP(w, r)
		owner := asked == host && (origin == "" || origin == "http://"+host)
		allowed := owner && (r.URL.Path == "/proof" || strings.HasPrefix(r.URL.Path, "/"+secret+"/"))
		if allowed == (w.Code == http.StatusForbidden) || w.Code >= 500 {
			t.Errorf("status %d", w.Code)
		}
	})
}

// Whatever stream the post command reads, it ends, and ends well only if its post was published.
func FuzzWatch(f *testing.F) {
	queued := state{Condition: "stalled", Posts: []post{{ID: "a", Stage: client.Queued, Steps: []string{"queued"}}}}
	published := state{Well: true, LeavesIn: 1, Posts: []post{{ID: "a", Stage: client.Published, Steps: []string{"queued", "published"}}}}
	var stream bytes.Buffer
	for _, s := range []state{queued, published} {
		json.NewEncoder(&stream).Encode(s)
		f.Add(bytes.Clone(stream.Bytes()))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		if !watch(bytes.NewReader(stream), "a", func(string) {}) {
			return
		}
		for decoder := json.NewDecoder(bytes.NewReader(stream)); ; {
			var s state
			if decoder.Decode(&s) != nil {
				t.Fatal("a post was called published, but no state says so")
			}
			if slices.ContainsFunc(s.Posts, func(p post) bool { return p.ID == "a" && p.Stage == client.Published }) {
				return
			}
		}
	})
}
