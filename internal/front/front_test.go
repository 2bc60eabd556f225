package front

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestAFrontWithoutALinkTakesNoClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		conn := s.connect(1)
		if s.cut(); !hangsUp(conn) || <-s.ended == nil {
			t.Error("it has kept a client, or calls that a clean end")
		}
		if _, err := wire.Dial(t.Context(), s.dial, "", s.key(1), fed.Server(1).Identity); err == nil {
			t.Error("it still listens")
		}
	})
}

func TestAFrontLeavesAServerThatMakesNoSense(t *testing.T) {
	errNoPort := errors.New("no port")
	for name, send := range map[string]func(*link.Conn){
		"kind":        func(c *link.Conn) { c.Put(link.Hello, 0, nil) },
		"certificate": func(c *link.Conn) { c.PutMessage(link.Certificate, 0, &wire.Done{}) },
		"move":        func(c *link.Conn) { c.PutMessage(link.Moved, 0, &wire.Done{}) },
		"welcome":     func(c *link.Conn) { c.PutMessage(link.Welcome, 0, &wire.Done{}) },
		"file":        func(c *link.Conn) { c.PutMessage(link.Welcome, 0, &wire.Data{}) },
		"":            func(c *link.Conn) { c.Stream(context.Background(), link.Welcome, 0, &wire.Data{Bytes: fed.Marshal()}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			near, far := net.Pipe()
			server := link.New(near, false)
			go server.Run(ctx, link.Handler{Frame: func(link.Frame) error { return nil }})
			send(server)
			listen := func(context.Context, *federation.Federation) ([]net.Listener, error) { return nil, errNoPort }
			if err := Run(ctx, far, Config{Listen: listen}); err == nil || (err == errNoPort) != (name == "") {
				t.Errorf("a bad %s: %v", name, err)
			}
		})
	}
}

// In the second case the client has expired and come back through another server, and its budget is its old number's.
func TestAClientThatLosesItsStandingOrNumberLosesItsSeat(t *testing.T) {
	for _, status := range []wire.Status{
		{Standing: federation.Excluded, Client: 1}, {Standing: federation.Enrolled, Client: 9},
		{Standing: federation.Enrolled, Client: 1, Stalled: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := runFront(t, 100)
			conn := s.connect(1)
			s.PutMessage(link.Message, 1, &status)
			if got, _ := next(conn).(*wire.Status); got == nil || *got != status || hangsUp(conn) == status.Stalled {
				t.Errorf("after %+v it was sent %+v", status, got)
			}
		})
	}
}

func TestAClientHasOneRequestUnderWay(t *testing.T) {
	for _, request := range []wire.Message{&wire.Enrol{}, &wire.Offer{}, &wire.Upload{Deal: new(wire.Deal)}, &wire.Head{}} {
		synctest.Test(t, func(t *testing.T) {
			s := runFront(t, 100)
			conn := s.connect(1)
			var heard atomic.Int32
			s.message = func(uint64, wire.Message) { heard.Add(1) }
			go func() { conn.Send(request); conn.Send(request); conn.Send(request) }()
			_, isHead := request.(*wire.Head) // of which a connection has only one
			for want := range int32(2) {
				if time.Sleep(time.Second); heard.Load() != want+1 && !isHead || isHead && heard.Load() != 1 {
					t.Errorf("after %d replies the server has had %d of %T", want, heard.Load(), request)
				}
				s.Put(link.Done, 1, nil)
			}
			if s.Put(link.Close, 1, nil); !hangsUp(conn) {
				t.Error("the server cannot hang up")
			}
		})
	}
}

func TestAClientIsNotHeardAfterABadMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		conn := s.connect(1)
		if conn.Send(&wire.Body{}); !hangsUp(conn) {
			t.Error("it may send a body unasked")
		}
		conn = s.connect(1)
		s.message = func(id uint64, _ wire.Message) { s.Put(link.Read, id, []byte{0, 0, 0, 10}) }
		conn.Send(&wire.Offer{})
		if conn.Send(&wire.Body{Bytes: make([]byte, 11)}); !hangsUp(conn) {
			t.Error("it may send more than the server has asked for")
		}
	})
}

func TestAMemberPaysMoreForADealing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		conn, began := s.connect(1), time.Now()
		s.message = func(id uint64, _ wire.Message) { s.Put(link.Done, id, nil) }
		for range 31 {
			conn.Send(&wire.Upload{Deal: new(wire.Deal)})
		}
		if took := time.Since(began).Round(time.Second); took != 10*time.Second {
			t.Errorf("31 dealings took %v", took)
		}
	})
}

