package door

import (
	"flag"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

var (
	loadAddress  = flag.String("load", "", "spend the stock of your own door, at this `HOST:PORT`")
	loadTime     = flag.Duration("load-time", 30*time.Second, "for how long")
	loadVisitors = flag.Int("load-visitors", 64, "how many ask at a time")
	loadReuse    = flag.Bool("load-reuse", false, "keep connections open between requests")
)

// TestLoad measures a running door, for journal/door.md.
func TestLoad(t *testing.T) {
	if *loadAddress == "" {
		t.Skip("give -load to run this")
	}
	http.DefaultTransport = &http.Transport{DisableKeepAlives: !*loadReuse, MaxIdleConnsPerHost: *loadVisitors}
	var mu sync.Mutex
	var texts []string
	var waits []time.Duration
	var crowd sync.WaitGroup
	began := time.Now()
	for range *loadVisitors {
		crowd.Go(func() {
			for asked := began; asked.Sub(began) < *loadTime; asked = time.Now() {
				text, _ := post(*loadAddress)
				mu.Lock()
				texts, waits = append(texts, text), append(waits, time.Since(asked))
				mu.Unlock()
			}
		})
	}
	crowd.Wait()
	rate := float64(len(texts)) / time.Since(began).Seconds()
	seen := map[uint32]bool{}
	for _, text := range texts {
		invitation, err := federation.ParseInvitation(text)
		if err != nil || seen[invitation.Serial] {
			t.Fatalf("not a new invitation: %q", text)
		}
		seen[invitation.Serial] = true
	}
	slices.Sort(waits)
	t.Logf("%d invitations, %.0f a second; the median wait was %v, and the slowest 1%% over %v",
		len(texts), rate, waits[len(waits)/2], waits[len(waits)*99/100])
}
