package bulletin

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
)

// A liar asks for a pause at each address, and announces another.
func TestPausesOfAddressesThatWereLeftAreForgotten(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	r := NewReader(fed.Federation)
	refuse := func(source int) { r.notePause(r.url(source), http.Header{"Retry-After": {"3600"}}, errors.New("busy")) }
	refuse(1)
	for i := range 20 {
		fed = fed.Moved(1, federationtest.Addresses{URL: fmt.Sprintf("http://new%d.example", i)})
		if err := r.Learn(fed.Federation); err != nil {
			t.Fatal(err)
		}
		refuse(0)
	}
	kept := 0
	for range r.pauses.Range {
		kept++
	}
	if kept != 2 || r.paused(r.url(0)) == nil || r.paused(r.url(1)) == nil {
		t.Errorf("it keeps %d pauses", kept)
	}
}
