package round_test

import (
	"context"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

type fixedKeyring struct{}

func (fixedKeyring) Public(context.Context, uint64) ([]byte, error) { return []byte("key"), nil }
func (fixedKeyring) Erase(context.Context, uint64, [][]byte) error  { return nil }

func TestNoKeyIsSubmittedBeforeTheFoundingWouldWait(t *testing.T) {
	withServerAfter(t, "", func(s *testServer) { s.Ledger = ledger.New(fed.Federation) }, func(s *testServer) {
		s.Do(func() { s.secret = nil })
		go s.RotateKeys(s.T.Context(), fixedKeyring{})
		for _, upgraded := range []bool{false, true} {
			if s.quiesce(); upgraded {
				s.log(ledger.Upgrade{}, five...)
			}
			s.Do(func() {
				isKey := func(e ledger.Statement) bool { _, is := e.(ledger.SealingKey); return is }
				if slices.ContainsFunc(s.Submitted, isKey) != upgraded {
					s.T.Errorf("upgraded is %v, and it has submitted %v", upgraded, s.Submitted)
				}
			})
		}
	})
}
