package connlimit

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent keeps the kernel from queueing megabytes for each connection of l that is not being
// read. Bytes in flight are not limited, so fast readers lose nothing.
func LimitUnsent(l net.Listener) {
	const maxUnsent = 128 << 10
	if tcp, ok := l.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			// Accepted connections inherit the option. A kernel that lacks it keeps its own limit.
			raw.Control(func(fd uintptr) {
				unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
			})
		}
	}
}
