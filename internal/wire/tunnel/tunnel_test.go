//go:build !js

package tunnel

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

var direct = new(net.Dialer).DialContext

// echo serves one tunnel, and says what ended it.
func echo(t *testing.T) (server *httptest.Server, ended <-chan error) {
	end := make(chan error, 1)
	server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := Accept(w, r)
		if err == nil {
			defer conn.Close()
			_, err = io.Copy(conn, conn)
		}
		end <- err
	}))
	t.Cleanup(server.Close)
	return server, end
}

func TestBytesGoThrough(t *testing.T) {
	server, _ := echo(t)
	conn := must.Get(Dial(t.Context(), direct, server.URL))
	defer conn.Close()
	sent, got := make([]byte, 10*maxOverhead), make([]byte, 10*maxOverhead)
	rand.Read(sent)
	go conn.Write(sent)
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("other bytes came back: %v", err)
	}
}

func TestFramesThatCarryNothingEndATunnel(t *testing.T) {
	for name, frame := range map[string]string{"pongs": "\x8a\x80mask", "empty messages": "\x82\x80mask"} {
		server, ended := echo(t)
		conn := must.Get(net.Dial("tcp", server.Listener.Addr().String()))
		defer conn.Close()
		io.WriteString(conn, "GET /socket HTTP/1.1\r\nHost: x\r\nOrigin: https://elsewhere.example\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"+
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
		conn.Read(make([]byte, 1))
		conn.Write(bytes.Repeat([]byte(frame), maxOverhead))
		conn.(*net.TCPConn).CloseWrite()
		if err := <-ended; !errors.Is(err, errOverhead) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyAWebSocketIsATunnel(t *testing.T) {
	server, ended := echo(t)
	must.Get(http.Get(server.URL + Path)).Body.Close()
	if <-ended == nil {
		t.Error("a plain request was accepted")
	}
	elsewhere := httptest.NewServer(http.RedirectHandler(server.URL+Path, http.StatusTemporaryRedirect))
	defer elsewhere.Close()
	if conn, err := Dial(t.Context(), direct, elsewhere.URL); err == nil {
		conn.Close()
		t.Error("a redirection was followed")
	}
}

// A quick client's first frame can reach the web server's buffer before the tunnel has taken over.
func TestWhatTheWebServerHasReadAheadIsKept(t *testing.T) {
	server, _ := echo(t)
	conn := must.Get(net.Dial("tcp", server.Listener.Addr().String()))
	defer conn.Close()
	io.WriteString(conn, "GET /socket HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n\x82\x85\x00\x00\x00\x00early")
	conn.(*net.TCPConn).CloseWrite()
	if echoed, _ := io.ReadAll(conn); !bytes.Contains(echoed, []byte("early")) {
		t.Errorf("the server said %q", echoed)
	}
}

func TestEveryFrameIsCounted(t *testing.T) {
	var stream []byte
	for range 2 {
		stream = append(stream, "\x89\x80mask"+"\x82\x00"+"\x82\x81mask\x82"+"\x82\xfe\x01\x00mask"...)
		stream = append(stream, bytes.Repeat([]byte{0x82}, 1<<8)...)
		stream = append(stream, "\x82\xff\x00\x00\x00\x00\x00\x01\x00\x00mask"...)
		stream = append(stream, make([]byte, 1<<16)...)
	}
	for _, size := range []int{1, 3, 7, 512, len(stream)} {
		var counter frameCounter
		frames := 0
		for piece := range slices.Chunk(stream, size) {
			frames += counter.count(piece)
		}
		if frames != 10 {
			t.Errorf("in pieces of %d bytes: %d frames", size, frames)
		}
	}
}

func TestPingsAreCharged(t *testing.T) {
	const pings = 1000
	charged := make(chan int, 1)
	ready := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tunnel, total := must.Get(Accept(w, r)).(*conn), 0
		defer tunnel.Close()
		tunnel.ChargeReads(func(pieces int) error { total += pieces; return nil })
		close(ready)
		tunnel.Read(make([]byte, 1))
		charged <- total
	}))
	defer server.Close()
	conn := must.Get(net.Dial("tcp", server.Listener.Addr().String()))
	defer conn.Close()
	io.WriteString(conn, "GET /socket HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	go io.Copy(io.Discard, conn)
	<-ready
	conn.Write(append(bytes.Repeat([]byte("\x89\x80mask"), pings), "\x82\x81maskx"...))
	if total := <-charged; total < pings {
		t.Errorf("%d pings were charged as %d pieces", pings, total)
	}
}

// One long frame can come a byte at a time, and each byte then wakes the server.
func TestShortReadsAreCharged(t *testing.T) {
	frame := append([]byte("\x82\xfe\x10\x00mask"), make([]byte, 1<<12)...)
	for size, want := range map[int]int{1: len(frame), len(frame): 1, len(frame) / 4: 1} {
		near, far := net.Pipe()
		go func() { near.Write(frame); near.Close() }()
		tunnel, charged := &conn{raw: far}, 0
		tunnel.ChargeReads(func(pieces int) error { charged += pieces; return nil })
		for err := error(nil); err == nil; {
			_, err = (&overheadLimiter{far, tunnel}).Read(make([]byte, size))
		}
		if charged != want {
			t.Errorf("reads of %d bytes were charged as %d pieces", size, charged)
		}
	}
}

func TestOnlyABoundedBodyForAnOpenTunnelIsRead(t *testing.T) {
	var s Streams
	reading, writing := net.Pipe()
	defer reading.Close()
	go io.Copy(io.Discard, reading)
	s.open.Store("open", &inlet{Conn: writing})
	for _, c := range []struct {
		name   string
		length int64
		want   int
	}{
		{"other", 1, http.StatusGone}, {"open", -1, http.StatusGone}, {"open", maxBody + 1, http.StatusGone},
		{"open", maxBody, http.StatusNoContent},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest("POST", Path+"?"+c.name, bytes.NewReader(make([]byte, max(c.length, 1))))
		r.ContentLength = c.length
		if s.Receive(w, r); w.Code != c.want {
			t.Errorf("%+v: status %d", c, w.Code)
		}
	}
}
