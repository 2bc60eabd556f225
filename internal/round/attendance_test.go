package round_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Numbers may have new holders by then, and the list would deny an admitted member.
func TestNoAttendanceIsSignedFromALedgerThatIsFarAhead(t *testing.T) {
	for ahead, signs := range map[uint64]bool{4: true, 5: false} {
		withServer(t, "", func(s *testServer) {
			s.admit(newSubmission(1, 'a'))
			result := s.open()
			s.confirm(result)
			published := s.bulletin.Sign(s.withTerms(result))
			for n := uint64(number + 1); n < number+ahead; n++ { // the rounds hear of none of these blocks
				s.Apply(ledger.Close{Round: n}, five...)
				s.Apply(ledger.VerdictVote{Round: n, Verdict: record.Verdict{Outcome: record.TooFew}}, five...)
			}
			s.Apply(ledger.Published{Round: number + ahead - 1}, five...)
			s.feed(5, &wire.Round{Bytes: published.Bytes()})
			if signed := s.request(&wire.WantAttendance{Round: number}) != nil; signed != signs {
				s.T.Errorf("with its ledger %d rounds ahead, it has signed: %v", ahead, signed)
			}
		})
	}
}
