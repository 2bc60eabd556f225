package web

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
)

func (f *fixture) current() *federation.Federation { return f.Federation.Federation }

func TestAddressesThatNameNothing(t *testing.T) {
	f := newFixture(t)
	f.publish("one")
	f.publish("two")
	for _, path := range []string{
		"/api/v1/rounds/01", "/api/v1/rounds/x.bin", "/?before=0",
		"/api/v1/rounds/0.x", "/round/0/post/2", "/round/0/post/01", "/round/x/post/1", "/tile/0/x", "/tile/0/x009/x223/x372/x036/x854/x775/808.p/1",
	} {
		if w := f.get(path); w.Code != http.StatusNotFound {
			t.Errorf("%s: status %d", path, w.Code)
		}
	}
	f.wants("/round/2/post/1", "not been published")
	f.wants("/api/v1/rounds/1.tlog-proof", "index 1")
}

func TestAMalformedNumberInAQueryIsABadRequest(t *testing.T) {
	f := newFixture(t)
	f.publish("one")
	for _, path := range []string{"/?before=01", "/?before=-1", "/search?q=one&before=x", "/round/0?from=x", "/round/0?from=01"} {
		if w := f.get(path); w.Code != http.StatusBadRequest {
			t.Errorf("%s: status %d", path, w.Code)
		}
	}
}

// With every place for a long poll taken, requests that need not wait still get through.
func TestOnlyRequestsForFutureRoundsWait(t *testing.T) {
	f := newFixture(t)
	f.publish("one")
	s := &site{fed: f.current, archive: f.archive} // with no places
	mux := http.NewServeMux()
	s.routeGroup(mux, plainError)("GET /{round}", s.apiRound)
	f.handler = mux
	for path, want := range map[string]int{
		"/1?wait=1": http.StatusServiceUnavailable, "/0?wait=1": http.StatusOK, "/1": http.StatusNotFound, "/01?wait=1": http.StatusNotFound,
	} {
		if w := f.get(path); w.Code != want {
			t.Errorf("%s: status %d, want %d", path, w.Code, want)
		}
	}
}

// A failingSource source returns malformed leaves, or fails after some reads.
type failingSource struct {
	Archive
	reads     *int
	malformed bool
}

func (s failingSource) Leaves(from uint64, count int) ([][]byte, error) {
	*s.reads--
	if s.malformed {
		return make([][]byte, count), nil
	} else if *s.reads == -1 {
		return nil, errors.New("damaged on disk")
	}
	return s.Archive.Leaves(from, count)
}

// A page with posts missing would look like a quiet day.
func TestNoPageIsMadeFromACorruptArchive(t *testing.T) {
	f := newFixture(t)
	f.publish("one")
	for _, test := range []struct {
		path      string
		reads     int
		malformed bool
	}{{"/", 0, false}, {"/", 1, false}, {"/", 2, false}, {"/", 0, true}, {"/feed.atom", 0, false}, {"/search?q=one", 0, false}} {
		f.handler = Handler(f.current, failingSource{f.archive, &test.reads, test.malformed}, Options{})
		if w := f.get(test.path); w.Code != http.StatusInternalServerError {
			t.Errorf("%+v: status %d", test, w.Code)
		}
	}
}

func TestEachLimitOnAReadersWorkHoldsAlone(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.publish(slices.Repeat([]string{"post"}, 2)...)
	}
	s := &site{fed: f.current, archive: f.archive}
	if c, _ := s.item(0, matchAll, 1); len(c.Shown) != 1 {
		t.Errorf("a card for one post shows %d", len(c.Shown))
	}
	for _, limit := range []scanLimits{
		{leaves: 9, opened: 1, posts: 9, shown: 9, perRound: 9},
		{leaves: 9, opened: 9, posts: 2, shown: 9, perRound: 9},
		{leaves: 9, opened: 9, posts: 9, shown: 2, perRound: 9},
	} {
		if items, _, err := s.timeline(3, limit, matchAll); err != nil || len(items) != 1 {
			t.Errorf("%+v: %d rounds were opened, %v", limit, len(items), err)
		}
	}
}
