package client

import (
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

type countingConn struct {
	wire.Conn
	sent   int
	closed bool
}

func (c *countingConn) Send(wire.Message) error { c.sent++; return nil }
func (c *countingConn) Close() error            { c.closed = true; return nil }

// A dial may finish just as the client gives up on the round. Its owner has then been told that nothing left.
func TestTheHeaderOfARecalledPostReachesNoConnection(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	terms := recordtest.New(fed).Record().Next
	for i := range terms.SealingKeys {
		_, terms.SealingKeys[i] = submission.GenerateSealingKey()
	}
	for _, name := range []string{"in time", "recalled", "unreadable"} {
		cfg := Config{Folder: new(Memory)}
		must.Get(0, Create(cfg, fed.Federation, fed.Invite(1)))
		q := &queue{Client: must.Get(Open(cfg))}
		q.sender.Federation, q.sender.Key = q.id.Federation, q.id.Key
		header := must.Get(q.Build(5, terms, terms.Deadline, 1)).Header.Bytes()
		if name == "recalled" {
			q.recall(5)
		} else if name == "unreadable" {
			header = nil
		}
		conn := new(countingConn)
		k := &socket{writers: new(sync.WaitGroup), leaves: q.leaves}
		k.Send(&wire.Offer{Header: header}, new(wire.Follow))
		k.start(conn)
		k.writers.Wait()
		if inTime := name == "in time"; conn.closed == inTime || conn.sent > 0 != inTime {
			t.Errorf("%s: %+v", name, conn)
		}
	}
}
