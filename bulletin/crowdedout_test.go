package bulletin_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// Server 7 lies. The other six are real web ports, and every round has the usual 1,000 posts.
// From one address, the liar asks each of them for old rounds, and does not read the replies.
func TestOneLiarCannotKeepARoundFromReaders(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const rounds, wanted = 51, 50
	var listeners [federation.Size]net.Listener
	var o federationtest.Options
	for i := range listeners {
		listeners[i] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		connlimit.LimitUnsent(listeners[i])
		o.Addresses[i].URL = "http://" + listeners[i].Addr().String()
	}
	log := recordtest.New(federationtest.New(o))
	fed := log.Federation.Federation
	a := must.Get(archive.Open(t.TempDir(), fed))
	defer a.Close()
	for range rounds {
		must.Get(0, a.Append(log.Publish(slices.Repeat([]string{strings.Repeat("x", record.MaxText)}, 1000)...)))
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for _, l := range listeners[:6] {
		serving.Go(func() {
			web.Serve(t.Context(), l, web.Handler(func() *federation.Federation { return fed }, a, web.Options{}))
		})
	}
	censored := log.Without(log.Rounds[wanted], "Order 27/114", 3).Bytes()
	var censoring sync.Map
	serving.Go(func() {
		web.Serve(t.Context(), listeners[6], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, ok := censoring.Load(true); ok {
				w.Write(censored)
			} else {
				http.NotFound(w, r)
			}
		}))
	})
	if r, err := bulletin.NewReader(fed).Round(t.Context(), wanted); err != nil || !r.Complete() {
		t.Fatalf("before the attack: %v", err)
	}

	attacker := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)}}
	held := 0
	for _, l := range listeners[:6] {
		for n := range wanted {
			conn := must.Get(attacker.Dial("tcp", l.Addr().String()))
			defer conn.Close()
			conn.(*net.TCPConn).SetReadBuffer(1)
			// Three requests, so that one reply is left unsent whatever the kernel's buffers take.
			conn.Write([]byte(strings.Repeat(fmt.Sprintf("GET /api/v1/rounds/%d.bin HTTP/1.1\r\nHost: a\r\n\r\n", n), 3)))
			held++
		}
	}
	time.Sleep(2 * time.Second)
	t.Logf("the liar holds %d connections, from one address, and sends and reads nothing more", held)

	if _, err := bulletin.NewReader(fed).Round(t.Context(), wanted); err != nil {
		t.Errorf("Round, as in `read`: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := bulletin.NewReader(fed).Wait(ctx, wanted); err != nil {
		t.Errorf("Wait, as in `read --follow` and `mirror`, for 30 s: %v", err)
	}
	censoring.Store(true, true)
	if r, err := bulletin.NewReader(fed).Round(t.Context(), wanted); err != nil {
		t.Errorf("Round: %v", err)
	} else if !r.Complete() {
		t.Errorf("Round succeeds with post 3 withheld (%q), though six servers have its text", r.Posts[2].Withheld.Reason)
	}
}
