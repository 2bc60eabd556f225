package peer

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var fed = federationtest.New(federationtest.Options{})

const renew = 50 * time.Millisecond

// links returns server self's links, on which every peer is at address.
func links(t *testing.T, self int, address string) *Links {
	config := Config{
		Self: self, Key: fed.Key(self).Identity, MaxRequest: wire.MaxControlMessage, MaxConnAge: renew,
		Meter: func(c net.Conn) net.Conn { return c },
		Wrap:  func(_ int, c wire.Conn) wire.Conn { return c },
	}
	for i, card := range fed.Servers {
		config.Keys[i] = card.Identity
	}
	config.Locate = func(int) string { return address }
	l, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func run(t *testing.T, l *Links, address string, handle Handler) (bound string, stop func()) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { l.Run(ctx, listener, handle); close(done) }()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

// callInTime repeats a call only if it failed after as long as a handshake may take,
// which shows nothing but a slow machine.
func callInTime(t *testing.T, l *Links, to int, request wire.Message, handle func(wire.Message) error) (err error) {
	for range 10 {
		began := time.Now()
		if err = l.Call(t.Context(), to, request, wire.MaxControlMessage, handle); err == nil || time.Since(began) < dialTimeout {
			break
		}
	}
	return err
}

func TestCallsAndPushesOutliveARestart(t *testing.T) {
	pushed := make(chan int, 1000)
	handle := func(_ context.Context, from int, m wire.Message, conn wire.Conn) error {
		if _, ok := m.(*wire.Forward); ok {
			pushed <- from
			return nil
		}
		conn.Send(&wire.Data{Bytes: []byte{byte(from)}})
		return conn.Send(&wire.Done{})
	}
	address, stop := run(t, links(t, 2, ""), "127.0.0.1:0", handle)
	caller := links(t, 5, address)
	run(t, caller, "127.0.0.1:0", nil)
	call := func(to int) (seenAs int, err error) {
		err = callInTime(t, caller, to, &wire.LogRequest{}, func(m wire.Message) error {
			seenAs = int(m.(*wire.Data).Bytes[0])
			return nil
		})
		return seenAs, err
	}
	for life := range 2 {
		if seenAs, err := call(2); seenAs != 5 || err != nil {
			t.Fatalf("life %d: seen as %d, %v", life, seenAs, err)
		}
		for from := 0; from != 5; { // a push may be lost
			caller.Push(2, func(conn wire.Sender) error { return conn.Send(&wire.Forward{}) })
			select {
			case from = <-pushed:
			case <-time.After(50 * time.Millisecond):
			}
		}
		stop()
		for len(pushed) > 0 {
			<-pushed
		}
		_, stop = run(t, links(t, 2, ""), address, handle)
	}
	if _, err := call(3); err == nil {
		t.Error("server 2 passed for server 3")
	}
}

func TestOnlyTheQuorumMakesQueuesLong(t *testing.T) {
	l := links(t, 1, "") // not running, so nothing leaves its queues
	fill := func(peers ...int) (queued int) {
		for range 2 * maxQueue {
			for _, to := range peers {
				l.Push(to, nil)
			}
		}
		return len(l.peers[peers[0]-1].queue)
	}
	if queued := fill(2, 3); queued > maxLag+1 {
		t.Errorf("two stuck peers have %d messages kept for them", queued)
	}
	if queued := fill(2, 3, 4, 5, 6, federation.Size); queued != maxQueue {
		t.Errorf("only %d messages of a burst were kept", queued)
	}
}

// Every member of a large federation may upload at one entry at once. Servers 6 and 7 lie, and read at
// once. The entry needs all four honest peers, and does not vouch if it has lost a forward to any.
func TestABurstOfMembersLosesNoForwardToAnHonestPeer(t *testing.T) {
	knownbug.Mark(t, "entry-burst")
	l := links(t, 1, "")
	for member := range 20_000 {
		for to := 2; to <= 5; to++ {
			l.Push(to, nil)
			if member%to == 0 { // server 2's link keeps up with half of the burst, and server 5's with a fifth
				<-l.peers[to-1].queue
			}
		}
	}
	if lost := len(l.LostTo(time.Hour)); lost > 0 {
		t.Errorf("forwards to %d honest peers were dropped", lost)
	}
}

func TestOnlyTheQuorumMakesABacklog(t *testing.T) {
	l := links(t, 1, "")
	for to := 2; to <= 4; to++ {
		if backlog := l.Backlog(); backlog != 0 {
			t.Fatalf("%d slow peers make a backlog of %v", to-2, backlog)
		}
		l.Push(to, nil) // and it never leaves, as for a peer that is paused
		time.Sleep(10 * time.Millisecond)
	}
	if backlog := l.Backlog(); backlog < 10*time.Millisecond {
		t.Errorf("three slow peers make a backlog of %v", backlog)
	}
}

// With two peers down every other is needed, however slow. Dropping its messages
// would keep their clients out of the round, and have them all upload again.
func TestPeersThatAreDownAreNoPartOfTheQuorum(t *testing.T) {
	l := links(t, 1, "127.0.0.1:1") // where nothing listens
	for _, to := range []int{2, 3} {
		go l.stream(t.Context(), to, 0)
		for l.Push(to, nil); !l.peers[to-1].unreachable.Load(); {
			time.Sleep(time.Millisecond)
		}
	}
	for i := range maxQueue {
		if !l.Push(4, nil) {
			t.Fatalf("message %d for a peer that is needed was dropped", i)
		}
	}
	if time.Sleep(10 * time.Millisecond); l.Backlog() < 10*time.Millisecond {
		t.Errorf("a slow peer that is needed makes a backlog of %v", l.Backlog())
	}
}

func TestALostPushIsNoticed(t *testing.T) {
	hangUp := func(context.Context, int, wire.Message, wire.Conn) error { return net.ErrClosed }
	hangsUp, _ := run(t, links(t, 2, ""), "127.0.0.1:0", hangUp)
	for _, address := range []string{hangsUp, "127.0.0.1:1"} {
		l := links(t, 1, address)
		go l.stream(t.Context(), 2, 0)
		l.Push(2, func(conn wire.Sender) error { return conn.Send(&wire.Forward{}) })
		for began := time.Now(); !slices.Equal(l.LostTo(time.Hour), []int{2}); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("a push to %s was lost without notice", address)
			}
		}
		if l.LostTo(0) != nil {
			t.Error("an earlier loss still counts")
		}
	}
}

