package record_test

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestJSONWithAFieldTwiceIsRefused(t *testing.T) {
	signed := string(must.Get(recordtest.New(federationtest.New(federationtest.Options{})).Publish("a post").MarshalJSON()))
	for before, added := range map[string]string{
		`"version":`: `"posts":["forged"],`, `"round":`: `"p\u006fsts":["forged"],`, `"deadline":`: `"capacity":7,`,
	} {
		altered := strings.Replace(signed, before, added+before, 1)
		if new(record.Round).UnmarshalJSON([]byte(altered)) == nil {
			t.Errorf("it takes %s", altered)
		}
	}
}

// Go reads each of these as U+FFFD. Another parser shows something else, or nothing.
func TestJSONWithABrokenCharacterIsRefused(t *testing.T) {
	log := recordtest.New(federationtest.New(federationtest.Options{}))
	signed := string(must.Get(log.Publish("\ufffd00dc00 \U0001f600 \\ud800").MarshalJSON()))
	for written, valid := range map[string]bool{`\ufffd`: true, `\ud800`: false, `\uDFFF`: false, "\xff": false} {
		altered := strings.NewReplacer("\ufffd", written, "\U0001f600", `\ud83d\uDE00`).Replace(signed)
		if err := new(record.Round).UnmarshalJSON([]byte(altered)); (err == nil) != valid {
			t.Errorf("%q: %v", written, err)
		}
	}
}
