package outbox

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

func TestTheShortestWaitIsAboutFiveMinutes(t *testing.T) {
	for period := 30 * time.Second; period <= 2*time.Hour; period += time.Second {
		var o Outbox
		o.UseRules(&federation.Federation{Period: period, Tables: federation.Factored}, 0)
		if least, most := o.waitRange(); time.Duration(least)*period < 277*time.Second || least > most {
			t.Fatalf("with a period of %v, it waits from %d to %d rounds", period, least, most)
		}
	}
}
