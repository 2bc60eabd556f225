package ledger

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// wantDealing checks which dealing counts for a round. In these tests each is named for its first round, and zero is none.
func (w *testLedger) wantDealing(client uint32, round, first uint64) {
	w.t.Helper()
	for range 2 {
		d, stands := w.StandingDealing(client, round)
		if stands != (first != 0) || stands && (d != Dealing{dealingHash(client, byte(first)), first} || !w.Stands(client, d.Hash)) {
			w.t.Errorf("for round %d, client %d has %v, want the dealing of round %d", round, client, d, first)
		}
		w.reload()
	}
}

func (w *testLedger) wantStandingDealings(want ...uint64) {
	w.t.Helper()
	var firsts []uint64
	standing, _ := w.StandingDealings(0)
	for _, d := range standing {
		firsts = append(firsts, d.First)
	}
	if !slices.Equal(firsts, want) {
		w.t.Errorf("the dealings of rounds %v stand, want %v", firsts, want)
	}
}

func TestTrapOnlyTheAdmittedDealingStands(t *testing.T) {
	w := openedLedger(t, factored, 2)
	rival := w.pass(6, roster(2, dealers(1, 2, 'x')), 1, 2, 6, 7)
	w.pass(7, roster(2, dealers(1, 1, 2), contribution(7, 2)), five...)
	w.submit(Answers{2, []Answer{{rival.Answers[0].Batch, Places{1}}}}, seven...)
	w.wantDealing(1, 3, 2)
	w.wantDealing(2, 3, 0)
	w.wantDealing(3, 3, 0)
	w.wantDealing(submission.Contributor(7), 3, 0)
	w.wantStandingDealings(2)
	if w.Stands(1, dealingHash(1, 'x')) || w.Stands(1, [32]byte{}) || w.admitted(2)[1].Stands {
		t.Error("another dealing stands")
	}
}

func TestTrapAnOlderDealingNeverDisplacesANewer(t *testing.T) {
	w := dealtLedger(t, factored, 1)
	w.pass(1, roster(4, dealers(1, 1, 4)), five...)
	w.wantDealing(1, 2, 0) // closed
	w.wantDealing(1, 3, 2)
	w.wantStandingDealings(4, 2)
	w.pass(1, roster(3, dealers(1, 1, 3)), five...)
	w.wantDealing(1, 4, 4)
	w.wantDealing(1, 5, 4)
	w.wantStandingDealings(4, 3)
	w.finish(3, published)
	w.wantStandingDealings(4)
}

func TestADealingEndsWithItsLife(t *testing.T) {
	w := dealtLedger(t, factored, 1)
	last := 2 + uint64(submission.Life(w.fed.Period)) - 1
	for w.NextToClose() < last {
		w.finish(w.NextToClose(), published)
	}
	w.wantDealing(1, last, 2)
	w.wantDealing(1, last+1, 0)
	w.finish(last, published)
	w.wantStandingDealings()
}

// A root may be lost for good. Clients learn of that from the record, which all in the round two later have.
func TestTrapOnlyLostRootsEndDealings(t *testing.T) {
	for name, c := range map[string]struct {
		rootless []int
		votes    []Statement
		ends     bool
	}{
		"three are rootless": {[]int{1, 6, 7}, []Statement{Close{Round: 3}}, true},
		"two are rootless":   {[]int{6, 7}, []Statement{Close{3, AllAbsent}}, false},
		"given up":           {nil, []Statement{Close{Round: 3}, GiveUp{3}}, false},
		"voided":             {nil, []Statement{Close{Round: 3}, VerdictVote{3, published, nil}, VoidVote{3}}, false},
		"too few":            {nil, []Statement{Close{Round: 3}, VerdictVote{3, record.Verdict{Outcome: record.TooFew}, nil}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := dealtLedger(t, factored, 3)
			w.pass(1, roster(3, dealers(2, 2, 3)), five...)
			w.pass(1, roster(4, dealers(3, 3, 4)), five...)
			w.submit(Rootless{3}, c.rootless...)
			for _, n := range c.rootless {
				w.refuses(errNoEffect, Rootless{3}, n)
				w.refuses(errNoEffect, Rootless{2}, n)
			}
			for _, vote := range c.votes {
				w.submit(vote, five...)
			}
			for _, round := range []uint64{4, 5, 6} {
				for client := range uint32(3) {
					first := uint64(client + 2)
					if c.ends && round >= 5 && first <= 3 {
						first = 0
					}
					w.wantDealing(client+1, round, first)
				}
				w.finish(round, published)
			}
		})
	}
}

// Otherwise a number's old holder could have the new one convicted.
func TestTrapADealingEndsWithItsLease(t *testing.T) {
	w := withShortAbsence(t, 1)
	w.publishRounds(1, 1)
	w.wantDealing(1, 3, 2)
	w.publishRounds(sweepsPerAbsence)
	w.wantStandingDealings()
	w.publishRounds(quarantineRounds + 1)
	w.submit(enrol(w.fed.Invite(2).Enrol(secretKey(2))), 1)
	if number, _ := w.member(2); number != 1 {
		t.Fatalf("the newcomer has number %d", number)
	}
	w.refuses(errNoEffect, roster(w.NextToClose(), bare(1, 1, 0)), 1)
}

func TestADealingEndsWithItsEra(t *testing.T) {
	w := dealtLedger(t, factored, 1)
	w.succession = &federation.Succession{First: w.NextToClose()}
	w.Ledger = must.Get(NewEra(w.fed.Federation, w.NextEraSnapshot()))
	w.wantDealing(1, 5, 0)
	w.submit(SealingKey{1, []byte("key")}, seven...)
	w.wantDealing(1, 5, 0)
}
