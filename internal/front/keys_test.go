package front

import (
	"testing"
	"testing/synctest"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// The keys are 8.5 KB, for a request of a few bytes.
func TestOnlyAClientInGoodStandingIsSentSealingKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runFront(t, 100)
		for number := range uint32(2) {
			conn := s.connect(number)
			conn.Send(&wire.WantKeys{Round: uint64(len(s.rounds))})
			if sent := string(next(conn).(*wire.Keys).SealingKeys[0]) == "key"; sent != (number > 0) {
				t.Errorf("number %d; sent the keys: %v", number, sent)
			}
		}
	})
}
