package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// Nobody can pass over a round. So one that is too large for any part of the way
// would stop the bulletin, or a reader of it, for good.
func TestTrapTheLargestRoundIsTooLarge(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	posts := record.MaxPosts
	if testing.Short() {
		posts = record.MaxUnprovenPosts + 1 // which takes the same way, for the race detector
	}
	var log *recordtest.Log
	for _, s := range []testConfig{factored, reading} {
		s.simulate(t, period, 1, func(w *testFederation) {
			w.set(serverBehaviour{noReceipt: true, deniesAttendance: true}, everyone...) // so that it needs the digests
			w.run()
			w.post("one of many")
			w.until(2, 0.9)
			w.addOtherPosts(posts - 1)
			w.until(3, 0.2)
			w.wantEvents(" accepted queued sent2 published2")
			w.stop()
			log = w.log
			if s.reads && len(w.read) != posts {
				t.Errorf("the client read %d posts", len(w.read))
			}
		})
	}

	fed, largest := log.Federation.Federation, log.Rounds[2]
	dir := t.TempDir()
	a := must.Get(archive.Open(dir, fed))
	for _, r := range log.Rounds {
		if err := a.Append(r); err != nil {
			t.Fatal(err)
		}
	}
	a.Close()
	a = must.Get(archive.Open(dir, fed))
	defer a.Close()
	site := web.Handler(func() *federation.Federation { return fed }, a, web.Options{})
	server := httptest.NewServer(site)
	defer server.Close()
	if got, err := bulletin.NewReader(fed, server.URL).Round(t.Context(), 2); err != nil || !reflect.DeepEqual(got.Posts, largest.Posts) {
		t.Errorf("a reader did not get the round: %v", err)
	}
	for _, path := range []string{"/", "/feed.atom", "/round/2", "/api/v1/rounds/2.json"} {
		reply := httptest.NewRecorder()
		site.ServeHTTP(reply, httptest.NewRequest("GET", path, nil))
		if reply.Code != http.StatusOK {
			t.Errorf("%s: status %d", path, reply.Code)
		}
		var r record.Round
		if reply.Header().Get("Content-Type") == "application/json" && (json.Unmarshal(reply.Body.Bytes(), &r) != nil || len(r.Posts) != posts) {
			t.Errorf("%s has %d posts", path, len(r.Posts))
		}
	}
}

// Without five signatures on a round's size, a client makes no room for it.
func TestALargeRoundNeedsAHerald(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	reading.simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{sendsNoHerald: true}, everyone...)
		w.run()
		w.until(2, 0.9)
		w.addOtherPosts(record.MaxUnprovenPosts * 5 / 4)
		w.until(3, 0.1)
		w.addOtherPosts(0)
		w.until(3, 0.5)
		if s := w.client.Status(); s.Received > 8<<20 {
			t.Errorf("it took %d MiB", s.Received>>20)
		}
		w.set(serverBehaviour{}, everyone...)
		w.until(6, 0.5)
		w.stop()
		if len(w.read) != record.MaxUnprovenPosts*5/4 {
			t.Errorf("with a herald it read %d posts", len(w.read))
		}
	})
}
