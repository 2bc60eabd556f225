package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// startNewEra begins a new era with the next record. Every server says so.
func (w *testFederation) startNewEra() { w.startNewEraWith(w.fed.Period) }

func (w *testFederation) startNewEraWith(period time.Duration) {
	w.do(func() {
		change := federation.Change{Period: period, MinCrowd: w.fed.MinCrowd + 1}
		w.fed = w.fed.Succeeded(federation.Succession{Change: change, First: uint64(len(w.log.Rounds))}, nil)
		w.log.Federation = w.fed
	})
	w.set(serverBehaviour{moves: []wire.Message{&wire.Era{Number: 1}}}, everyone...)
}

func TestAChangeOfEraShowsNothingOfAPost(t *testing.T) {
	t.Parallel()
	var seen [2][]string
	for posts := range 2 {
		simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0.95)
			if posts > 0 {
				w.post("a secret")
			}
			w.startNewEra()
			w.until(8, 0.01)
			if _, _, admitted := w.traffic(7); !admitted || w.client.Federation().Era() != 1 {
				t.Error("the client did not follow")
			}
			w.do(func() { seen[posts] = slices.Sorted(slices.Values(w.traced)) })
		})
	}
	if !slices.Equal(seen[0], seen[1]) {
		t.Errorf("without a post:\n%s\nwith one:\n%s", strings.Join(seen[0], "\n"), strings.Join(seen[1], "\n"))
	}
}

func TestAServerCannotInventAnEraOrTalkOfOneForEver(t *testing.T) {
	t.Parallel()
	for name, news := range map[string][]wire.Message{
		"an era with no proof": {&wire.Era{Number: 1}},
		"too many":             slices.Repeat([]wire.Message{&wire.Era{}}, 100),
	} {
		simulate(t, period, 1, func(w *testFederation) {
			w.set(serverBehaviour{dead: true}, everyone...)
			w.set(serverBehaviour{moves: news}, 7)
			w.run()
			w.until(4, 0.01)
			if w.client.Status().Entry != 0 || w.client.Federation().Era() != 0 {
				t.Errorf("%s: the client did not hang up", name)
			}
		})
	}
}
