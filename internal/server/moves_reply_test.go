package server

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestForgedRepliesToAnAnnouncement(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	moved := func(as, n int) wire.Message {
		return wire.NewMoved(as, fed.Moved(n, federationtest.Addresses{URL: "http://elsewhere.example"}).Server(n).Addresses)
	}
	for name, last := range map[string]wire.Message{
		"another kind":             &wire.WantGaps{},
		"the same server again":    moved(2, 2),
		"the receiver's own":       moved(7, 7),
		"signed by another server": moved(3, 4),
	} {
		m := &addressUpdater{self: 7, directory: federation.NewDirectory(fed.Federation)}
		handle := m.newReplyHandler()
		if err := handle(moved(2, 2)); err != nil || m.directory.Federation().Server(2).Version == federation.FirstVersion {
			t.Fatalf("an honest reply was not taken: %v", err)
		}
		if handle(last) == nil {
			t.Errorf("%s: taken", name)
		}
	}
}

type movesConn struct {
	wire.Conn
	servers []uint8
}

func (c *movesConn) Send(m wire.Message) error {
	c.servers = append(c.servers, m.(*wire.Moved).Server)
	return nil
}

// A reply about the receiver would end the call, and hide the moves that follow it.
func TestAReplyToAnAnnouncementNamesTheOtherMovers(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	for _, n := range []int{2, 4, 6} {
		fed = fed.Moved(n, federationtest.Addresses{URL: "http://elsewhere.example"})
	}
	m, conn := &addressUpdater{self: 1, directory: federation.NewDirectory(fed.Federation)}, new(movesConn)
	if err := m.sendMoves(conn, 4); err != nil || !slices.Equal(conn.servers, []uint8{2, 6}) {
		t.Errorf("server 4 was told of %v: %v", conn.servers, err)
	}
}
