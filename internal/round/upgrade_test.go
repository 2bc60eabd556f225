package round_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// The crowd has fallen from 100 to 1. An older program had no rule against that. It has audited the round,
// and some of its votes were in the log when all seven servers were stopped. An audited round is never given up.
func TestAnUpgradeDoesNotSplitTheVotesOnAThinRound(t *testing.T) {
	tooFew := record.Verdict{Outcome: record.TooFew, Participants: 1}
	for name, c := range map[string]struct {
		auditors, voters []int
		vote, want       record.Verdict
	}{
		"three old votes":    {five, five[:3], toPublish, toPublish},
		"two old votes":      {five, five[:2], toPublish, tooFew},
		"three new votes":    {five, five[:3], tooFew, tooFew},
		"it was not audited": {five[:4], five[:3], toPublish, tooFew},
	} {
		withServerAfter(t, name, func(s *testServer) {
			for range number {
				full := s.bulletin.Record()
				full.Participants = 100
				s.archive.Append(s.bulletin.Add(full))
			}
			s.log(ledger.Published{Round: number - 1}, five...)
			s.admit(newSubmission(1, 'a'))
			s.close()
			s.log(ledger.Audited{Round: number, Hash: [32]byte{1}}, c.auditors...)
			s.log(ledger.VerdictVote{Round: number, Verdict: c.vote}, c.voters...)
		}, func(s *testServer) {
			s.audit <- toPublish
			hash, _ := s.Ledger.Rounds()[0].HashFact(ledger.FactClose)
			for _, peer := range five {
				s.feed(peer, &wire.Witness{Fact: uint8(ledger.FactClose), Hash: hash})
			}
			s.quiesce()
			var got record.Outcome
			s.Do(func() {
				for _, e := range s.Submitted {
					if vote, is := e.(ledger.VerdictVote); is {
						got = vote.Verdict.Outcome
					}
				}
			})
			if got != c.want.Outcome {
				s.T.Errorf("it votes %v", got)
			}
		})
	}
}
