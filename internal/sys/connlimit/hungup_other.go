//go:build !linux

package connlimit

import "net"

// hasHungUp cannot tell on this system.
func hasHungUp(net.Conn) bool { return false }
