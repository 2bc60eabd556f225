package run

import (
	"cmp"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// dialerFor returns a dialler that reaches loopback from any of 250 addresses. One has too few ports for a crowd.
func dialerFor(address string) *net.Dialer {
	if to, err := netip.ParseAddrPort(address); err != nil || !to.Addr().Is4() || !to.Addr().IsLoopback() {
		return new(net.Dialer)
	}
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, 1+rand.N[byte](250))}, Control: choosePortLater}
}

// choosePortLater has the kernel pick the local port once it knows the destination, so that destinations can share it.
func choosePortLater(_, _ string, socket syscall.RawConn) (err error) {
	failed := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	return cmp.Or(failed, err)
}
