package bulletin_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/record"
)

func busyUntil(end time.Time) behaviour {
	return func(w *testServers, r *http.Request) (*http.Response, error) {
		if time.Now().Before(end) {
			return respond(http.StatusServiceUnavailable, strings.NewReader(""))
		}
		return honest(w, r)
	}
}

// In each pattern a server withholds the post (w), is down (d), or has the text and is busy (b).
func TestABusyServerDoesNotAgreeThatAPostIsWithheld(t *testing.T) {
	const unsure, notice, text = "unsure", "notice", "text"
	for _, test := range []struct {
		pattern     string
		busy        time.Duration
		round, wait string
	}{
		{"wbbbbbb", 5 * time.Second, text, text},
		{"wwwwwwb", 5 * time.Second, text, text},
		{"wwbbbbb", time.Minute, unsure, text},
		{"wwwwbbb", time.Minute, unsure, text},
		{"wwddddb", time.Minute, unsure, text},
		{"wwwwwbb", time.Minute, notice, notice}, // or two liars could stop every reader
		{"wb", time.Minute, unsure, text},
	} {
		for way, want := range []string{test.round, test.round, test.wait} {
			synctest.Test(t, func(t *testing.T) {
				w := newTestServers(t, 10)
				w.bad = map[int]behaviour{}
				for i, letter := range test.pattern {
					w.bad[i+1] = map[rune]behaviour{'w': withholding, 'd': down, 'b': busyUntil(time.Now().Add(test.busy))}[letter]
				}
				reader := w.reader()
				if len(test.pattern) == 2 {
					reader = w.reader(1, 2)
				}
				r, err := []func(context.Context, uint64) (*record.Round, error){reader.Round,
					func(ctx context.Context, _ uint64) (*record.Round, error) { return reader.Latest(ctx) }, reader.Wait}[way](t.Context(), 9)
				if way == 1 && strings.Count(test.pattern, "w") < 3 {
					want = unsure // which round is the newest
				}
				if errors.Is(err, bulletin.ErrUnsure) != (want == unsure) || want != unsure && (err != nil || r.Complete() != (want == text)) {
					t.Errorf("%s, way %d: got %v, %v; want %s", test.pattern, way, r != nil && r.Complete(), err, want)
				}
			})
		}
	}
}

// Only the last server to be asked has the text, and every copy takes far longer than ten seconds.
func TestASlowLineDoesNotMakeAPostWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 10)
		w.log.Publish(slices.Repeat([]string{strings.Repeat("x", record.MaxText)}, 1000)...)
		w.publish()
		w.bad = map[int]behaviour{1: withholding, 2: withholding, 3: withholding, 4: withholding, 5: withholding, 6: withholding,
			7: func(w *testServers, r *http.Request) (*http.Response, error) {
				select {
				case <-time.After(25 * time.Second):
				case <-r.Context().Done():
				}
				return honest(w, r)
			}}
		reader := w.reader()
		reader.Transport = &line{servers: w, rate: 8000, turn: make(chan struct{}, 1)}
		if r, err := reader.Round(t.Context(), 10); err != nil || !r.Complete() {
			t.Errorf("the post is withheld, or %v", err)
		}
		time.Sleep(time.Minute) // for the other requests to end
	})
}

// A trickle gives a byte every ten seconds, for ever.
type trickle struct{ context.Context }

func (d trickle) Read([]byte) (int, error) {
	select {
	case <-time.After(10 * time.Second):
		return 1, nil
	case <-d.Done():
		return 0, d.Err()
	}
}

func trickling(_ *testServers, r *http.Request) (*http.Response, error) {
	return respond(http.StatusOK, trickle{r.Context()})
}

func TestLiarsThatTrickleAreOvertakenOnTheSlowestLine(t *testing.T) {
	for first := 1; first <= 7; first++ {
		synctest.Test(t, func(t *testing.T) {
			w := newTestServers(t, 10)
			w.log.Publish(slices.Repeat([]string{strings.Repeat("x", record.MaxText)}, 100)...)
			w.publish()
			w.bad = map[int]behaviour{first: trickling, first%7 + 1: trickling, (first+1)%7 + 1: down}
			reader := w.reader()
			reader.Transport = transport(func(r *http.Request) (*http.Response, error) {
				response, err := w.RoundTrip(r)
				if err == nil && response.ContentLength > 0 { // an honest one, at 100 bytes a second
					response.Body = lineBody{response.Body, r.Context(), &line{rate: 100, turn: make(chan struct{}, 1)}}
				}
				return response, err
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			_, roundErr := reader.Round(ctx, 10)
			_, waitErr := reader.Wait(ctx, 10)
			_, latestErr := reader.Latest(ctx)
			if err := errors.Join(roundErr, waitErr, latestErr); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Minute) // for the other requests to end
		})
	}
}

func TestAtADeadlineAHangingSourceCountsAsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, silent := newTestServers(t, 1), behaviours["silent"]
		w.bad = map[int]behaviour{1: silent, 2: silent, 3: silent, 4: silent, 5: silent}
		for reader, unpublished := range map[*bulletin.Reader]bool{w.reader(1, 7): true, w.reader(1, 2): false, w.reader(): false} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err := reader.Round(ctx, 5)
			if cancel(); errors.Is(err, bulletin.ErrNotPublished) != unpublished || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v", err)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		if _, err := w.reader(1, 7).Round(ctx, 5); err != context.Canceled {
			t.Errorf("when it is interrupted: %v", err)
		}
	})
}
