package https

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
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

func TestACertificateThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	defer func(real http.RoundTripper) { http.DefaultTransport = real }(http.DefaultTransport)
	synctest.Test(t, func(t *testing.T) {
		authority := &refusingAuthority{status: http.StatusTooManyRequests}
		http.DefaultTransport = authority
		dir, settings := t.TempDir(), Settings{Host: "wall.example", Authority: "https://authority.example/"}
		key, leaf := newKey(), &x509.Certificate{DNSNames: []string{settings.Host}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 3, 0)}
		s, obstacle := Open(dir, settings, slog.New(slog.DiscardHandler)), filepath.Join(dir, certificateFile)
		must.Get(0, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
		must.Get(0, s.adopt(key, [][]byte{must.Get(x509.CreateCertificate(rand.Reader, leaf, leaf, key.Public(), key))}))
		go s.KeepRenewed(t.Context())
		synctest.Wait()
		if !strings.Contains(s.Problem(), "cannot write") || s.Certificate(false) == nil {
			t.Fatalf("the problem is %q", s.Problem())
		}
		must.Get(0, os.RemoveAll(obstacle))
		time.Sleep(minBackoff)
		synctest.Wait()
		if s.Problem() != "" || Open(dir, settings, nil).Certificate(false) == nil || authority.orders.Load() > 0 {
			t.Errorf("after %d orders, the problem is %q", authority.orders.Load(), s.Problem())
		}
	})
}
