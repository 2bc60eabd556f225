package web

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

// A port serves a handler in a bubble, to connections from any address.
type port struct{ *connlimit.ChanListener }

func newPort(t *testing.T, handler http.Handler) port {
	p := port{connlimit.NewChanListener()}
	go Serve(t.Context(), p, handler)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for Serve to end
	return p
}

type connFrom struct {
	net.Conn
	host byte
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

// ask sends a request on a new connection, and reads nothing.
func (p port) ask(host byte, path, headers string) net.Conn {
	near, far := net.Pipe()
	p.Deliver(connFrom{far, host})
	fmt.Fprintf(near, "GET %s HTTP/1.1\r\nHost: a\r\n%s\r\n", path, headers)
	return near
}

// take reads a reply, and pauses after every 16 KiB. It fails unless that is whole, with status 200.
func take(conn net.Conn, pause func()) ([]byte, error) {
	r, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, err
	} else if r.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d", r.StatusCode)
	}
	var b bytes.Buffer
	for ; ; pause() {
		if _, err := io.CopyN(&b, r.Body, 16<<10); err == io.EOF {
			return b.Bytes(), nil
		} else if err != nil {
			return nil, err
		}
	}
}

func section(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}

func fullPosts(char string, count int) []string {
	return slices.Repeat([]string{strings.Repeat(char, record.MaxText)}, count)
}

// Between any two of the reader's reads, an attacker asks for more replies, and reads none.
func TestUnreadRepliesKeepNoReplyFromOthers(t *testing.T) {
	const attacker, size = 66, 512 << 10
	for name, test := range map[string]struct {
		host    byte
		between int
		path    string
	}{
		"another address, whatever the attacker's pace":    {1, 2 * maxSendingLarge / size, "/page"},
		"the same address, if the reader keeps reading":    {attacker, 2, "/page"},
		"a stored body, whatever the address and the pace": {attacker, 2 * maxSendingLarge / size, "/stored"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mux, wanted := http.NewServeMux(), bytes.Repeat([]byte("wanted"), 100_000/6)
				new(site).routeGroup(mux, plainError)("GET /", func(r *http.Request) (reply, error) {
					rep := newReply(textType, cacheNever, wanted)
					if r.URL.Path == "/stored" {
						rep.stored = must.Get(storedContent(section(wanted), func(p []byte, offset int64) error { copy(p, wanted[offset:]); return nil }))
					} else if r.URL.Path != "/page" {
						rep.body = make([]byte, size)
						copy(rep.body, r.URL.Path)
					}
					return rep, nil
				})
				p, asked := newPort(t, mux), 0
				attack := func(count int) {
					for range count {
						asked++
						p.ask(attacker, fmt.Sprint("/", asked), "")
						synctest.Wait()
					}
				}
				attack(2 * maxSendingLarge / size)
				if b, err := take(p.ask(test.host, test.path, ""), func() { attack(test.between) }); !bytes.Equal(b, wanted) {
					t.Errorf("got %d bytes: %v", len(b), err)
				}
			})
		})
	}
}

func TestTheIdlestReaderOfTheGreediestSubnetIsDropped(t *testing.T) {
	var pool bodyPool
	body := func(b byte, size int) []byte { return bytes.Repeat([]byte{b}, size) }
	other := pool.acquire("other", body(0, maxSendingLarge/8))
	reading, idle := pool.acquire("proxy", body(1, maxSendingLarge/3)), pool.acquire("proxy", body(2, maxSendingLarge/3))
	for range heldContent(reading).pieces {
	}
	newcomer := pool.acquire("proxy", body(3, maxSendingLarge/3))
	for i, l := range []*loan{other, reading, idle, newcomer} {
		if dropped := l.dropped.Err() != nil; dropped != (l == idle) {
			t.Errorf("loan %d: dropped is %v", i, dropped)
		}
	}
	pool = bodyPool{}
	pool.acquire("attacker", body(0, maxSendingLarge+1))
	if pool.acquire("reader", body(1, maxSendingLarge+smallReply)).dropped.Err() != nil {
		t.Error("one body keeps out a larger one")
	}
}

