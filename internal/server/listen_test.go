package server

import (
	"net"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/shareport"
)

func TestAnAddressOfAnotherMachineIsNotCalledBusy(t *testing.T) {
	var l net.Listener
	closeAll, err := listen(shareport.Listen, port{"web", "192.0.2.1:7404", &l})
	if err == nil {
		closeAll()
		t.Skip("this machine may listen at any address")
	}
	if !strings.Contains(err.Error(), "give this machine that address") {
		t.Error(err)
	}
}
