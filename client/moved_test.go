package client

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A greeter is a connection on which the server only ever greets.
type greeter struct{ wire.Conn }

func (greeter) Receive(int) (wire.Message, error) { return new(wire.Status), nil }

func TestNothingMoreIsTakenFromAnAddressThatItsServerHasLeft(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	c := &Client{fed: fed.Federation, state: new(folder.State)}
	conn := &learningConn{Conn: greeter{}, client: c, server: 1, address: fed.Server(1).ClientAddress}
	if c.learn(&wire.Moved{Server: 1}) == nil {
		t.Error("malformed news of a move is no fault")
	}
	if _, err := conn.Receive(wire.Small); err != nil {
		t.Fatal(err)
	}
	c.learn(wire.NewMoved(1, fed.Moved(1, federationtest.Addresses{Client: "new.example:1"}).Server(1).Addresses))
	if _, err := conn.Receive(wire.Small); err != errMoved {
		t.Errorf("after the move: %v", err)
	}
}
