package web

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// The wanted round's JSON takes over half of the room. The attacker holds a little less than that, in small replies.
func TestUnreadRepliesDoNotKeepALargerOneFromAnotherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, posts := range []int{5000, 2000, 2000} {
			f.publish(fullPosts("\x01", posts)...)
		}
		p := newPort(t, f.handler)
		p.ask(66, "/api/v1/rounds/1", "")
		p.ask(66, "/api/v1/rounds/2", "")
		synctest.Wait()
		if b, err := take(p.ask(1, "/api/v1/rounds/0", ""), func() {}); err != nil || len(b) < maxSendingLarge/2 {
			t.Errorf("got %d bytes: %v", len(b), err)
		}
	})
}

// The same for replies that wait in memory, as a round's JSON once did.
func TestASubnetWithASingleReaderIsDroppedLast(t *testing.T) {
	var pool bodyPool
	pool.acquire("attacker", make([]byte, maxSendingLarge/4))
	pool.acquire("attacker", make([]byte, maxSendingLarge/4+1))
	if pool.acquire("reader", make([]byte, maxSendingLarge*5/8)).dropped.Err() != nil {
		t.Error("two small bodies keep out a large one")
	}
}

// Two readers at addresses of their own want large rounds at once, while an attacker holds one reply.
func TestOneUnreadReplyDoesNotCutOffOneOfTwoOtherReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, posts := range []int{5000, 4000, 100} {
			f.publish(fullPosts("\x01", posts)...)
		}
		p := newPort(t, f.handler)
		p.ask(66, "/api/v1/rounds/1", "")
		readers := []net.Conn{p.ask(1, "/api/v1/rounds/0", ""), p.ask(2, "/api/v1/rounds/2", "")}
		synctest.Wait()
		for _, reader := range readers {
			if _, err := take(reader, func() {}); err != nil {
				t.Error(err)
			}
		}
	})
}

// Behind a proxy or Tor, a reader can have the attacker's address.
func TestAnAttackerKeepsNoRoundFromAReaderAtItsOwnAddress(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const shared = 66
	for name, test := range map[string]struct {
		path     string
		requests int // between two of the reader's reads
		flood    string
	}{
		"unread replies": {"/api/v1/rounds/0", 12, "/api/v1/rounds/%d"},
		"connections":    {"/api/v1/rounds/0.bin", maxConnections, "/icon.svg?%d"},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "connections" {
				knownbug.Mark(t, "shared-address")
			}
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				for range 13 {
					f.publish(fullPosts("\x01", 1000)...)
				}
				p, attacked := newPort(t, f.handler), false
				_, err := take(p.ask(shared, test.path, ""), func() {
					for i := 0; i < test.requests && !attacked; i++ {
						p.ask(shared, fmt.Sprintf(test.flood, i+1), "")
					}
					attacked = true
					synctest.Wait()
				})
				if err != nil {
					t.Error(err)
				}
			})
		})
	}
	t.Run("turns", func(t *testing.T) {
		knownbug.Mark(t, "shared-address")
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.publish("one")
			p := newPort(t, Handler(f.current, slowArchive{f.archive}, Options{}))
			for i := range 50 {
				p.ask(shared, fmt.Sprintf("/api/v1/rounds/%d.bin", i+1), "")
			}
			synctest.Wait()
			if _, err := take(p.ask(shared, "/api/v1/rounds/0.bin", ""), func() {}); err != nil {
				t.Error(err)
			}
		})
	})
}

// Two readers leave a round's JSON unread, and others ask for its other forms. All that those requests
// allocate counts, so this test must not run beside others. The whole web has a budget of 100 MB.
func TestVeryLargeRoundsKeepTheWebInItsBudget(t *testing.T) {
	slowtest.Mark(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range 2 {
			f.publish(fullPosts("\x01", 55_000)...)
		}
		for range 3 { // so that round 0 is on disk, and round 1 still in memory
			f.publish()
		}
		for n := range 2 {
			for _, path := range []string{
				"/api/v1/rounds/%d", "/api/v1/rounds/%d.bin", "/api/v1/rounds/%d.tlog-proof", "/round/%d?from=50000", "/round/%d/post/55000",
			} {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				ctx, hangUp := context.WithCancel(t.Context())
				w := stuckWriter{httptest.NewRecorder(), ctx, hangUp, new(atomic.Int64)}
				go f.handler.ServeHTTP(w, httptest.NewRequest("GET", fmt.Sprintf(path, n), nil))
				synctest.Wait()
				runtime.ReadMemStats(&after)
				if used := after.TotalAlloc - before.TotalAlloc; used > 5e6 || w.Code != http.StatusOK || w.stuck.Load() == 0 {
					t.Errorf("%s of round %d: status %d, and it took %d bytes", path, n, w.Code, used)
				}
			}
		}
	})
}