func TestAClientThatDoesNotReadDelaysNobody(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // or the link might write each receipt alone, use up its burst, and pause
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		deaf, other, began := s.connect(1), s.connect(2), time.Now()
		for range 2*maxOutbox + 1 {
			s.PutMessage(link.Message, 1, &wire.Receipt{})
		}
		s.PutMessage(link.Message, 2, &wire.Receipt{})
		if next(other) == nil || time.Since(began) > 0 {
			t.Errorf("another's receipt took %v", time.Since(began))
		}
		if synctest.Wait(); !hangsUp(deaf) {
			t.Error("its messages pile up")
		}
	})
}

// Each client uploads at a random time in the middle half of each round. Its first five receipts are not
// enough, and the seventh may never come. Some clients only follow.
func TestADrainUnderLoadCutsNoUpload(t *testing.T) {
	const crowd = 200
	period := fed.Period
	for _, drainAt := range []time.Duration{period, period * 13 / 10, period * 17 / 10} {
		synctest.Test(t, func(t *testing.T) {
			s := runFront(t, 1000)
			var conns []wire.Conn
			for i := range uint32(crowd) {
				conns = append(conns, s.connect(i+1))
			}
			s.message = func(id uint64, m wire.Message) {
				round, admitted := m.(*wire.Upload).Round, rand.N(4*time.Second)
				time.AfterFunc(admitted, func() { s.PutMessage(link.Message, id, &wire.Receipt{Round: round, From: 0b11111}) })
				time.AfterFunc(admitted+time.Second, func() {
					s.PutMessage(link.Message, id, &wire.Receipt{Round: round, From: 0b1100000 >> (id % 2) & 0b1100000})
				})
			}
			began := time.Now()
			var leftIn [200]atomic.Int32 // each second
			var clients sync.WaitGroup
			for i, conn := range conns {
				var owed atomic.Int32 // messages with receipts
				var left atomic.Bool
				clients.Go(func() {
					for _, err := conn.Receive(100); err == nil; _, err = conn.Receive(100) {
						owed.Add(-1)
					}
					if left.Store(true); owed.Load() > 0 {
						t.Errorf("client %d was cut off at %v, before its receipts", i, time.Since(began))
					}
					leftIn[time.Since(began)/time.Second].Add(1)
				})
				clients.Go(func() {
					for round := range time.Duration(5 * min(i%4, 1)) {
						if time.Sleep(time.Until(began.Add(round*period + period/4 + rand.N(period/2)))); !left.Load() {
							owed.Add(2)
							conn.Send(&wire.Upload{Round: uint64(round) + 2})
						}
					}
				})
			}
			time.Sleep(drainAt)
			close(s.drain)
			synctest.Wait()
			if _, err := wire.Dial(t.Context(), s.dial, "", s.key(1), fed.Server(1).Identity); err == nil {
				t.Error("it still listens")
			}
			if err := <-s.ended; err != nil || !s.drains.Load() || time.Since(began) > drainAt+2*period {
				t.Errorf("the drain took %v: %v", time.Since(began)-drainAt, err)
			}
			clients.Wait()
			for second := range leftIn {
				if n := leftIn[second].Load(); n >= crowd/5 {
					t.Errorf("%d clients were sent away in second %d", n, second)
				}
			}
		})
	}
}

func TestADrainEndsInTwoPeriodsWhateverClientsDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		s.connect(1).Send(&wire.Upload{Round: 2})
		began := time.Now()
		if close(s.drain); <-s.ended != nil || time.Since(began).Round(time.Second) != 2*fed.Period {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestAnEmptyFrontDrainsAtOnceAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := runFront(t, 100), time.Now()
		synctest.Wait()
		if close(s.drain); <-s.ended != nil || !s.drains.Load() || time.Since(began) > 2*time.Second {
			t.Errorf("it took %v, and its server knows: %v", time.Since(began), s.drains.Load())
		}
	})
}

func TestOnlyFiveReceiptsInADrainSendAClientAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		conn := s.connect(1)
		leavesAfter := func(round uint64, from uint8) bool {
			s.PutMessage(link.Message, 1, &wire.Receipt{Round: round, From: from})
			next(conn)
			time.Sleep(fed.Period / 8)
			return conn.Send(&wire.Follow{From: 99}) != nil
		}
		if leavesAfter(2, 0b1111111) {
			t.Error("it was sent away without a drain")
		}
		close(s.drain)
		if synctest.Wait(); leavesAfter(3, 0b1111) || !leavesAfter(3, 0b10000) {
			t.Error("it was not sent away at the fifth receipt")
		}
	})
}

func TestAMemberIsHeldUpByALateFirstStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		early := s.connect(1)
		s.statusTakes.Store(int64(2 * time.Second))
		s.connect(0)
		s.PutMessage(link.Message, 1, &wire.Status{Standing: federation.Enrolled, Client: 1})
		next(early)
		if time.Sleep(time.Second); s.heldUp.Load() != 0 {
			t.Error("a stranger or a second Status counts")
		}
		s.connect(2)
		if time.Sleep(time.Second); s.heldUp.Load() != 1 {
			t.Error("the server was not told")
		}
	})
}
