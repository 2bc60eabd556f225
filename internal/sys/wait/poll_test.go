package wait

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfCallersSharesFewRequestsThatAllBeganLater(t *testing.T) {
	for _, took := range []time.Duration{0, 30 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, requests := NewPoll[time.Time](10, 2), 0
			go p.Run(t.Context(), func(ctx context.Context) (time.Time, error) {
				began := time.Now()
				requests++
				Sleep(ctx, took)
				return began, nil
			})
			var callers sync.WaitGroup
			for range 1000 {
				time.Sleep(time.Millisecond)
				callers.Go(func() {
					asked := time.Now()
					if began, err := p.Ask(t.Context()); err != nil || began.Before(asked) {
						t.Errorf("a request that began %v early, %v", asked.Sub(began), err)
					}
				})
			}
			callers.Wait()
			time.Sleep(time.Hour) // in which nobody asks
			if synctest.Wait(); requests > 12 {
				t.Errorf("%d requests", requests)
			}
		})
	}
}