func TestARoundIsReadFromTheArchiveAtItsReadersPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range 6 { // so that some are no longer in memory
			f.publish(fullPosts("x", 1000)...)
		}
		withheld := archive.Withheld{{Round: 1, Post: 500}: "why"}
		must.Get(0, f.archive.Withhold(withheld))
		p := newPort(t, f.handler)
		for _, n := range []uint64{0, 1, 5} {
			b, err := take(p.ask(1, fmt.Sprintf("/api/v1/rounds/%d.bin", n), ""), func() { time.Sleep(time.Minute) })
			if !bytes.Equal(b, must.Get(f.archive.Bytes(n))) {
				t.Errorf("round %d on a very slow line: %d bytes, %v", n, len(b), err)
			}
		}
		// The reason changes on the way, and the length does not.
		for format, reason := range map[string]string{"bin": "who", "json": "how"} {
			withheld[archive.Place{Round: 1, Post: 500}] = reason
			if _, err := take(p.ask(1, "/api/v1/rounds/1."+format, ""), func() { f.archive.Withhold(withheld) }); err == nil {
				t.Errorf("a round that changed on the way was sent to its end as %s", format)
			}
		}
	})
}

// A slowArchive takes a while over each round.
type slowArchive struct{ Archive }

func (s slowArchive) View(n uint64, use func(*io.SectionReader) error) error {
	time.Sleep(maxQueueWait / 10)
	return s.Archive.View(n, use)
}

func TestAFloodOfRequestsKeepsNobodyWaiting(t *testing.T) {
	const attacker = 66
	for name, test := range map[string]struct {
		flood string
		host  byte
		path  string
	}{
		"another address":                 {"/api/v1/rounds/%d.bin", 1, "/api/v1/rounds/0.bin"},
		"the same address, another kind":  {"/api/v1/rounds/%d", attacker, "/api/v1/rounds/0.bin"},
		"the same address, another round": {"/api/v1/rounds/1.bin?%d", attacker, "/api/v1/rounds/0.bin"},
		"the same address, the file":      {"/api/v1/rounds/%d.bin", attacker, "/federation.toml"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.publish("one")
				p := newPort(t, Handler(f.current, slowArchive{f.archive}, Options{}))
				for i := range 50 {
					p.ask(attacker, fmt.Sprintf(test.flood, i+1), "")
				}
				synctest.Wait()
				began := time.Now()
				if _, err := take(p.ask(test.host, test.path, ""), func() {}); err != nil || time.Since(began) > maxQueueWait/2 {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
		})
	}
}

// Package http does not watch the connection of a request that announces a body.
func TestARequestEndsWhenItsConnectionIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waiting atomic.Int64
		p := newPort(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			waiting.Add(1)
			defer waiting.Add(-1)
			select {
			case <-r.Context().Done():
			case <-time.After(maxQueueWait):
			}
		}))
		for range maxConnections + 10 {
			p.ask(66, "/", "Content-Length: 1\r\n")
		}
		if synctest.Wait(); waiting.Load() != maxConnections {
			t.Errorf("%d requests wait", waiting.Load())
		}
	})
}

func TestAQueueForgetsItsSubnets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		leave, _ := q.enter(t.Context(), httptest.NewRequest("GET", "/a", nil))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, ok := q.enter(ctx, httptest.NewRequest("GET", "/b", nil)); ok {
			t.Error("two requests work at once")
		}
		if leave(); len(q.lanes) > 0 {
			t.Errorf("%d lanes are left", len(q.lanes))
		}
	})
}

