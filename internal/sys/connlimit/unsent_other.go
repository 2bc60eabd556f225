//go:build !linux

package connlimit

import "net"

// LimitUnsent does something only on Linux.
func LimitUnsent(net.Listener) {}
