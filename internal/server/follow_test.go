package server_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Each Follow gets what it asks for, of old rounds and of new. A round that follows
// one that the client has does not bring the sealing keys again.
func TestFollowersGetWhatTheyAskFor(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	conn := g.dial(1, g.enrol().key)
	var newest uint64
	for newest < 6 {
		newest = g.waitPublished(g.closeRound(), 1).Number
	}
	// An unenrolled client's request for an old round waits for the first round after it has enrolled.
	_, key, _ := ed25519.GenerateKey(nil)
	late := g.dial(1, key)
	g.invited++
	late.Send(&wire.Follow{})
	late.Send(&wire.Enrol{Enrolment: g.Invite(g.invited).Enrol(key).Bytes()})
	for expect[*wire.Status](t, late).Standing != federation.Enrolled {
	}
	newest = g.waitPublished(g.closeRound(), 1).Number
	if m := expect[*wire.Update](t, late); m.Round != 0 {
		t.Errorf("once enrolled, it is first sent round %d", m.Round)
	}

	for _, follow := range []wire.Follow{
		{From: newest}, {From: 0, Chained: true}, {From: 1, Chained: true, Detail: wire.Digests}, {From: 1, Detail: wire.Posts},
	} {
		conn.Send(&follow)
		var previous *record.Brief
		if follow.Chained && follow.From > 0 {
			previous = g.waitPublished(follow.From-1, 1).Brief(g.fed)
		}
		for n, detail := follow.From, follow.Detail; n <= newest; n++ {
			m := expect[*wire.Update](t, conn)
			v, err := update.Verify(g.fed, m, previous)
			if err != nil || m.Round != n || m.Chained != (previous != nil) || m.Detail != detail {
				t.Fatalf("after %+v, in place of round %d: round %d, chained %v, detail %d: %v", follow, n, m.Round, m.Chained, m.Detail, err)
			}
			rest := len(m.Brief)
			for i, key := range v.Record.Next.SealingKeys {
				if previous != nil && !bytes.Equal(key, previous.Record.Next.SealingKeys[i]) {
					rest -= len(key)
				}
			}
			if previous != nil && rest > 600 {
				t.Errorf("after %+v, round %d takes %d bytes beside its new keys", follow, n, rest)
			}
			previous = v.Brief
			if detail == wire.Digests {
				detail = wire.NoDetail
			}
		}
	}
}
