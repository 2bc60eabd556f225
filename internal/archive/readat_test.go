package archive

import (
	"bytes"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestReadAtReadsPartOfARoundWhereverItIsKept(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	log, a := recordtest.New(fed), must.Get(Open(t.TempDir(), fed.Federation))
	defer a.Close()
	for range 2 + cachedRounds {
		must.Get(0, a.Append(log.Publish("one", "two")))
	}
	must.Get(0, a.Withhold(Withheld{{Round: 1, Post: 1}: "why"}))
	check := func(n uint64) {
		t.Helper()
		want := must.Get(a.Bytes(n))[3:]
		got := make([]byte, len(want))
		if err := a.ReadAt(n, got, 3); err != nil || !bytes.Equal(got, want) {
			t.Errorf("round %d: other bytes, or %v", n, err)
		}
	}
	for n := range a.NextRound() {
		check(n)
	}
	if a.ReadAt(a.NextRound(), make([]byte, 1), 0) == nil {
		t.Error("it read a round that is not there")
	}
	must.Get(0, a.rounds.Truncate(0))
	check(a.NextRound() - 1) // which is still in memory
}
