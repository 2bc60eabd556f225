package round_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestAStepIsTriedOnlyWhenAShareComesUntilItOpens(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		tries, opened := 0, false
		go s.round.Locked(func() {
			opened = s.round.OpenShares(s.round.Alive, 0, []byte("right"), func(shares round.Shares) round.ShareVerifier {
				if tries++; shares[2] == nil {
					return nil
				}
				return func(int, []byte) bool { return true }
			}) == nil
		})
		s.quiesce()
		s.feed(2, &wire.Share{Bytes: []byte("right")})
		s.feed(2, &wire.Vouch{})
		if tries != 2 || opened {
			s.T.Fatalf("with two shares it was tried %d times, and is open: %v", tries, opened)
		}
		if s.feed(3, &wire.Share{Bytes: []byte("right")}); !opened {
			s.T.Error("the third share has not opened it")
		}
	})
}
