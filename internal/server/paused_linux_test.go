package server_test

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Server 1, a real process, is stopped while the others publish a round. The questions wait for it in the kernel.
func TestAPausedServerNeverDeniesAPublishedRound(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const period, tries = 2 * time.Second, 5
	n := localnettest.Start(t, federation.Federation{Period: period, Tables: federation.DefaultTables, Capacity: 10})
	defer n.Server(1).Signal(syscall.SIGCONT)
	paused := bulletin.NewReader(n.Federation, n.Federation.Server(1).URL)
	other := bulletin.NewReader(n.Federation, n.Federation.Server(2).URL)
	number := must.Get(paused.Wait(t.Context(), 2)).Number
	for answered, began := 0, time.Now(); answered < tries; {
		if time.Since(began) > waitTimeout {
			t.Fatalf("only %d tries had an answer", answered)
		}
		if newest, err := other.Latest(t.Context()); err == nil {
			number = newest.Number
		}
		must.Get(paused.Wait(t.Context(), number+1))
		number += 2
		time.Sleep(period * 3 / 4)
		n.Server(1).Signal(syscall.SIGSTOP)
		must.Get(other.Wait(t.Context(), number))
		var asking sync.WaitGroup
		asking.Go(func() {
			if r, err := paused.Latest(t.Context()); err == nil {
				if answered++; r.Number < number {
					t.Errorf("it calls round %d the newest, after round %d", r.Number, number)
				}
			}
		})
		asking.Go(func() {
			if _, err := paused.Round(t.Context(), number); errors.Is(err, bulletin.ErrNotPublished) {
				t.Errorf("it denies a round: %v", err)
			}
		})
		time.Sleep(20 * time.Millisecond)
		n.Server(1).Signal(syscall.SIGCONT)
		asking.Wait()
	}
}
