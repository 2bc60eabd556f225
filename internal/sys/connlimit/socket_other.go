//go:build !linux

package connlimit

import (
	"net"
	"time"
)

// Only Linux is asked about its sockets.

func hasHungUp(net.Conn) bool { return false }

func sinceLastByte(net.Conn) time.Duration { return 0 }
