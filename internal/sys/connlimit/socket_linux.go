package connlimit

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// withSocket calls f with the TCP socket under conn, if there is one.
func withSocket(conn net.Conn, f func(fd uintptr)) {
	switch conn := conn.(type) {
	case *net.TCPConn:
		if raw, err := conn.SyscallConn(); err == nil {
			raw.Control(f)
		}
	case interface{ NetConn() net.Conn }:
		withSocket(conn.NetConn(), f)
	}
}

// hasHungUp reports whether the other end has closed the TCP connection under conn.
func hasHungUp(conn net.Conn) (hungUp bool) {
	withSocket(conn, func(fd uintptr) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		hungUp = n > 0
	})
	return hungUp
}

// sinceLastByte returns how long ago the last byte reached the kernel.
func sinceLastByte(conn net.Conn) (since time.Duration) {
	withSocket(conn, func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			since = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return since
}
