//go:build !linux

package shareport

import "syscall"

func allowSharing(_, _ string, _ syscall.RawConn) error { return nil }
