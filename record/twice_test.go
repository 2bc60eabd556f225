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
