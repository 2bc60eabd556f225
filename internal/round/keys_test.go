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

func TestAKeyIsSubmittedBeforeTheFounding(t *testing.T) {
	withServerAfter(t, "", func(s *testServer) { s.Ledger = ledger.New(fed.Federation) }, func(s *testServer) {
		s.Do(func() { s.secret = nil })
		go s.RotateKeys(s.T.Context(), fixedKeyring{})
		s.quiesce()
		s.Do(func() {
			if !slices.ContainsFunc(s.Submitted, func(e ledger.Statement) bool { _, is := e.(ledger.SealingKey); return is }) {
				s.T.Errorf("it has submitted %v", s.Submitted)
			}
		})
	})
}
