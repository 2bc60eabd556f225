package page

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

// Every round has too few members, for three weeks.
func TestAPostThatIsRetriedForWeeksIsStillWatched(t *testing.T) {
	fed, v := federationtest.New(federationtest.Options{Period: 30 * time.Second}), view.New(view.Options{})
	cfg := client.Config{Folder: new(client.Memory)}
	must.Get(0, client.Create(cfg, fed.Federation, fed.Invite(1)))
	opened := must.Get(client.Open(cfg))
	id := must.Get(opened.Post("a text"))
	v.Attach(opened)
	apply := func(times int, steps ...client.Kind) {
		for _, step := range slices.Repeat(steps, times) {
			v.Apply(client.Event{Kind: step, Post: id})
		}
	}
	apply(30000, client.Sent, client.Saved, client.Retry)

	server := httptest.NewServer(handler(v, "page", "secret"))
	defer server.Close()
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}}
	defer transport.CloseIdleConnections()
	c := &apiClient{t.Context(), transport, "http://page/secret/", false}
	var s view.State
	check(t, c.call(http.MethodGet, "state", "", &s))
	var said []string
	_, err := c.watch(0, s.Posts[0].ID, func(s string) {
		if said = append(said, s); len(said) == 1 {
			apply(1, client.Released, client.Published)
		}
	}, func(_ string, step client.Kind) string { return string(step) })
	if all := strings.Join(said, " "); err != nil || !strings.HasSuffix(all, "released published") || strings.Count(all, "released") != 1 {
		t.Errorf("the command said %q, and ended with %v", said, err)
	}
}

// The first post was cancelled on the page, while the command asked about the others.
func TestReviewActsOnEveryAnswerThoughOneFails(t *testing.T) {
	dir, erased := t.TempDir(), make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch id := string(must.Get(io.ReadAll(r.Body))); {
		case r.URL.Path == "/proof":
			io.WriteString(w, proof("SECRET", r.Host, r.URL.RawQuery))
		case id == "a":
			http.Error(w, `{"error":"that post is no longer waiting"}`, http.StatusConflict)
		case id != "":
			erased <- id
			io.WriteString(w, `{}`)
		case r.URL.Query().Has("since"):
			io.WriteString(w, `{"posts":[{"id":"b","steps":["queued","kept","cancelled"]}]}`)
		default:
			io.WriteString(w, `{"posts":[{"id":"a","hold":"voided"},{"id":"b","hold":"voided","steps":["queued","kept"]}]}`)
		}
	}))
	defer server.Close()
	check(t, os.WriteFile(filepath.Join(dir, addressFile), []byte(server.URL+"/SECRET/"), 0o600))
	var said []string
	err := Review(t.Context(), dir, func(_, _ string) (Decision, error) { return Erase, nil }, func(s string) { said = append(said, s) })
	const failure = "post 1 of 2: that post is no longer waiting"
	if len(erased) != 1 || fmt.Sprint(err) != failure || !slices.Equal(said, []string{failure, "cancelled"}) {
		t.Errorf("%d posts were erased; the command said %q, and ended with %v", len(erased), said, err)
	}
}
