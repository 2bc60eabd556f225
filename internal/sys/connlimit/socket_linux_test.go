package connlimit

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// acceptAfter leaves a caller and its hello in the kernel's queue for a time.
func acceptAfter(t *testing.T, d time.Duration) (near net.Conn, far *pendingConn, ctx context.Context) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near = must.Get(net.Dial("tcp", l.Addr().String()))
	near.Write([]byte{0})
	time.Sleep(d)
	far = &pendingConn{
		conn: must.Get(l.Accept()), turns: newTurns(1000), line: newLine(),
		tracker: new(tracker), evictedAt: new(time.Time), acceptedAt: time.Now(),
	}
	t.Cleanup(func() { near.Close(); far.conn.Close() })
	return near, far, context.WithValue(t.Context(), pendingKey{}, far)
}

func TestAWaitInTheKernelsQueueHoldsACallerUp(t *testing.T) {
	_, _, ctx := acceptAfter(t, 500*time.Millisecond)
	if AwaitTurn(ctx, Needed); !HeldUp(ctx, 50*time.Millisecond) {
		t.Error("the wait was not seen")
	}
}

// The hello is in the kernel before anybody serves the port, as at a change of era.
func TestAWaitAtAnUnservedPortHoldsNoCallerUp(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	near := must.Get(net.Dial("tcp", l.Addr().String()))
	defer near.Close()
	near.Write([]byte{0})
	time.Sleep(200 * time.Millisecond)
	ctx, stop := context.WithCancel(t.Context())
	began := time.Now()
	Serve(ctx, l, Limits{Unauthenticated: 1, Total: 1, Timeout: time.Hour}, func(ctx context.Context, _ net.Conn, _ func()) {
		defer stop()
		if err := AwaitTurn(ctx, Needed); err != nil || HeldUp(ctx, time.Since(began)) {
			t.Error("it was held up for longer than the port has been served, or got no turn:", err)
		}
	})
}

// The caller drops them itself.
func TestTrapLostPacketsHoldNoCallerUp(t *testing.T) {
	near, far, ctx := acceptAfter(t, 0)
	far.acceptedAt = time.Now().Add(-time.Hour)
	withSocket(near, func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
			t.Skip("this kernel has no socket filters:", err)
		}
	})
	far.conn.Write([]byte{0})
	for began, resent := time.Now(), false; !resent; time.Sleep(10 * time.Millisecond) {
		withSocket(far.conn, func(fd uintptr) {
			resent = must.Get(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)).Total_retrans > 0
		})
		if time.Since(began) > time.Minute {
			t.Fatal("no packet was sent again")
		}
	}
	if HeldUp(ctx, time.Second) {
		t.Error("it is held up")
	}
}
