package ledger

import (
	"bytes"
	"testing"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

func contribution(server int, name byte) []batch.Item {
	return dealers(submission.Contributor(server), submission.Contributor(server), name)
}

func TestContributionIsAdmittedAsAClientIs(t *testing.T) {
	w := openedLedger(t, factored, 2)
	first := w.pass(7, roster(2, contribution(7, 'a')), 1, 2, 3, 4)
	anew := w.pass(7, roster(2, dealers(1, 1, 0), contribution(7, 'b')), 2, 3, 4, 5)
	w.restore()
	w.refuses(errNoEffect, roster(2, contribution(7, 'a')), 7) // a replay
	w.wantAdmitted(2)
	w.submit(anew, 1)
	w.restore()
	w.refuses(errNoEffect, first, 5)
	w.wantAdmitted(2, 1, submission.Contributor(7))

	w = openedLedger(t, whole, 2)
	w.pass(1, roster(2, contribution(1, 0)), 1, 2, 3, 4, 5)
	w.restore()
	w.wantAdmitted(2, submission.Contributor(1))
}

// With only hostile clients and the two liars' contributions, the liars know every coin.
func TestTrapRoundNeedsThreeServersContributions(t *testing.T) {
	w := openedLedger(t, factored, 10)
	for _, liar := range []int{6, 7} {
		w.pass(liar, roster(2, dealers(1, 10, 0), contribution(liar, 'a'), contribution(liar, 'b'), contribution(2, 0)), seven...)
	}
	honest := w.pass(1, roster(2, contribution(1, 0)), 1, 2, 3, 4)
	if w.round(2).EnoughContributions() {
		t.Errorf("%v are enough", w.admitted(2))
	}
	w.submit(honest, 5)
	if !w.round(2).EnoughContributions() {
		t.Error("three are not enough")
	}
}

func TestContributorIsNoClient(t *testing.T) {
	if first := submission.Contributor(1); first <= MaxClients {
		t.Errorf("a vote can convict the number %d", first)
	}
	w := openedLedger(t, factored, 0)
	// No such vote parses. The ledger would pay it no heed if one did.
	w.decide(w.rounds[2], record.Verdict{Outcome: record.TooFew, Convicted: []uint32{submission.Contributor(1)}})
	w.numClosed++
	w.pass(1, roster(3, contribution(1, 0)), five...)
	w.wantAdmitted(3, submission.Contributor(1))
	if _, enrolled := w.Client(submission.Contributor(1)); enrolled {
		t.Error("a contributor is a client")
	}
}

// Each pending dealing costs every server a signature, a packet and 15 chains of hashes.
func TestTrapARosterHasOneLiveContribution(t *testing.T) {
	w := openedLedger(t, factored, 1)
	answers := w.pass(7, roster(2, contribution(6, 'a'), contribution(7, 'a'), contribution(7, 'b'), dealers(1, 1, 0)))
	if got := w.Unpassed(2, answers.Answers[0].Batch, 1); !bytes.Equal(got, Places{0b1010}) {
		t.Errorf("the pending places are %b", got)
	}
}
