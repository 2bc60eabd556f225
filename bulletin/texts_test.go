package bulletin_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

func withholding(w *testServers, r *http.Request) (*http.Response, error) {
	return send(w.log.Without(w.log.Rounds[asked(r)], "why", 1))
}

func TestANoticeIsReturnedOnlyIfNobodyHasTheText(t *testing.T) {
	silent := behaviours["silent"]
	for name, test := range map[string]struct {
		bad      []behaviour
		complete bool
	}{
		"two withhold":                {[]behaviour{withholding, withholding}, true},
		"six withhold":                {[]behaviour{withholding, withholding, withholding, withholding, withholding, withholding}, true},
		"four do, and two are silent": {[]behaviour{withholding, silent, withholding, silent, withholding, withholding}, true},
		"five do, and two are silent": {[]behaviour{withholding, silent, withholding, silent, withholding, withholding, withholding}, false},
		"five do, and two are down":   {[]behaviour{withholding, down, withholding, down, withholding, withholding, withholding}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newTestServers(t, 10)
				w.bad = map[int]behaviour{}
				for i, b := range test.bad {
					w.bad[i+1] = b
				}
				for i := range 60 { // each reader starts somewhere else
					reader, began := w.reader(), time.Now()
					get := []func(context.Context, uint64) (*record.Round, error){reader.Round, reader.Wait,
						func(ctx context.Context, _ uint64) (*record.Round, error) { return reader.Latest(ctx) }}[i%3]
					r, err := get(t.Context(), 9)
					if took := time.Since(began); err != nil || r.Complete() != test.complete || took > 15*time.Second || test.complete && took > 3*time.Second {
						t.Fatalf("way %d: %v, %v after %v", i%3, r, err, took)
					}
				}
			})
		})
	}
}

// The liars have the round a minute before anyone else.
func TestTwoNoticesDoNotEndAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 9)
		w.bad = map[int]behaviour{1: withholding, 2: withholding}
		short, cancel := context.WithTimeout(t.Context(), 50*time.Second)
		defer cancel()
		if r, err := w.reader().Wait(short, 9); err == nil {
			t.Fatalf("it settled for %v", r.Posts)
		}
		go func() {
			time.Sleep(55 * time.Second)
			if r, err := w.reader().Latest(t.Context()); err != nil || r.Number != 9 || !r.Complete() {
				t.Errorf("the newest round: %v, %v", r, err)
			}
		}()
		defer time.Sleep(time.Minute)
		time.AfterFunc(time.Minute, w.publish)
		if r, err := w.reader().Wait(t.Context(), 9); err != nil || !r.Complete() {
			t.Errorf("%v, %v", r, err)
		}
		if r, err := w.reader(1).Wait(t.Context(), 9); err != nil || r.Posts[0].Withheld.Reason != "why" {
			t.Errorf("from one server: %v, %v", r, err)
		}
	})
}
