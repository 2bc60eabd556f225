package client_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A joinNetwork is the servers that a new client meets, in virtual time. Its invitation names the URLs
// of servers 2, 3 and 4. A server is honest unless the test puts something else at its address.
type joinNetwork struct {
	ctx     context.Context
	founded *federationtest.Federation // as the invitation has it
	now     *federationtest.Federation // as the honest servers have it
	file    []byte                     // that they publish
	at      map[string]func(net.Conn)
	running sync.WaitGroup
}

func simulateJoining(t *testing.T, test func(*joinNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		fed := federationtest.New(federationtest.Options{})
		j := &joinNetwork{ctx: ctx, founded: fed, now: fed, file: fed.Marshal(), at: map[string]func(net.Conn){}}
		defer j.running.Wait()
		defer cancel()
		test(j)
	})
}

func (j *joinNetwork) web(server int) string {
	return strings.TrimPrefix(j.founded.Server(server).URL, "http://")
}

func (j *joinNetwork) port(server int) string { return j.founded.Server(server).ClientAddress }

func (j *joinNetwork) dial(ctx context.Context, _, address string) (net.Conn, error) {
	serve := j.at[address]
	for n := 1; n <= federation.Size && serve == nil; n++ {
		switch address {
		case j.web(n):
			serve = publishes("", j.file)
		case j.now.Server(n).ClientAddress:
			serve = j.serveAs(n, j.enrol)
		}
	}
	if j.at[address] == nil {
		sleep(ctx, 50*time.Millisecond) // liars answer first
	}
	if serve == nil {
		return nil, net.ErrClosed
	}
	near, far := net.Pipe()
	context.AfterFunc(j.ctx, func() { far.Close() })
	j.running.Go(func() { serve(far); far.Close() })
	return near, nil
}

// publishes answers a request with those headers and that file.
func publishes(headers string, file []byte) func(net.Conn) {
	return func(c net.Conn) {
		http.ReadRequest(bufio.NewReader(c))
		fmt.Fprintf(c, "HTTP/1.1 200 OK\r\n%s\r\n%s", headers, file)
	}
}

// serveAs shakes hands as a server.
func (j *joinNetwork) serveAs(server int, talk func(wire.Conn)) func(net.Conn) {
	return func(c net.Conn) {
		acceptor := must.Get(wire.NewAcceptor(j.now.Key(server).Identity, func(ed25519.PublicKey) bool { return true }))
		if conn, _, err := acceptor.Accept(j.ctx, c); err == nil {
			talk(conn)
		}
	}
}

// enrol is an honest server's side of a connection.
func (j *joinNetwork) enrol(conn wire.Conn) {
	j.running.Go(func() {
		conn.Send(&wire.Era{Number: uint32(j.now.Era())})
		for n := 1; n <= federation.Size; n++ {
			conn.Send(wire.NewMoved(n, j.now.Server(n).Addresses))
		}
		conn.Send(&wire.Status{})
	})
	switch m, _ := conn.Receive(wire.MaxControlMessage); m.(type) {
	case *wire.WantFederation:
		conn.Send(&wire.Data{Bytes: j.now.Marshal()})
	case *wire.Enrol:
		conn.Send(&wire.Status{Standing: federation.Enrolled, Client: clientNumber})
	}
}

func (j *joinNetwork) move(servers ...int) {
	for _, n := range servers {
		j.now = j.now.Moved(n, federationtest.Addresses{Client: fmt.Sprintf("moved.example:%d", n)})
	}
}

func (j *joinNetwork) join() (took time.Duration, err error) {
	began := time.Now()
	err = client.Join(j.ctx, client.Config{Folder: new(client.Memory), Dial: j.dial}, j.founded.Invite(1).String())
	return time.Since(began), err
}

func hangs(c net.Conn) { io.Copy(io.Discard, c) }

func TestTrapNoServerHoldsUpAJoin(t *testing.T) {
	t.Parallel()
	liars := map[string]func(*joinNetwork) (web, port func(net.Conn)){
		"hangs": func(*joinNetwork) (_, _ func(net.Conn)) { return hangs, hangs },
		"drips": func(j *joinNetwork) (_, _ func(net.Conn)) {
			drip := func(send func() error) {
				for send() == nil && sleep(j.ctx, time.Second) {
				}
			}
			return func(c net.Conn) {
					publishes("", nil)(c)
					drip(func() error { _, err := c.Write([]byte("\n")); return err })
				}, j.serveAs(2, func(conn wire.Conn) {
					j.running.Go(func() { conn.Receive(wire.MaxControlMessage) })
					drip(func() error { return conn.Send(&wire.Status{}) })
				})
		},
		"sends the deepest file": func(j *joinNetwork) (_, _ func(net.Conn)) {
			file := federationtest.HostileFiles(j.founded.Federation)["nested lists"]
			return publishes("", file), j.serveAs(1, func(conn wire.Conn) { // the wrong key makes a client ask
				conn.Receive(wire.MaxControlMessage)
				conn.Send(&wire.Data{Bytes: file})
			})
		},
	}
	for news, happen := range map[string]func(*joinNetwork){
		"no news":         func(*joinNetwork) {},
		"five have moved": func(j *joinNetwork) { j.move(3, 4, 5, 6, 7) },
		"a later era":     func(j *joinNetwork) { j.now = j.now.Replaced(7, 10) },
	} {
		for name, liar := range liars {
			simulateJoining(t, func(j *joinNetwork) {
				happen(j)
				j.at[j.web(2)], j.at[j.port(2)] = liar(j)
				if took, err := j.join(); err != nil || took > 12*time.Second {
					t.Errorf("%s, and the liar %s: %v after %v", news, name, err, took)
				}
			})
		}
	}
}

