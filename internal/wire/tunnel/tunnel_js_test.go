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
		c := newConn("")
		for range test.count {
			c.receive(js.Global().Get("Uint8Array").New(test.size))
		}
		if closed := c.open.Err() != nil; closed != test.closed {
			t.Errorf("after %d pieces of %d bytes, closed: %v", test.count, test.size, closed)
		}
	}
}
