package client

import (
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/session"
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
	for _, name := range []string{"in time", "recalled"} {
		cfg := Config{Folder: new(Memory)}
		must.Get(0, Create(cfg, fed.Federation, fed.Invite(1)))
		q := &queue{Client: must.Get(Open(cfg))}
		q.sender.Federation, q.sender.Key, q.sender.Life = q.id.Federation, q.id.Key, 1
		header := wire.NewUpload(must.Get(q.Build(5, terms, terms.Deadline, 1, &terms.SealingKeys)))
		if name == "recalled" {
			q.recall(5)
		}
		conn := new(countingConn)
		k := &socket{writers: new(sync.WaitGroup), leaves: q.leaves}
		k.Send(header, new(wire.Follow))
		k.start(conn)
		k.writers.Wait()
		if inTime := name == "in time"; conn.closed == inTime || conn.sent > 0 != inTime {
			t.Errorf("%s: %+v", name, conn)
		}
	}
}

// A copy of the client's memory may have used those roots.
func TestRootsOfARoundThatWasSatOutAreOverwritten(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	cfg, r := Config{Folder: new(Memory)}, recordtest.New(fed).Record()
	must.Get(0, Create(cfg, fed.Federation, fed.Invite(1)))
	q := &queue{Client: must.Get(Open(cfg))}
	q.sender.Key, q.sender.Life = q.id.Key, 10
	must.Get(q.Build(5, r.Next, r.Next.Deadline, 1, new([7][]byte)))
	r.Number = 6
	if q.Settle(session.Result{Record: &r}); q.sender.Serves(6, 1) || !q.sender.Serves(7, 1) {
		t.Errorf("it has the roots of round 6: %v, and of round 7: %v", q.sender.Serves(6, 1), q.sender.Serves(7, 1))
	}
}
