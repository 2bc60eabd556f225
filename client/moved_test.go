package client

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A statusOnlyConn is a connection on which the server only ever sends a Status.
type statusOnlyConn struct{ wire.Conn }

func (statusOnlyConn) Receive(int) (wire.Message, error) { return new(wire.Status), nil }

func TestNothingMoreIsTakenFromAnAddressThatItsServerHasLeft(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	c := &Client{fed: fed.Federation, state: new(folder.State)}
	conn := &filteringConn{Conn: statusOnlyConn{}, client: c, server: 1, address: fed.Server(1).ClientAddress}
	if c.applyMove(&wire.Moved{Server: 1}) == nil {
		t.Error("malformed news of a move is no fault")
	}
	if _, err := conn.Receive(wire.MaxControlMessage); err != nil {
		t.Fatal(err)
	}
	c.applyMove(wire.NewMoved(1, fed.Moved(1, federationtest.Addresses{Client: "new.example:1"}).Server(1).Addresses))
	if _, err := conn.Receive(wire.MaxControlMessage); err != errMoved {
		t.Errorf("after the move: %v", err)
	}
}
