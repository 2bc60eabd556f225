package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/front"
)

type fakeEra struct{ current, ending atomic.Bool }

func (f *fakeEra) finalRounds() (uint64, bool) { return 0, f.ending.Load() }

func (f *fakeEra) confirm(context.Context) error {
	if !f.current.Load() || f.ending.Load() {
		return errUnconfirmed
	}
	return nil
}

func TestAQuestionWaitsOnlyForAChangeOfEraAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 8 * time.Second
		s := &lastingSite{wrap: func(h http.Handler) http.Handler { return h }}
		enter := func(f *fakeEra, warm bool) *fakeEra {
			s.enter(&eraSite{state: f, patience: patience}, warm, "")
			return f
		}
		want := func(what string, confirmed bool, after time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			if err := s.confirm(ctx); (err == nil) != confirmed || time.Since(began) != after {
				t.Errorf("%s: %v, after %v", what, err, time.Since(began))
			}
		}
		era := enter(new(fakeEra), false)
		want("at a start", false, 0)
		era.ending.Store(true)
		want("an era that never ends", false, patience)
		want("and again", false, 0)
		s.leave()
		calls := 0
		if s.inEra(t.Context(), func(*eraSite) bool { calls++; return calls < 5 }); calls != 1 {
			t.Fatalf("an era that has ended was asked %d times", calls)
		}
		s.leave()
		want("no next era", false, front.ChangePatience)

		enter(new(fakeEra), true)
		want("an era that never serves", false, patience)

		s.leave()
		era = new(fakeEra)
		era.current.Store(true)
		time.AfterFunc(time.Second, func() { enter(era, true) })
		want("a sound change", true, time.Second)
		era.current.Store(false)
		want("trouble just after it", false, 0)
	})
}

func TestARequestThatComesBeforeTheSiteWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, w := new(lastingSite), httptest.NewRecorder()
		time.AfterFunc(time.Second, func() { s.standBy(http.NotFoundHandler()) })
		if s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil)); w.Code != http.StatusNotFound {
			t.Errorf("status %d", w.Code)
		}
	})
}
