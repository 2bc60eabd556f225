package server

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A dying disk can take seconds to refuse a write.
func TestDiskThatFailsSlowlyIsFailingThroughout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 5 * time.Second
		s, mended := new(server), time.Now().Add(4*slow)
		write := func() error {
			if time.Sleep(slow); time.Now().Before(mended) {
				return errors.New("input/output error")
			}
			return nil
		}
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { s.persist(t.Context(), write) })
		for time.Sleep(slow + tick); time.Now().Before(mended); time.Sleep(tick) {
			if s.disk.problem() == nil {
				t.Fatalf("the disk passes for sound %v before it is", time.Until(mended))
			}
		}
		if time.Sleep(slow); s.disk.problem() != nil {
			t.Error("the disk is still blamed after the write")
		}
	})
}
