package shareport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// allowSharing leaves a socket as it is if the kernel refuses. A second listener then fails.
func allowSharing(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
}
