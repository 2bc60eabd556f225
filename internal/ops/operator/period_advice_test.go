package operator

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestFoundersAreToldWhomTheirPeriodSuits(t *testing.T) {
	for period, want := range map[time.Duration]string{30 * time.Second: "choose --period 24h", 24 * time.Hour: "the round under way, and up to three after it"} {
		var out strings.Builder
		if Describe(&out, federationtest.New(federationtest.Options{Period: period}).Federation, nil); !strings.Contains(out.String(), want) {
			t.Errorf("at %v they are told:\n%s", period, &out)
		}
	}
}
