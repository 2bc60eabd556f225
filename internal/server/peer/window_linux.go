package peer

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// window is how much a peer may send on a connection before any of it is read. It is what a sender has in flight at most.
const window = 4 << 20

// openWindow gives a socket its whole window before it connects. The kernel would begin with 128 KiB, and widen that only
// while all that arrives is read at once. The connections of a bundle are read in turn, so theirs stayed narrow for seconds.
func openWindow(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { fixWindow(int(fd), window) })
}

// fixWindow sets a socket's window, unless net.core.rmem_max is less. A window that has been set no longer grows.
func fixWindow(socket, size int) {
	trial, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	defer unix.Close(trial)
	unix.SetsockoptInt(trial, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	if windowOf(trial) == size {
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	}
}

// windowOf leaves out the half of a socket's buffer that is for the kernel's own records.
func windowOf(socket int) int {
	buffer, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return buffer / 2
}