// Two liars and a member could have a round given up, if an honest server named a peer for one lost push.
func TestAPushGetsASecondTry(t *testing.T) {
	for name, c := range map[string]struct {
		failedDials, hangUps, sends int32
		lost                        bool
	}{
		"the connection breaks": {hangUps: 1, sends: 2},
		"the peer restarts":     {failedDials: 2, sends: 1},
		"it breaks again":       {hangUps: 9, sends: 2, lost: true},
	} {
		var dials, sends atomic.Int32
		var l *Links
		var started sync.WaitGroup
		started.Add(1)
		address, _ := run(t, links(t, 2, ""), "127.0.0.1:0", func(context.Context, int, wire.Message, wire.Conn) error {
			if started.Wait(); dials.Load() > 1 && l.LostTo(time.Hour) == nil {
				t.Errorf("%s: the push counts as delivered before it is acknowledged", name)
			}
			if sends.Add(1) <= c.hangUps {
				return net.ErrClosed
			}
			return nil
		})
		l = links(t, 1, "")
		started.Done()
		l.config.Locate = func(int) string {
			if dials.Add(1) <= c.failedDials {
				return "127.0.0.1:1"
			}
			return address
		}
		l.Push(2, func(conn wire.Sender) error { return conn.Send(&wire.Forward{}) })
		go l.stream(t.Context(), 2, 0)
		for dials.Load() == 0 || l.peers[1].inFlight[0].Load() != nil {
			time.Sleep(time.Millisecond)
		}
		if lost := l.LostTo(time.Hour) != nil; lost != c.lost || sends.Load() != c.sends {
			t.Errorf("%s: it was sent %d times, and lost is %v", name, sends.Load(), lost)
		}
	}
}

