package server

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/shareport"
)

// A port is a TCP port for [listen] to open.
type port struct {
	name, address string
	listener      *net.Listener // is set by listen
}

// listen opens all of the ports, or none.
func listen(openPort func(network, address string) (net.Listener, error), ports ...port) (closeAll func(), err error) {
	var open []net.Listener
	closeAll = func() {
		for _, l := range open {
			l.Close()
		}
	}
	for _, p := range ports {
		network := "tcp"
		if p.name == "clients" || p.name == "web" { // which fronts may share
			network = shareport.Owned
		}
		if *p.listener, err = openPort(network, p.address); err != nil {
			closeAll()
			advice := "stop what is using it"
			if errors.Is(err, os.ErrPermission) {
				advice = "start the server with its systemd unit, which may use ports below 1024"
			} else if _, unknown := errors.AsType[*net.DNSError](err); unknown || errors.Is(err, syscall.EADDRNOTAVAIL) {
				advice = "give this machine that address"
			}
			return nil, fmt.Errorf("cannot open the %s port (%w): %s, or choose another in %s",
				p.name, err, advice, homedir.SettingsFile)
		}
		open = append(open, *p.listener)
	}
	return closeAll, nil
}
