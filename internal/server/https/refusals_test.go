package https

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A refusingAuthority answers every order with one refusal.
type refusingAuthority struct {
	status     int
	retryAfter string
	orders     atomic.Int32
}

func (a *refusingAuthority) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set("Replay-Nonce", "nonce")
	switch r.URL.Path {
	case "/account":
		w.Header().Set("Location", "https://authority.example/account/1")
		w.WriteHeader(http.StatusCreated)
		io.WriteString(w, `{"status": "valid"}`)
	case "/order":
		a.orders.Add(1)
		w.Header().Set("Retry-After", a.retryAfter)
		w.WriteHeader(a.status)
		io.WriteString(w, `{"type": "urn:ietf:params:acme:error:rateLimited", "detail": "allowance used up"}`)
	default:
		fmt.Fprintf(w, `{"newNonce": "%s/nonce", "newAccount": "%[1]s/account", "newOrder": "%[1]s/order"}`, "https://authority.example")
	}
	return w.Result(), nil
}

func TestAnAuthoritysRefusalIsToldAtOnceAndItsDelayKept(t *testing.T) {
	defer func(real http.RoundTripper) { http.DefaultTransport = real }(http.DefaultTransport)
	const day = 24 * time.Hour
	for _, test := range []struct {
		status     int
		retryAfter string
		orders     int32 // in one attempt
		delay      time.Duration
	}{
		{429, "86400", 1, day}, {429, "Sun, 02 Jan 2000 00:00:00 GMT", 1, day}, {503, "86400", 1, day},
		{429, "", 1, minBackoff}, {429, "4000000000", 1, maxRetryAfter}, {500, "", 3, minBackoff},
	} {
		synctest.Test(t, func(t *testing.T) {
			authority := &refusingAuthority{status: test.status, retryAfter: test.retryAfter}
			http.DefaultTransport = authority
			s := Open(t.TempDir(), Settings{Host: "wall.example", Authority: "https://authority.example/"}, slog.New(slog.DiscardHandler))
			runFor := func(d time.Duration) { // each call is as a new era's
				ctx, cancel := context.WithTimeout(t.Context(), d)
				defer cancel()
				s.KeepRenewed(ctx)
			}
			runFor(10 * time.Second)
			if problem := s.Problem(); !strings.Contains(problem, "allowance used up") || strings.Contains(problem, "wall.example") {
				t.Errorf("%+v: the problem is %q", test, problem)
			}
			runFor(test.delay - 20*time.Second)
			early := authority.orders.Load()
			runFor(30 * time.Second)
			if all := authority.orders.Load(); early != test.orders || all != 2*test.orders {
				t.Errorf("%+v: %d orders before the time, and %d in all", test, early, all)
			}
		})
	}
}
