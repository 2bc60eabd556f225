//go:build !linux

package run

import "net"

func dialerFor(string) *net.Dialer { return new(net.Dialer) }
