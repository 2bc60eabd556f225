package datadir

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
)

// A dying disk can take seconds to refuse a write.
func TestDiskThatFailsSlowlyIsFailingThroughout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, tick = 5 * time.Second, round.Tick
		disk, recovery := new(Retrier), time.Now().Add(4*slow)
		write := func() error {
			time.Sleep(slow)
			if time.Now().Before(recovery) {
				return errors.New("input/output error")
			}
			return nil
		}
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { disk.Retry(t.Context(), write) })
		for time.Sleep(slow + tick); time.Now().Before(recovery); time.Sleep(tick) {
			if disk.Err() == nil {
				t.Fatalf("the disk passes for healthy %v before it is", time.Until(recovery))
			}
		}
		time.Sleep(slow)
		if disk.Err() != nil {
			t.Error("the disk is still blamed after the write")
		}
	})
}
