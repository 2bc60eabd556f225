package webrelay

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/acme"

	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// An operator has a server and two fronts, each with a web port that speaks HTTPS.
type operator struct {
	hub                    *Hub
	relays                 []*Relay
	ports                  []port // the server's first
	certificate, challenge atomic.Pointer[tls.Certificate]
}

type port struct {
	address string
	tunnels *connlimit.ChanListener
}

func newCertificate() *tls.Certificate {
	key, template := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

func socketPair() (near, far net.Conn) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	return must.Get(net.Dial("tcp", l.Addr().String())), must.Get(l.Accept())
}

func (o *operator) holds(r *Relay) bool {
	_, held := o.hub.holders.Load(r.Streams.Prefix())
	return held
}

func await(t testing.TB, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened")
		}
	}
}

func newOperator(t testing.TB) *operator {
	o := new(operator)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	o.certificate.Store(newCertificate())
	certificate := func(challenge bool) *tls.Certificate {
		return map[bool]*tls.Certificate{false: o.certificate.Load(), true: o.challenge.Load()}[challenge]
	}
	site := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "site ", r.URL, r.Header) })
	serve := func(site http.Handler, streams *tunnel.Streams, certificate func(bool) *tls.Certificate) {
		l, tunnels := must.Get(net.Listen("tcp", "127.0.0.1:0")), connlimit.NewChanListener()
		o.ports = append(o.ports, port{l.Addr().String(), tunnels})
		tasks.Go(func() {
			web.ServeStreams(t.Context(), https.NewListener(l, certificate), web.WithTunnels(site, tunnels), streams)
		})
	}
	o.hub = NewHub(site, certificate)
	serve(site, o.hub.Streams, certificate)
	for range 2 {
		r := NewRelay(func(_ context.Context, p wire.Protocol) (net.Conn, error) {
			near, far := socketPair()
			if p == wire.FrontCallProtocol {
				go o.hub.ServeCalls(t.Context(), far)
			} else {
				go o.hub.ServeBack(t.Context(), far)
			}
			return near, nil
		})
		o.relays = append(o.relays, r)
		tasks.Go(func() { r.Run(t.Context()) })
		serve(r.Site, r.Streams, r.Certificate)
		await(t, func() bool { return o.holds(r) })
	}
	return o
}

var browser = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

// open opens a browser's tunnel, and returns its name and its other end.
func (p port) open(t testing.TB) (string, net.Conn) {
	response := must.Get(browser.Post("https://"+p.address+tunnel.Path, "", nil))
	name := make([]byte, 26)
	must.Get(io.ReadFull(response.Body, name))
	t.Cleanup(func() { response.Body.Close() })
	return string(name), must.Get(p.tunnels.Accept())
}

func (p port) post(name string, body []byte) int {
	response := must.Get(browser.Post("https://"+p.address+tunnel.Path+"?"+name, "", bytes.NewReader(body)))
	response.Body.Close()
	return response.StatusCode
}

func TestABrowsersBytesReachItsTunnelFromAnyPort(t *testing.T) {
	o := newOperator(t)
	for i, holder := range o.ports {
		name, conn := holder.open(t)
		for j, p := range o.ports {
			sent := bytes.Repeat(fmt.Appendf(nil, "%127d\n", j), 512) // the longest; one long read of it would look like too many headers
			got := make(chan []byte, 1)
			go func() { b, _ := io.ReadAll(io.LimitReader(conn, int64(len(sent)))); got <- b }()
			if status := p.post(name, sent); status != http.StatusNoContent || !bytes.Equal(<-got, sent) {
				t.Fatalf("from %d to %d: %d", j, i, status)
			}
			for _, wrong := range []string{name[:25] + "0", "0" + name[1:], "0"} {
				if status := p.post(wrong, sent[:1]); status != http.StatusGone {
					t.Errorf("from %d to %q: %d", j, wrong, status)
				}
			}
		}
	}
}

func TestAReaderOfAFrontReachesOnlyTheSiteAndIsNotNamed(t *testing.T) {
	request := must.Get(http.NewRequest("GET", "https://"+newOperator(t).ports[1].address+"/round/1?q=a+b", nil))
	request.Host = certificateHost
	request.Header.Set("X-Forwarded-For", "127.0.0.9")
	response := must.Get(browser.Do(request))
	defer response.Body.Close()
	if seen := string(must.Get(io.ReadAll(response.Body))); !strings.HasPrefix(seen, "site /round/1?q=a+b") || strings.Contains(seen, "127.") {
		t.Errorf("%q", seen)
	}
}

func TestAFrontShowsWhicheverCertificateItsServerHas(t *testing.T) {
	o := newOperator(t)
	shows := func(c *tls.Certificate, protocols ...string) bool {
		conn, err := tls.Dial("tcp", o.ports[1].address, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
		if err != nil {
			return false
		}
		defer conn.Close()
		return bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, c.Certificate[0])
	}
	first, challenge, renewed := o.certificate.Load(), newCertificate(), newCertificate()
	if _, err := o.hub.chain(true); err == nil || o.relays[0].Certificate(true) != nil || !shows(first) || shows(first, acme.ALPNProto) {
		t.Error("at first")
	}
	if o.challenge.Store(challenge); !shows(challenge, acme.ALPNProto) || !shows(first) {
		t.Error("during a challenge")
	}
	o.challenge.Store(nil)
	if _, err := o.hub.sign(make([]byte, 64)); err == nil {
		t.Error("it signs for any certificate")
	}
	if o.certificate.Store(renewed); shows(first) || !shows(renewed) {
		t.Error("after a renewal")
	}
}

func TestAFrontHoldsItsPrefixAloneAndUntilItLeaves(t *testing.T) {
	o := newOperator(t)
	claim := func(prefix string) (net.Conn, *atomic.Bool) {
		near, far := socketPair()
		t.Cleanup(func() { near.Close() })
		io.WriteString(near, prefix)
		ended := new(atomic.Bool)
		go func() { o.hub.ServeBack(t.Context(), far); ended.Store(true) }()
		return near, ended
	}
	_, ended := claim(o.relays[0].Streams.Prefix())
	if await(t, ended.Load); !o.holds(o.relays[0]) {
		t.Error("the first front has lost its prefix")
	}
	third := NewRelay(nil)
	conn, ended := claim(third.Streams.Prefix())
	await(t, func() bool { return o.holds(third) })
	conn.Close()
	if await(t, ended.Load); o.holds(third) {
		t.Error("a front that has left holds its prefix")
	}
}

func TestACallIsBounded(t *testing.T) {
	o := newOperator(t)
	for size, want := range map[int]error{maxBody: nil, maxBody + 1: errRefused} {
		if _, err := call(t.Context(), o.relays[0].server, certificateHost, make([]byte, size)); err != want {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

// BenchmarkUpload times a browser's upload, by the port that it reaches. It includes the browser's work.
func BenchmarkUpload(b *testing.B) {
	for name, at := range map[string]int{"the holder": 1, "another front": 2} {
		b.Run(name, func(b *testing.B) {
			o := newOperator(b)
			name, conn := o.ports[1].open(b)
			conn.(interface{ Trust() }).Trust()
			go io.Copy(io.Discard, conn)
			for b.Loop() {
				o.ports[at].post(name, make([]byte, 720))
			}
		})
	}
}
