package connlimit

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasHungUp reports whether the other end has closed the TCP connection under conn.
func hasHungUp(conn net.Conn) (hungUp bool) {
	switch conn := conn.(type) {
	case *net.TCPConn:
		if raw, err := conn.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
				hungUp = n > 0
			})
		}
	case interface{ NetConn() net.Conn }:
		return hasHungUp(conn.NetConn())
	}
	return hungUp
}
