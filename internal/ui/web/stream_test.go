package web

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// openStream opens a tunnel as a browser does. It returns what comes down, and where to send.
func openStream(t *testing.T, web string) (down io.ReadCloser, url string) {
	url = "http://" + web + tunnel.Path
	down = must.Get(http.Post(url, "", nil)).Body
	t.Cleanup(func() { down.Close() })
	name := make([]byte, 26)
	must.Get(io.ReadFull(down, name))
	return down, url + "?" + string(name)
}

func send(url string, body io.Reader) (status int) {
	response, err := http.Post(url, "", body)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestABrowsersTunnelCarriesAWholeTable(t *testing.T) {
	web, _ := servePorts(t, 2)
	down, url := openStream(t, web)
	part, got := make([]byte, 64<<10), make([]byte, 64<<10)
	for range 5 {
		rand.Read(part)
		status := make(chan int)
		go func() {
			s := send(url, bytes.NewReader(part))
			if s != http.StatusNoContent {
				down.Close()
			}
			status <- s
		}()
		_, err := io.ReadFull(down, got)
		if s := <-status; s != http.StatusNoContent || err != nil || !bytes.Equal(got, part) {
			t.Fatalf("status %d, and %v", s, err)
		}
	}
}

func TestABrowsersTunnelEndsWithItsResponse(t *testing.T) {
	web, _ := servePorts(t, 2)
	down, url := openStream(t, web)
	down.Close()
	for end := time.Now().Add(time.Minute); send(url, strings.NewReader("x")) != http.StatusGone; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the tunnel outlasts its response")
		}
	}
}

func TestABodyThatIsCutShortEndsItsTunnel(t *testing.T) {
	web, _ := servePorts(t, 2)
	down, url := openStream(t, web)
	conn := must.Get(net.Dial("tcp", web))
	defer conn.Close()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nx", url)
	conn.(*net.TCPConn).CloseWrite()
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil && response.StatusCode != http.StatusGone {
		t.Fatalf("status %d", response.StatusCode)
	}
	io.Copy(io.Discard, down) // until the server hangs up
}

// Any wait for the readers' throttle shows, because it is empty and only waiting moves a bubble's clock.
func TestOnlyAnEnrolledBrowsersUploadsWaitBehindNoReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port, tunnels := connlimit.NewChanListener(), connlimit.NewChanListener()
		go Serve(t.Context(), port, WithTunnels(http.NotFoundHandler(), tunnels))
		t.Cleanup(func() { time.Sleep(time.Second) }) // for Serve to end
		dial := func() net.Conn {
			near, far := net.Pipe()
			port.Deliver(far)
			return near
		}
		ask := func(conn net.Conn, request string) *http.Response {
			go io.WriteString(conn, request)
			return must.Get(http.ReadResponse(bufio.NewReader(conn), nil))
		}
		name := make([]byte, 26)
		must.Get(io.ReadFull(ask(dial(), "POST /socket HTTP/1.1\r\nHost: a\r\n\r\n").Body, name))
		inside := must.Get(tunnels.Accept())
		defer inside.Close()
		go io.Copy(io.Discard, inside)
		under := inside.(interface{ NetConn() net.Conn }).NetConn().(*readerConn)

		// check makes a request whose first read takes 16 units, and counts the units that it waited for.
		check := func(what string, conn func() net.Conn, start string, length, want int) {
			synctest.Wait()
			under.throttle.WaitN(under.ctx, 10*ioRate)
			began := time.Now()
			head := fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\nA: ", start, length)
			ask(conn(), head+strings.Repeat("a", 15*readUnit-len(head))+"\r\n\r\n"+strings.Repeat("b", length))
			if units := int(time.Since(began).Seconds()*ioRate + 0.5); units < want || want == 0 && units > 0 {
				t.Errorf("%s waited for %d units, not %d", what, units, want)
			}
		}
		upload, kept := "POST /socket?"+string(name), sync.OnceValue(dial)
		check("a stranger's upload", kept, upload, 64<<10, 17+16+1)
		inside.(interface{ Trust() }).Trust()
		check("a member's upload", kept, upload, 64<<10, 0)
		check("its next", kept, upload, 64<<10, 0)
		check("one on a new connection, as from a proxy", dial, upload, 64<<10, 0)
		check("a reader's request after it", kept, "GET /", 0, 16+1)
		check("a request that only begins with the name", dial, string(name)+" /", 0, 16+1)
		check("a request for no tunnel", dial, "POST /socket?other", 0, 16+1)
		check("the reply to a request that brings nothing", dial, upload, 0, 1)
		check("a second such request", dial, upload, 0, 16+1)
	})
}
