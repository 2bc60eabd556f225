package logqueue

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func notice(dropped int) []byte { return fmt.Appendf(nil, "dropped %d\n", dropped) }

func TestAStuckOutputHoldsUpNothingAndItsLossesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, room, extra = 1 << 10, maxWaiting >> 10, 77
		line := func(i int) string { return fmt.Sprintf("%0*d\n", size-1, i) }
		var got strings.Builder
		unstuck := make(chan struct{})
		w := New(writerFunc(func(p []byte) (int, error) { <-unstuck; return got.Write(p) }), notice)
		io.WriteString(w, "first\n")
		synctest.Wait()
		want := fmt.Sprintf("first\ndropped %d\n", extra)
		for i := range extra + room {
			if io.WriteString(w, line(i)); i >= extra {
				want += line(i)
			}
		}
		began := time.Now()
		if w.Flush(); time.Since(began) != maxFlush {
			t.Errorf("Flush took %v", time.Since(began))
		}
		close(unstuck)
		if w.Flush(); got.String() != want {
			t.Errorf("the log has %d bytes, not %d, and begins %.40q", got.Len(), len(want), got.String())
		}
	})
}

func TestLinesThatAFullDiskRefusedAreCounted(t *testing.T) {
	var got strings.Builder
	var full bool
	w := New(writerFunc(func(p []byte) (int, error) {
		if full {
			return 0, syscall.ENOSPC
		}
		return got.Write(p)
	}), notice)
	synctest.Test(t, func(*testing.T) {
		for i := range 6 {
			full = 1 <= i && i <= 3
			fmt.Fprintln(w, i)
			w.Flush()
		}
	})
	if want := "0\ndropped 3\n4\n5\n"; got.String() != want {
		t.Errorf("the log is %q, not %q", got.String(), want)
	}
}