// Every server has moved, and the only copy of the file that says so is slow.
func TestAJoinThatFailsWaitsForTheLastCopy(t *testing.T) {
	t.Parallel()
	simulateJoining(t, func(j *joinNetwork) {
		j.move(everyone...)
		j.at[j.web(4)] = func(c net.Conn) {
			sleep(j.ctx, 40*time.Second)
			publishes("", j.now.Marshal())(c)
		}
		if _, err := j.join(); err != nil {
			t.Error(err)
		}
	})
}

// A liar's quick copy must not cut short the wait for two honest ones, nor two false copies the
// wait for a true one.
func TestAJoinWaitsForTwoCopiesAndATrueOne(t *testing.T) {
	t.Parallel()
	for _, quick := range [][]int{{2}, {2, 3}} {
		simulateJoining(t, func(j *joinNetwork) {
			for _, n := range []int{2, 3, 4} {
				j.at[j.web(n)] = func(c net.Conn) {
					sleep(j.ctx, 30*time.Second)
					publishes("", j.file)(c)
				}
			}
			for _, n := range quick {
				j.at[j.web(n)] = publishes("", j.file[:len(j.file)/len(quick)])
			}
			if took, err := j.join(); err != nil || took < 30*time.Second {
				t.Errorf("%d quick copies: %v after %v", len(quick), err, took)
			}
		})
	}
}

// Two liars vouch for one number at every address, and move each other for as long as the client follows.
func TestLiarsWhoKeepMovingCountOnceAndAreFollowedSlowly(t *testing.T) {
	t.Parallel()
	simulateJoining(t, func(j *joinNetwork) {
		var dials atomic.Int64
		for _, liar := range []int{1, 2} {
			address := func(n int, version uint64) string { return fmt.Sprintf("liar%d.example:%d", n, 1+version%2) }
			var version atomic.Uint64
			serve := j.serveAs(liar, func(conn wire.Conn) {
				other, a := 3-liar, j.founded.Server(3-liar).Addresses
				a.Version += version.Add(1)
				a.ClientAddress = address(other, a.Version)
				if dials.Add(1) < 1000 {
					conn.Send(wire.NewMoved(other, must.Get(j.founded.Key(other).Sign(a))))
				}
				conn.Send(&wire.Status{Standing: federation.Enrolled, Client: 666})
			})
			j.at[j.port(liar)], j.at[address(liar, 0)], j.at[address(liar, 1)] = serve, serve, serve
		}
		for n := 3; n <= federation.Size; n++ {
			j.at[j.port(n)] = hangs
		}
		_, err := j.join()
		wantError(t, "Join", err, "too few")
		if dials.Load() < 3 || dials.Load() > 2*91 {
			t.Errorf("%d connections to the liars in 90 s", dials.Load())
		}
	})
}

// The client signs a reply to each of these.
func TestAJoiningClientReadsLittleFromAServer(t *testing.T) {
	t.Parallel()
	simulateJoining(t, func(j *joinNetwork) {
		replies := 0
		j.at[j.port(1)] = j.serveAs(1, func(conn wire.Conn) {
			for ; replies < 2000 && conn.Send(&wire.Status{Standing: federation.Expired}) == nil; replies++ {
				conn.Receive(wire.MaxControlMessage)
			}
		})
		_, err := j.join()
		synctest.Wait()
		if err != nil || replies == 0 || replies > 600 {
			t.Errorf("%v, after %d replies", err, replies)
		}
	})
}

// Each response holds the true file, so only the limit can make the client refuse it.
func TestAJoiningClientTakesNeitherLongHeadersNorGzip(t *testing.T) {
	t.Parallel()
	simulateJoining(t, func(j *joinNetwork) {
		var zipped bytes.Buffer
		w := gzip.NewWriter(&zipped)
		w.Write(j.file)
		w.Close()
		j.at[j.web(2)] = publishes("Padding: "+strings.Repeat("a", 100<<10)+"\r\n", j.file)
		j.at[j.web(3)] = publishes("Content-Encoding: gzip\r\n", zipped.Bytes())
		j.at[j.web(4)] = func(net.Conn) {}
		if _, err := j.join(); err != client.ErrUnreachable {
			t.Error(err)
		}
	})
}