// Or a server would hoard uploads for a peer that is down.
func TestPushesToAPeerThatStaysDownAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := links(t, 1, "") // so each dial fails
		go l.stream(t.Context(), 2, 0)
		for _, patience := range []time.Duration{resendFor + 2*redialDelay, 2 * batchDelay} {
			l.Push(2, nil)
			if time.Sleep(patience); l.peers[1].inFlight[0].Load() != nil || l.LostTo(2*redialDelay) == nil {
				t.Errorf("a push is not dropped after %v", patience)
			}
			time.Sleep(time.Second)
		}
	})
}

// Repairs carry seeds, and both ends of a connection keep the keys to all that it
// ever carried. One kept for months would give whoever seizes either server the
// seeds of rounds whose sealing keys are long erased.
func TestTrapConnectionOutlivesTheSealingKeys(t *testing.T) {
	for _, busy := range []bool{false, true} {
		callee, closed := links(t, 2, ""), make(chan struct{}, 1)
		callee.config.Wrap = func(_ int, c wire.Conn) wire.Conn { return closeNotifier{c, closed} }
		address, _ := run(t, callee, "127.0.0.1:0", func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
			time.Sleep(renew / 2) // so that a busy connection is hardly ever idle
			return conn.Send(&wire.Done{})
		})
		caller := links(t, 5, address)
		run(t, caller, "127.0.0.1:0", nil)
		for start, first := time.Now(), true; len(closed) == 0; first = false {
			if !first && !busy {
				time.Sleep(renew)
			} else if err := callInTime(t, caller, 2, &wire.WantHeld{}, nil); err != nil {
				t.Fatal(err)
			}
			if time.Since(start) > 200*renew {
				t.Fatalf("busy %v: the connection is still open", busy)
			}
		}
	}
}

// The caller does not run, so no timer can close the connection by chance.
func TestAConnectionThatGrewOldInACallIsNotKept(t *testing.T) {
	slow := func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		time.Sleep(renew)
		return conn.Send(&wire.Done{})
	}
	address, _ := run(t, links(t, 2, ""), "127.0.0.1:0", slow)
	caller := links(t, 5, address)
	defer caller.closeIdle(2)
	if err := callInTime(t, caller, 2, &wire.WantHeld{}, nil); err != nil || len(caller.peers[1].idle) > 0 {
		t.Errorf("%d connections are kept, and the error is %v", len(caller.peers[1].idle), err)
	}
}

// A closeNotifier connection says when it is closed.
type closeNotifier struct {
	wire.Conn
	closed chan struct{}
}

func (w closeNotifier) Close() error {
	select {
	case w.closed <- struct{}{}:
	default:
	}
	return w.Conn.Close()
}

// The quick peers may be two that hold nothing, and the slow ones then make the quorum.
func TestSlowPeerLosesNothingOfAFullRound(t *testing.T) {
	l := links(t, 1, "")
	for i := range 50_000 / federation.Size {
		if !l.Push(2, nil) {
			t.Fatalf("message %d was dropped", i)
		}
	}
}

// Or one peer could take the connections that the other five need.
func TestAPeerGetsOnlySoManyConnections(t *testing.T) {
	l := links(t, 2, "")
	for open, want := range map[int32]bool{maxIncoming - 1: true, maxIncoming: false} {
		l.peers[0].incoming.Store(open)
		conn := new(closedConn)
		if l.serve(t.Context(), 1, conn, nil); conn.wasRead != want {
			t.Errorf("with %d open: listened to is %v", open, conn.wasRead)
		}
	}
}

