package record_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestOnlyThreeKnownSignersShowALaterEra(t *testing.T) {
	old := federationtest.New(federationtest.Options{})
	log := recordtest.New(old)
	first := log.Publish("first")
	log.Federation = old.Replaced(1, 1)
	later := log.Publish("later")
	copied := *later
	copied.Checkpoint = first.Checkpoint
	for name, c := range map[string]struct {
		round *record.Round
		want  bool
	}{
		"a later era's":         {later, true},
		"three known signers":   {log.Sign(later.Record, 1, 2, 3, 4), true},
		"two known signers":     {log.Sign(later.Record, 1, 2, 3), false},
		"the known era's":       {first, false},
		"an earlier checkpoint": {&copied, false},
	} {
		if c.round.OfLaterEra(old.Federation) != c.want {
			t.Errorf("%s: it says %v", name, !c.want)
		}
	}
}
