package shareport

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func freeAddress(t *testing.T) string {
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return addresses.Of(1, localnet.Clients)
}

func TestAPortHasOneOwnerAndAllWhoListenShareItsConnections(t *testing.T) {
	address := freeAddress(t)
	owner, guest := must.Get(Listen(Owned, address)), must.Get(Join(address))
	defer guest.Close()
	if _, err := Listen(Owned, address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second owner: %v", err)
	}
	accepted := make(chan net.Listener)
	for _, l := range []net.Listener{owner, guest} {
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				conn.Close()
				accepted <- l
			}
		}()
	}
	busy := map[net.Listener]bool{}
	for range 64 {
		must.Get(net.Dial("tcp", address)).Close()
		busy[<-accepted] = true
	}
	if len(busy) != 2 {
		t.Error("one listener had every connection")
	}
	owner.Close()
	must.Get(Listen(Owned, address)).Close() // a server restarts beside a front that is stuck
}

func TestAnotherProgramsUDPPortStopsNoServer(t *testing.T) {
	address := freeAddress(t)
	defer must.Get(net.ListenPacket("udp", address)).Close()
	must.Get(Listen(Owned, address)).Close()
}
