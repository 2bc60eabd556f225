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

func TestLostPacketsHoldACallerUp(t *testing.T) {
	near, far, ctx := acceptAfter(t, 0)
	if far.acceptedAt = time.Now().Add(-time.Hour); HeldUp(ctx, time.Second) {
		t.Fatal("it is held up, though it is only slow")
	}
	withSocket(near, func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
			t.Skip("this kernel has no socket filters:", err)
		}
	})
	far.conn.Write([]byte{0})
	for began := time.Now(); !HeldUp(ctx, time.Second); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the loss was not seen")
		}
	}
	if HeldUp(ctx, 2*time.Hour) {
		t.Error("it is held up, though the loss has cost it little")
	}
}
