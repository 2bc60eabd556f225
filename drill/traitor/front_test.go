package traitor

import (
	"reflect"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/wire"
)

type recordingConn struct {
	wire.Conn
	sent []wire.Message
}

func (c *recordingConn) Binding() wire.Binding { return wire.Binding{7} }

func (c *recordingConn) Send(m wire.Message) error {
	c.sent = append(c.sent, m)
	return nil
}

// A client would refuse a front's lie that its server had not signed, and the drill would show nothing.
func TestAFrontCheatsAsItsServerDoes(t *testing.T) {
	fed, client := federationtest.New(federationtest.Options{}), make([]byte, 32)
	config := server.Config{Contents: homedir.Contents{Key: fed.Key(3), Federation: fed.Federation}}
	status := func(s federation.Standing) wire.Message {
		return wire.Attest(fed.Key(3).Identity, wire.Binding{7}, client, nil, &wire.Status{Client: 10, Standing: s})
	}
	for kind, want := range map[string][]wire.Message{
		Frame:  {status(federation.Excluded), new(wire.Receipt)},
		Censor: {status(federation.Enrolled)},
		Lie:    {status(federation.Enrolled), new(wire.Receipt)},
	} {
		network := new(recordingConn)
		conn := WrapFront(t.Context(), config, Options{On: func(k string) bool { return k == kind }})(client, network)
		conn.Send(status(federation.Enrolled))
		conn.Send(new(wire.Receipt))
		if !reflect.DeepEqual(network.sent, want) {
			t.Errorf("%s: the client got %+v", kind, network.sent)
		}
	}
}
