//go:build !linux

package connlimit

import (
	"net"
	"time"
)

// Only Linux is asked about its sockets.

func hasHungUp(net.Conn) bool { return false }

func kernelView(net.Conn) (sinceLastByte time.Duration, resent bool) { return 0, false }
