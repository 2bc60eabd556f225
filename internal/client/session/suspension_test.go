package session

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A suspension can be lifted, and a stalled server may have an old ledger.
func TestAStalledServerIsNotBelievedAboutASuspension(t *testing.T) {
	if err := StatusError(&wire.Status{Standing: federation.Suspended, Stalled: true}); err != errStalled {
		t.Errorf("got %v", err)
	}
}
