package web

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// pipeTo serves handler in a bubble. Each call of ask sends a request on one connection, and
// returns the status or 0.
func pipeTo(t *testing.T, handler http.Handler) (ask func(headers string) int) {
	accepted, done := connlimit.NewChanListener(), make(chan struct{})
	go func() { defer close(done); Serve(t.Context(), accepted, handler) }()
	near, far := net.Pipe()
	t.Cleanup(func() { <-done; time.Sleep(time.Second) }) // package http lingers after a refusal
	accepted.Deliver(far)
	replies := bufio.NewReader(near)
	return func(headers string) int {
		go io.WriteString(near, "GET / HTTP/1.1\r\nHost: a\r\n"+headers+"\r\n")
		r, err := http.ReadResponse(replies, nil)
		if err != nil {
			return 0
		}
		io.Copy(io.Discard, r.Body)
		return r.StatusCode
	}
}

func TestARequestHasFewHeaderLines(t *testing.T) {
	for _, line := range []string{"a: b\r\n", "a: b\n", "a: b\r\n \r\n"} {
		synctest.Test(t, func(t *testing.T) {
			ask, fit := pipeTo(t, http.NotFoundHandler()), (maxHeaderLines-2)/strings.Count(line, "\n")
			for _, count := range []int{fit, fit, fit + 1} {
				if status := ask(strings.Repeat(line, count)); (status == http.StatusNotFound) != (count == fit) {
					t.Errorf("%d times %q: status %d", count, line, status)
				}
			}
		})
	}
}

func TestReadersTogetherAreReadAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask, began := pipeTo(t, http.NotFoundHandler()), time.Now()
		const units = 14
		header := "a: " + strings.Repeat("b", units*readUnit) + "\r\n"
		for range 11 * ioRate / units { // the burst, and a second's worth
			ask(header)
		}
		if took := time.Since(began); took < time.Second {
			t.Errorf("all was read in %v of the bubble's time", took)
		}
	})
}

func TestErrorPagesAreDrawnOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		var drawing atomic.Int64
		new(site).routeGroup(mux, func(r *http.Request, p httpError) reply {
			drawing.Add(1)
			time.Sleep(time.Minute)
			return plainError(r, p)
		})("GET /", func(*http.Request) (reply, error) { return reply{}, errNotFound })
		for _, path := range []string{"/x", "/y", "/?wait=x"} {
			go mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", path, nil))
		}
		time.Sleep(time.Hour)
		if drawing.Load() != 1 {
			t.Errorf("%d were drawn", drawing.Load())
		}
	})
}

func TestALongAddressIsNotRepeatedInEachLanguage(t *testing.T) {
	f := newFixture(t)
	if w := f.get("/x?" + strings.Repeat("a", maxURL)); w.Code != http.StatusRequestURITooLong {
		t.Errorf("status %d", w.Code)
	}
	if page := f.get("/x?junk=1&q=kept&before=7").Body.String(); strings.Contains(page, "junk") ||
		!strings.Contains(page, "before=7&amp;lang=ar&amp;q=kept") {
		t.Error(page)
	}
}

func TestReadersOfTheSameReplyShareOneCopy(t *testing.T) {
	var s bodyPool
	first := s.acquire(1, make([]byte, maxSendingLarge))
	if second := s.acquire(2, make([]byte, maxSendingLarge)); second.dropped.Err() != nil || second.sharedBody != first.sharedBody {
		t.Errorf("another copy, or %v", second.dropped.Err())
	}
}

func TestSmallRepliesThatAreNotReadMakeWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, accepted := http.NewServeMux(), connlimit.NewChanListener()
		new(site).routeGroup(mux, plainError)("GET /", func(r *http.Request) (reply, error) {
			return newReply(textType, cacheNever, fmt.Appendf(make([]byte, smallReply-8, smallReply), "%8s", r.URL.Path)), nil
		})
		go Serve(t.Context(), accepted, mux)
		t.Cleanup(func() { time.Sleep(time.Second) }) // for Serve to end
		var readers []net.Conn
		for i := range maxSendingSmall/smallReply + 1 {
			near, far := net.Pipe()
			accepted.Deliver(far)
			fmt.Fprintf(near, "GET /%d HTTP/1.1\r\nHost: a\r\n\r\n", i)
			readers = append(readers, near)
			synctest.Wait()
		}
		for i, reader := range readers {
			r, err := http.ReadResponse(bufio.NewReader(reader), nil)
			if whole := err == nil && len(must.Get(io.ReadAll(r.Body))) == smallReply; whole != (i > 0) {
				t.Errorf("reader %d: %v", i, err)
			}
		}
	})
}

// A limitedConn stands for a connection with HTTPS, whose limit on unauthenticated peers lies under
// the web server's.
type limitedConn struct {
	net.Conn
	trusted atomic.Bool
}

func (l *limitedConn) Trust() { l.trusted.Store(true) }

func TestAnEnrolledClientsTunnelIsFreeOfTheUnauthenticatedLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port, tunnels, key := connlimit.NewChanListener(), connlimit.NewChanListener(), federation.NewNewsroomKey()
		go Serve(t.Context(), port, WithTunnels(http.NotFoundHandler(), tunnels))
		t.Cleanup(func() { time.Sleep(time.Second) }) // for Serve to end
		near, far := net.Pipe()
		bottom := &limitedConn{Conn: far}
		port.Deliver(bottom)
		upload := &wire.Data{Bytes: make([]byte, 11*ioRate*readUnit)} // the burst, and a second's worth
		go func() {
			conn := must.Get(wire.Dial(t.Context(), func(ctx context.Context, _, _ string) (net.Conn, error) {
				dial := func(context.Context, string, string) (net.Conn, error) { return near, nil }
				return tunnel.Dial(ctx, dial, "http://a")
			}, "", key, key.Public().(ed25519.PublicKey)))
			conn.Send(upload)
			conn.Close()
		}()
		acceptor := must.Get(wire.NewAcceptor(key, func(ed25519.PublicKey) bool { return true }))
		conn, _, trust, _ := acceptor.AcceptUnauthenticated(t.Context(), must.Get(tunnels.Accept()), 0)
		defer conn.Close()
		trust()
		began := time.Now()
		if _, err := conn.Receive(2 * len(upload.Bytes)); err != nil || time.Since(began) > 0 || !bottom.trusted.Load() {
			t.Errorf("after %v of the bubble's time: %v", time.Since(began), err)
		}
	})
}
