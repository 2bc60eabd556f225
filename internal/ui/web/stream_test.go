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
	"testing"
	"time"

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