type closedConn struct {
	wire.Conn
	wasRead bool
}

func (c *closedConn) Receive(int) (wire.Message, error) { c.wasRead = true; return nil, net.ErrClosed }
func (c *closedConn) Close() error                      { return nil }

// A slower machine only makes the bound easier to keep.
func TestAPeerThatHangsUpGetsFewHandshakes(t *testing.T) {
	var handshakes atomic.Int64
	address, _ := run(t, links(t, 2, ""), "127.0.0.1:0", func(context.Context, int, wire.Message, wire.Conn) error {
		handshakes.Add(1)
		return net.ErrClosed
	})
	pusher, began := links(t, 5, address), time.Now()
	run(t, pusher, "127.0.0.1:0", nil)
	const atOnce = 5 * streams
	for ; handshakes.Load() < atOnce+6; time.Sleep(time.Millisecond) {
		for range 200 {
			pusher.Push(2, func(conn wire.Sender) error { return conn.Send(&wire.Forward{}) })
		}
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("%d handshakes in %v", handshakes.Load(), took)
	}
}

// The peer has all the connections that it may have for calls and pushes. The log's link
// gets through all the same, and neither end's bytes are taken for messages.
func TestBulkConnectionsCannotKeepTheLogOut(t *testing.T) {
	callee := links(t, 2, "")
	callee.peers[5-1].incoming.Store(maxIncoming)
	callee.config.ServeLog = func(from int, conn net.Conn) { conn.Write([]byte{byte(from)}) }
	address, _ := run(t, callee, "127.0.0.1:0", nil)
	conn, err := links(t, 5, address).DialLog(t.Context(), 2)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, _ := io.ReadAll(conn); string(got) != "\x05" {
		t.Errorf("read %q from the log's link", got)
	}
}

// In a flood, the peer's port would drop the log's handshake as the oldest of several from one network.
func TestTrapNoOtherHandshakeStartsDuringTheLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := links(t, 1, "")
		dialled, proceed := make(chan int, 3), make(chan struct{})
		caller.config.Locate = func(peer int) string {
			dialled <- peer
			<-proceed
			return "" // so the dial fails
		}
		call := func(to int) { caller.Call(t.Context(), to, &wire.LogRequest{}, wire.MaxControlMessage, nil) }

		go caller.DialLog(t.Context(), 2)
		<-dialled
		go call(2)
		go call(3)
		synctest.Wait()
		if len(dialled) != 1 || <-dialled != 3 {
			t.Error("while the log dials server 2, only the call to server 3 may dial")
		}
		close(proceed)
		synctest.Wait()
		if len(dialled) != 1 {
			t.Error("the call to server 2 did not dial after the log had")
		}
	})
}

// A batch that has left its queue still counts, until the peer has dealt with it.
func TestAPushIsUnconfirmedUntilThePeerHasDealtWithIt(t *testing.T) {
	began, proceed := make(chan struct{}), make(chan struct{})
	address, _ := run(t, links(t, 2, ""), "127.0.0.1:0", func(context.Context, int, wire.Message, wire.Conn) error {
		close(began)
		<-proceed
		return nil
	})
	l := links(t, 1, address)
	l.Push(3, nil) // these never leave
	l.Push(4, nil)
	if age := l.Unconfirmed(); age != 0 {
		t.Errorf("two slow peers make pushes unconfirmed for %v", age)
	}
	go l.stream(t.Context(), 2, 0)
	l.Push(2, func(conn wire.Sender) error { return conn.Send(&wire.Forward{}) })
	<-began
	if l.Unconfirmed() == 0 {
		t.Error("a push is confirmed while the peer works on it")
	}
	close(proceed)
	for since := time.Now(); l.Unconfirmed() > 0; time.Sleep(time.Millisecond) {
		if time.Since(since) > time.Minute {
			t.Fatal("a push is never confirmed")
		}
	}
}
