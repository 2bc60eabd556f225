package peer

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func newSocket(t *testing.T) int {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Close(socket) })
	return socket
}

func widestWindow(t *testing.T) int {
	socket := newSocket(t)
	unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, 1<<30)
	return windowOf(socket)
}

func TestAConnectionToAPeerBeginsWithAWideWindow(t *testing.T) {
	if widestWindow(t) < window {
		t.Skip("net.core.rmem_max is too low")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := links(t, 5, "").config.Dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	socket, _ := conn.(*net.TCPConn).SyscallConn()
	got := 0
	if socket.Control(func(fd uintptr) { got = windowOf(int(fd)) }); got != window {
		t.Errorf("the window is %d bytes", got)
	}
}

func TestAWindowThatTheKernelWouldCutIsLeftToGrow(t *testing.T) {
	socket := newSocket(t)
	before := windowOf(socket)
	if fixWindow(socket, widestWindow(t)+1); windowOf(socket) != before {
		t.Errorf("the window is fixed at %d bytes", windowOf(socket))
	}
}
