//go:build !linux

package lobby

import "net"

// LimitUnsent does something only on Linux.
func LimitUnsent(net.Listener) {}
