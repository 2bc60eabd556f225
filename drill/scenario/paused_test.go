package scenario

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Server 1 hears nothing from the moment that a round closes, as if it were paused. The others publish
// the round before it can notice. It is then asked, and only asking its peers can keep it from a false answer.
func TestAPausedServerNeverDeniesAPublishedRound(t *testing.T) {
	scenario{clients: 3, posts: []int{1, 0}, faults: []fault{newFault("cut-peers", []int{1}, func(w *world) func() {
		unaware := 0
		for range 2 { // the others are slower when it is server 1's turn to propose
			if w.askAfterAPause() {
				unaware++
			}
		}
		if unaware == 0 {
			w.t.Error("it noticed every pause, so nothing was tested")
		}
		return func() {}
	}).from(1.9)}}.play(t)
}

// askAfterAPause does that for the next round to close. It reports whether server 1 knew of no trouble when it was asked.
func (w *world) askAfterAPause() (unaware bool) {
	paused, other := w.readerOf(1), w.readerOf(2)
	number := must.Get(other.Latest(w.ctx)).Number + 1
	time.Sleep(time.Until(must.Get(other.Round(w.ctx, number-2)).Next.Deadline))
	isAt := func(s health.Status, stage health.Stage) bool {
		return slices.ContainsFunc(s.Rounds, func(r health.RoundStatus) bool { return r.Number == number && r.Stage == stage })
	}
	for isAt(w.statusOf(1), health.Open) {
	}
	defer cutPeers(1).begin(w)()
	must.Get(other.Wait(w.ctx, number))

	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() {
		if r, err := paused.Latest(w.ctx); err == nil && r.Number < number {
			w.t.Errorf("it calls round %d the newest, after round %d", r.Number, number)
		}
	})
	asking.Go(func() {
		if _, err := paused.Round(w.ctx, number); errors.Is(err, bulletin.ErrNotPublished) {
			w.t.Errorf("it denies round %d", number)
		}
	})
	s := w.statusOf(1)
	return s.State == health.Serving && s.NextRound == number && !isAt(s, health.Confirmed)
}

func (w *world) readerOf(server int) *bulletin.Reader {
	reader := bulletin.NewReader(w.Federation, w.Federation.Server(server).URL)
	reader.Transport = w.Transport
	return reader
}

func (w *world) statusOf(server int) (status health.Status) {
	client := http.Client{Transport: w.Transport}
	response := must.Get(client.Get("http://" + w.Addresses.Local(server, localnet.Private) + "/status"))
	defer response.Body.Close()
	must.Get(0, json.NewDecoder(response.Body).Decode(&status))
	return status
}
