package record_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// Verify does not look at texts, so every way in must.
func TestBadTextsAreNeitherSignedNorRead(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	for _, text := range []string{"fine", "", "\xff"} {
		r := *recordtest.New(fed).Publish("fine")
		r.Number, r.Proof, r.Posts = 0, nil, []record.Post{{Text: text}}
		_, _, drafted := record.Draft(fed.Federation, nil, &r.Record)
		_, parsed := record.ParseRound(r.Bytes())
		if good := text == "fine"; (drafted == nil) != good || (parsed == nil) != good {
			t.Errorf("%q: %v, %v", text, drafted, parsed)
		}
	}
}
