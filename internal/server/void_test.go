package server_test

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

func (g *testCluster) waitStuck(server int, number uint64) (round health.RoundStatus) {
	g.waitUntil("the round is stuck", func() bool {
		for _, round = range g.status(server).Rounds {
			if round.Number == number {
				return round.Stage == health.Stuck
			}
		}
		return false
	})
	return round
}

// voidUndecided has five operators end a round that is audited, and whose verdict is held back.
// Nothing else may end that round.
func (g *testCluster) voidUndecided(number uint64) {
	g.update(func() { g.allowGiveUp = true })
	for n := 1; n <= 5; n++ {
		g.waitStuck(n, number)
		must.Get(operator.VoteToVoid(g.t.Context(), g.Home(n), number))
	}
	if round := g.waitPublished(number); round.Outcome != record.Voided || len(round.Posts) != 0 {
		g.t.Errorf("the round is %v", round.Outcome)
	}
	g.update(func() { g.allowGiveUp = false })
}

func TestTrapAServerThatHasTheTextsDoesNotVoteToVoid(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, func(t *testing.T, g *testCluster) {
		s := g.enrol()
		s.save(1, s.build("opened", nil))
		g.update(func() { g.holdBack = func(e ledger.Signed) bool { _, is := e.Statement.(ledger.Opened); return is } })
		number := g.closeRound()
		g.waitUntil("server 1 has the texts", func() bool { return g.waitStuck(1, number).HasTexts })
		if said, err := operator.VoteToVoid(t.Context(), g.Home(1), number); err == nil || !strings.Contains(err.Error(), "has opened") {
			t.Errorf("vote void said %q, and the error is %v", said, err)
		}
		g.update(func() { g.holdBack = nil })
		wantPosts(t, g.waitPublished(number), "opened")
	})
}
