package record_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func verifies(r *record.Round, fed *federationtest.Federation) (whole, brief bool) {
	_, err := r.VerifyForLog(fed.Federation)
	return err == nil, r.Brief(fed.Federation).Verify(fed.Federation) == nil
}

func TestEachRoundHasTheKeysOfItsEra(t *testing.T) {
	founded := federationtest.New(federationtest.Options{})
	next := founded.Replaced(1, 2)
	log := recordtest.New(founded)
	log.Publish("first")
	last := log.Publish("the founders' last")
	usurped := log.Sign(log.Record("by a retired key"))
	log.Federation = next
	early := log.Sign(last.Record)
	unaware := log.Sign(log.Record("by five who stayed"), 2, 3, 4, 5, 6)
	first := log.Publish("the next era's first")

	for name, test := range map[string]struct {
		round *record.Round
		fed   *federationtest.Federation
		want  bool
	}{
		"an old round, in the new era":        {last, next, true},
		"a new round":                         {first, next, true},
		"a new round, by five who stayed":     {unaware, next, true},
		"that, for whoever missed the change": {unaware, founded, false},
		"a new round, by a retired key":       {usurped, next, false},
		"an old round, by a newcomer":         {early, next, false},
	} {
		if whole, brief := verifies(test.round, test.fed); whole != test.want || brief != test.want {
			t.Errorf("%s: verifies %v, and as a brief %v", name, whole, brief)
		}
	}
	if !first.Follows(next.Federation, last) || last.Digest(next.Federation) != last.Digest(founded.Federation) {
		t.Error("the log does not carry on")
	}
}
