package tunnel

import (
	"syscall/js"
	"testing"
)

// TestParsersUnderWebAssembly in internal/ui/browser runs this.
func TestHostileInputEndsABrowsersTunnel(t *testing.T) {
	for _, test := range []struct {
		size, count int
		closed      bool
	}{{0, 2000, true}, {100, 2000, true}, {32, 512, false}, {300, 10_000, false}, {1 << 20, 33, true}} {
		socket := js.ValueOf(map[string]any{"close": js.Global().Get("Function").New()})
		c := &conn{socket: socket, arrived: make(chan struct{}, 1), closed: make(chan struct{})}
		for range test.count {
			c.receive(js.Global().Get("ArrayBuffer").New(test.size))
		}
		closed := false
		select {
		case <-c.closed:
			closed = true
		default:
		}
		if closed != test.closed {
			t.Errorf("after %d messages of %d bytes, closed: %v", test.count, test.size, closed)
		}
	}
}
