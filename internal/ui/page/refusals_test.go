package page

import (
	"fmt"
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
	w := httptest.NewRecorder()
	serveAPI(nil, w, httptest.NewRequest("POST", "/posts", body))
	if body.Len() == 0 || w.Code != http.StatusBadRequest { // its start alone might make a post
		t.Error("a request was read to its end, or its start was taken for all of it")
	}
	body.Seek(0, io.SeekStart)
	readLimited(io.NopCloser(body))
	if body.Len() == 0 {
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
	dir, refused, end := t.TempDir(), "", ""
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/proof" {
			io.WriteString(w, proof("SECRET", r.Host, r.URL.RawQuery))
			return
		}
		if r.URL.Path == "/SECRET/"+refused {
			w.WriteHeader(http.StatusConflict)
			defer func() { refused = "" }() // so that a caller who goes on comes to an end
		}
		io.WriteString(w, `{"error":"no `+refused+`","ids":["a"],"well":true,"posts":[{"id":"a","steps":["`+end+`"]}]}`)
	}))
	defer server.Close()
	const cancel = "--cancel" // in place of a text
	good := server.URL + "/SECRET/"
	for _, test := range []struct{ address, text, refused, end, want string }{
		{good, "", "", "published", "is empty"},
		{good, "text", "state", "published", "lost sight"},
		{good, "text", "posts", "published", "no posts"},
		{good, "text", "", "cancelled", "was cancelled"},
		{good, "text", "", "published", "<nil>"},
		{"://", "text", "", "published", "no client is running"},
		{"://", cancel, "", "cancelled", "no client is running"},
		{good, cancel, "cancel", "cancelled", "no cancel"},
		{good, cancel, "state", "cancelled", "lost sight"},
		{good, cancel, "", "published", "too late"},
		{good, cancel, "", "cancelled", "<nil>"},
	} {
		refused, end = test.refused, test.end
		check(t, os.WriteFile(filepath.Join(dir, addressFile), []byte(test.address), 0o600))
		var err error
		if test.text == cancel {
			err = Cancel(t.Context(), dir, func(string) {})
		} else {
			err = post(t.Context(), dir, test.text, func(string) {})
		}
		if !strings.Contains(fmt.Sprint(err), test.want) {
			t.Errorf("%+v: %v", test, err)
		}
	}
	err := Run(t.Context(), t.TempDir(), "127.0.0.1:0", client.Config{}, func(string) { t.Fatal("it started") })
	if err == nil || !strings.Contains(err.Error(), "lanternwall join") {
		t.Errorf("in an empty folder: %v", err)
	}
}
