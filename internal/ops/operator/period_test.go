package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// foundedAt returns a federation with a period of 5 s, as an older program could found. Six servers are at host.
func foundedAt(host string) *federation.Federation {
	var cards [federation.Size]federation.ServerCard
	for i := range cards {
		site := Site{Name: fmt.Sprint("Group ", i), Host: host, Port: 7401 + 10*i}
		if i == 0 {
			site.Host = "127.0.0.1"
		}
		cards[i] = must.Get(site.Card(federation.NewServerKey()))
	}
	return must.Get(Found(federation.Federation{Name: "Wall", Period: 5 * time.Second, Capacity: 10, MinCrowd: 100}, cards))
}

func TestOnlyARehearsalMayChooseAShortPeriod(t *testing.T) {
	for host, isReal := range map[string]bool{"wall.example": true, "192.0.2.1": true, "127.0.0.1": false, "localhost": false} {
		fed := foundedAt(host)
		for period, isShort := range map[time.Duration]bool{
			federation.LeastPeriod - time.Millisecond: true, federation.LeastPeriod: false,
			0: false, // the period stays, and so other changes are still possible
		} {
			if _, err := (ChangeRequest{Period: period, MinCrowd: 200}).change(fed); (err != nil) != (isReal && isShort) {
				t.Errorf("at %s, a change to %v: %v", host, period, err)
			}
		}
		var shown strings.Builder
		must.Get(0, Describe(&shown, fed, nil))
		if strings.Contains(shown.String(), shortPeriodAdvice) != isReal {
			t.Errorf("at %s it shows: %s", host, &shown)
		}
	}
}

func TestStatusSaysThatThePeriodIsTooShort(t *testing.T) {
	for _, isShort := range []bool{false, true} {
		advice := strings.Join(Assess(&health.Status{State: health.Serving, PeriodTooShort: isShort}).Advice, " ")
		if strings.Contains(advice, "vote rules --period") != isShort {
			t.Errorf("too short: %v; advice: %s", isShort, advice)
		}
	}
}
