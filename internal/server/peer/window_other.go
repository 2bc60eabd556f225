//go:build !linux

package peer

import "syscall"

// openWindow does something only on Linux.
func openWindow(_, _ string, _ syscall.RawConn) error { return nil }
