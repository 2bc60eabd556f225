package page

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
)

// Any user of the machine can be at either end of a connection on loopback.
func TestBodiesAreNotReadWithoutEnd(t *testing.T) {
	body := strings.NewReader(strings.Repeat("a", 1<<20))
	answer(nil, httptest.NewRecorder(), httptest.NewRequest("POST", "/posts", body))
	if body.Len() == 0 {
		t.Error("a request was read to its end")
	}
	body.Seek(0, io.SeekStart)
	if readShort(io.NopCloser(body)); body.Len() == 0 {
		t.Error("a reply was read to its end")
	}
}

// Without its slash, the page would look for its files outside the secret.
func TestTheSecretNeedsItsSlash(t *testing.T) {
	w := httptest.NewRecorder()
	handler(nil, "example.com", "SECRET").ServeHTTP(w, httptest.NewRequest("GET", "/SECRET", nil))
	if w.Code != http.StatusForbidden {
		t.Errorf("status %d", w.Code)
	}
}

func TestPostSaysWhatWentWrong(t *testing.T) {
	dir, refused := t.TempDir(), ""
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/proof" {
			io.WriteString(w, proof("SECRET", r.Host, r.URL.RawQuery))
		} else if r.URL.Path == "/SECRET/"+refused {
			http.Error(w, `{"error":"no `+refused+`"}`, http.StatusConflict)
		} else {
			io.WriteString(w, `{"ids":["a"],"well":true,"posts":[{"id":"a","steps":["published"]}]}`)
		}
	}))
	defer server.Close()
	for _, test := range []struct{ address, text, refused, want string }{
		{server.URL + "/SECRET/", "", "", "is empty"},
		{server.URL + "/SECRET/", "text", "state", "lost sight"},
		{server.URL + "/SECRET/", "text", "posts", "no posts"},
		{"://", "text", "", "no client is running"},
	} {
		refused = test.refused
		check(t, os.WriteFile(filepath.Join(dir, addressFile), []byte(test.address), 0o600))
		if err := Post(t.Context(), Request{Dir: dir, Text: test.text, Progress: func(string) {}}); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%+v: %v", test, err)
		}
	}
	err := Run(t.Context(), t.TempDir(), "127.0.0.1:0", client.Config{}, func(string) { t.Fatal("it started") })
	if err == nil || !strings.Contains(err.Error(), "lanternwall join") {
		t.Errorf("in an empty folder: %v", err)
	}
}