func TestALargeRoundIsShownAPageAtATime(t *testing.T) {
	f := newFixture(t)
	f.publish(fullPosts("x", 2*postsPerPage+1)...)
	f.publish(fullPosts("\x01", 150)...)
	more := regexp.MustCompile(`class="note"><a href="([^"]+)"`)
	for n, want := range [][]int{{postsPerPage, postsPerPage, 1}, {63, 63, 24}} {
		var pages []int
		for link := []string{"", fmt.Sprint("/round/", n)}; link != nil; {
			body := f.get(html.UnescapeString(link[1])).Body.String()
			pages, link = append(pages, strings.Count(body, `class="permalink"`)), more.FindStringSubmatch(body)
		}
		if !slices.Equal(pages, want) {
			t.Errorf("the pages of round %d have %v posts", n, pages)
		}
	}
	f.wants("/round/0?from=1001", `id="r0p1001"`, `id="r0p2000"`, "from=1001&amp;lang=ar", `<a href="/round/0">All`)
	f.wants("/round/0/post/1000", `"/round/0#r0p1000"`)
	f.wants("/round/0/post/2000", `"/round/0?from=2000#r0p2000"`)
	for _, from := range []string{"0", "2002"} {
		if w := f.get("/round/0?from=" + from); w.Code != http.StatusNotFound {
			t.Errorf("from %s: status %d", from, w.Code)
		}
	}
}

func TestNoPostSwellsTheFeedOrPushesAnotherOut(t *testing.T) {
	for _, char := range []string{"\x01", "&", `"`, "+"} {
		f := newFixture(t)
		f.publish(append(fullPosts(char, 1000), "an honest post")...)
		f.wants("/feed.atom", "an honest post", " more.")
		if size := f.get("/feed.atom").Body.Len(); size > maxSwollen+smallReply {
			t.Errorf("with %q the feed has %d bytes", char, size)
		}
	}
}

func TestABodyCountsByItsLength(t *testing.T) {
	var pool bodyPool
	pool.acquire(nil, make([]byte, smallReply/2, 2*smallReply))
	if pool.large.size > 0 || pool.small.size > smallReply {
		t.Errorf("it holds %d bytes of small bodies, and %d of large", pool.small.size, pool.large.size)
	}
}

func TestARoundsJSONIsTheRecordsOwn(t *testing.T) {
	f := newFixture(t)
	f.publish()
	f.publish(append(fullPosts("\x7f", 3), append(hostile, `""`, `"`)...)...)
	full := f.Record(append(fullPosts("<", 100), "\u2028\ufffd\U000e0001\U0001f600\\", `"nonces":[`)...)
	full.Convicted = []uint32{0, 7, 1 << 31}
	full.Next.SealingKeys[1], full.Next.SealingKeys[6] = bytes.Repeat([]byte{0xff}, 1216), []byte("]")
	f.add(full)
	must.Get(0, f.archive.Withhold(archive.Withheld{{Round: 1, Post: 2}: "\"\"\u202e", {Round: 2, Post: 1}: "a", {Round: 2, Post: 102}: "b"}))
	for n, path := range []string{"/api/v1/rounds/0", "/api/v1/rounds/1.json", "/api/v1/rounds/2"} {
		round := must.Get(record.ParseRound(must.Get(f.archive.Bytes(uint64(n)))))
		if got, want := f.get(path).Body.String(), sanitize.JSON(must.Get(json.Marshal(round))); got != string(want)+"\n" {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAStoredBodyIsReadNoFurtherThanItIsSent(t *testing.T) {
	for _, failure := range []error{nil, io.ErrUnexpectedEOF} {
		reads, sent := 0, false
		for range must.Get(storedContent(section(make([]byte, 3*storedPiece)), func([]byte, int64) error { reads++; return failure })).pieces {
			sent = true
			break
		}
		if reads != 1 || sent != (failure == nil) {
			t.Errorf("with the error %v: %d reads, and sent is %v", failure, reads, sent)
		}
	}
}
