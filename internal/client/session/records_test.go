package session

import (
	"testing"

	"github.com/lanternwall/lanternwall/record"
)

// None of these records announces a round. The visits in package client test which ones are too new.
func TestAClientStepsBackOnceAndOnlyFromASkipInALongRound(t *testing.T) {
	for name, c := range map[string]struct {
		long         bool
		next, tooFar uint64
		want         bool
	}{
		"a skip":          {long: true, next: 3, want: true},
		"the same again":  {long: true, next: 3, tooFar: 9, want: true},
		"the step back":   {long: true, next: 3, tooFar: 10},
		"the next record": {long: true, next: 9},
		"a short round":   {next: 3},
	} {
		f := &follower{timing: &timing{long: c.long}, schedule: &schedule{next: c.next}, tooFar: c.tooFar}
		if got := f.skipsTooFar(&record.Record{Number: 9}); got != c.want {
			t.Errorf("%s: record 9 is too far: %v", name, got)
		}
	}
}
