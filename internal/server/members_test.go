package server_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestStatusCountsOnlyClientsAsAdmitted(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Factored)
	s := g.enrol()
	s.save(1, s.build("the only client", nil))
	g.waitUntil("the round has its contributions", func() bool {
		r := g.status(1).Rounds[0]
		if r.Admitted > 1 {
			t.Fatalf("%d are admitted, with one enrolled", r.Admitted)
		}
		return r.Admitted == 1 && r.Contributions >= 3
	})
}

func TestARemovedMembersAdmittedPostComesOut(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	s := g.enrol()
	s.save(1, s.build("admitted before the vote", nil))
	for n := 1; n <= federation.Quorum; n++ {
		g.waitUntil("a vote is cast", func() bool {
			_, err := operator.VoteToRemove(t.Context(), g.Home(n), g.fed.Newsrooms[0].Name, g.invited)
			return err == nil
		})
	}
	g.waitUntil("it has carried", func() bool { return len(g.status(1).Removed) == 1 })
	wantPosts(t, g.finishRound(), "admitted before the vote")
	if _, reply := s.upload(1, withoutDealing(s.build("after it", nil))); reply != wire.Refused {
		t.Errorf("the next round answers %d", reply)
	}

	conn := g.dial(1, s.key)
	conn.Send(&wire.WantInvitationStates{First: 1, Count: 1})
	expect[*wire.Refusal](t, conn) // only the newsroom is told
}
