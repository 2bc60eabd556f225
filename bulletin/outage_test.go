package bulletin_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/record"
)

func downUntil(end time.Time) behaviour {
	return func(w *testServers, r *http.Request) (*http.Response, error) {
		if time.Now().Before(end) {
			return down(w, r)
		}
		return honest(w, r)
	}
}

// In each pattern a server trickles (t), withholds a post (w), is sound (s), is down (x), or is down (d) or
// busy (b) for five seconds. Round 9 comes out after those seconds.
func TestALiarThatTricklesIsOvertakenAfterAnOutage(t *testing.T) {
	for _, test := range []struct {
		pattern string
		round   uint64
		latest  bool
	}{
		{"tdddddd", 8, false}, {"tbbbbbb", 8, false}, {"twddddd", 8, false}, {"txxssss", 9, false},
		{"tdddddd", 9, true}, {"tbbbbbb", 9, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, end := newTestServers(t, 9), time.Now().Add(5*time.Second)
			w.bad = map[int]behaviour{}
			for i, letter := range test.pattern {
				w.bad[i+1] = map[rune]behaviour{'t': trickling, 'w': withholding, 'x': down, 'd': downUntil(end), 'b': busyUntil(end)}[letter]
			}
			time.AfterFunc(time.Until(end), w.publish)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			get := func(ctx context.Context) (*record.Round, error) { return w.reader().Round(ctx, test.round) }
			if test.latest {
				get = w.reader().Latest
			}
			if r, err := get(ctx); err != nil || r.Number != test.round || !r.Complete() {
				t.Errorf("%+v: not the whole round, or %v", test, err)
			}
		})
	}
}

// Two liars are asked again and again while a third server trickles. They remain two.
func TestAServerThatIsAskedAgainCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, denying := newTestServers(t, 3), behaviours["denying"]
		w.bad = map[int]behaviour{1: denying, 2: denying, 3: trickling, 4: down, 5: down, 6: down, 7: down}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if _, err := w.reader().Round(ctx, 2); errors.Is(err, bulletin.ErrNotPublished) || ctx.Err() == nil {
			t.Errorf("got %v", err)
		}
	})
}

// Of two named sources, one withholds a post. The other has its text, and is busy for a minute.
func TestAFollowerWaitsForABusySourceThatHasAText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 10)
		w.bad = map[int]behaviour{1: withholding, 2: busyUntil(time.Now().Add(time.Minute))}
		if r, err := w.reader(1, 2).Wait(t.Context(), 9); err != nil || !r.Complete() {
			t.Errorf("the post is withheld, or %v", err)
		}
	})
}

// In each pattern a named source withholds a post (w), or for good is busy (b), down (x), or lacks
// the round and says that it is not up to date (l).
func TestWhichNamedSourcesHoldUpAFollower(t *testing.T) {
	lacking := func(*testServers, *http.Request) (*http.Response, error) {
		response, err := respond(http.StatusServiceUnavailable, strings.NewReader(""))
		response.Header = http.Header{"Lanternwall-Age": {"60"}}
		return response, err
	}
	for pattern, waits := range map[string]bool{"wb": true, "wwb": true, "wwwbbb": true, "wwwbb": false, "wl": false, "wx": false} {
		synctest.Test(t, func(t *testing.T) {
			w := newTestServers(t, 10)
			w.bad = map[int]behaviour{}
			var named []int
			for i, letter := range pattern {
				named = append(named, i+1)
				w.bad[i+1] = map[rune]behaviour{'w': withholding, 'x': down, 'l': lacking, 'b': busyUntil(time.Now().Add(time.Hour))}[letter]
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			if _, err := w.reader(named...).Wait(ctx, 9); (err != nil) != waits {
				t.Errorf("%s: got %v", pattern, err)
			}
			if _, err := w.reader(named...).Round(t.Context(), 9); errors.Is(err, bulletin.ErrUnsure) != (pattern != "wx") {
				t.Errorf("%s: a reader that does not wait got %v", pattern, err)
			}
		})
	}
}
