package scenario

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// Two servers are dead, and the other five change the rules. Clients and readers keep asking.
func TestNobodyIsToldOfTroubleAtAChangeOfEra(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("too slow for the race detector")
	}
	t.Parallel()
	load := &workload.Workload{Seed: 1, Clients: 8, MinCrowd: 3, Tables: federation.Factored, Capacity: crowd, PeriodS: period.Seconds(), Posts: []int{0}, RTTMillis: 100}
	dir := t.ArtifactDir()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, load, dir)
		must.Get(w.readerOf(1).Wait(w.ctx, 2))
		w.machines[6].kill()
		w.machines[7].kill()
		must.Get(w.readerOf(1).Wait(w.ctx, 4))

		ctx, stop := context.WithCancel(w.ctx)
		var asking sync.WaitGroup
		defer asking.Wait()
		defer stop()
		keepAsking := func(ask func() (ok bool)) {
			asking.Go(func() {
				for wait.Sleep(ctx, 100*time.Millisecond) && ask() {
				}
			})
		}
		for _, m := range w.members {
			keepAsking(func() bool {
				s := m.client.Status()
				if s.Stalled || s.Problem != nil {
					t.Errorf("client %d says stalled: %v, problem: %v", m.index, s.Stalled, s.Problem)
				}
				return !s.Stalled && s.Problem == nil
			})
		}
		var out atomic.Uint64 // a round that some server has shown
		for n := 1; n <= 5; n++ {
			for _, path := range []string{"/api/v1/rounds/0", "/api/v1/rounds/latest", "/api/v1/rounds/999?wait=3", "/api/v1/removals"} {
				keepAsking(func() bool {
					response, err := (&http.Client{Transport: w.Transport}).Get(w.Federation.Server(n).URL + path)
					if err == nil {
						defer response.Body.Close()
						_, err = io.Copy(io.Discard, response.Body)
					}
					if err != nil {
						t.Errorf("server %d: %v", n, err)
					} else if code := response.StatusCode; code != http.StatusOK && (code != http.StatusNotFound || response.Request.URL.RawQuery == "") {
						t.Errorf("server %d answers %s with %d", n, path, code)
						return false
					}
					return err == nil
				})
			}
			reader := w.readerOf(n)
			keepAsking(func() bool {
				before := out.Load()
				if r, err := reader.Latest(ctx); err == nil && r.Number < before {
					t.Errorf("server %d calls round %d the newest, after round %d", n, r.Number, before)
				} else if err == nil {
					out.CompareAndSwap(before, r.Number)
				}
				return true
			})
			vote := ledger.ChangeVote{Change: federation.Change{Period: period, MinCrowd: 2}, Expires: time.Now().Add(time.Hour)}
			signed := bytes.NewReader(ledger.Sign(w.Federation, w.net.Secrets.Key(n), vote))
			must.Get((&http.Client{Transport: w.Transport}).Post("http://"+w.Addresses.Local(n, localnet.Private)+"/motion", "", signed)).Body.Close()
		}
		must.Get(w.readerOf(1).Wait(w.ctx, 8))
		for _, m := range w.members {
			if m.client.Federation().Era() != 1 {
				t.Errorf("client %d is not in the new era", m.index)
			}
		}
	})
}
