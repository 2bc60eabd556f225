package page

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

// No request is served without the secret, the right host, and no other origin.
func FuzzRequest(f *testing.F) {
	const host, secret = "127.0.0.1:7400", "SECRET"
	f.Add("/SECRET/rounds?from=3", host, "")
	f.Add("/SECRET/page.js", host, "http://"+host)
	f.Add("/x/../SECRET/", "evil.example", "null")
	f.Add("/proof?challenge", host, "")
	page := handler(view.New(view.Options{}), host, secret)
	f.Fuzz(func(t *testing.T, path, asked, origin string) {
		r, err := http.NewRequest(http.MethodGet, "http://"+host+"/"+strings.TrimPrefix(path, "/"), nil)
		if err != nil || r.URL.Path == "/"+secret+"/state" { // which needs a client
			return
		}
		r.Host, r.Header["Origin"], r.Body = asked, []string{origin}, http.NoBody
		w := httptest.NewRecorder()
		page.ServeHTTP(w, r)
		owner := asked == host && (origin == "" || origin == "http://"+host)
		allowed := owner && (r.URL.Path == "/proof" || strings.HasPrefix(r.URL.Path, "/"+secret+"/"))
		if allowed == (w.Code == http.StatusForbidden) || w.Code >= 500 {
			t.Errorf("status %d", w.Code)
		}
	})
}
