package withhold

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// The server that comes back may have the last copy, and its operator may rebuild it next.
func TestAServerThatWasAwayIsSoonAskedForATextAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secrets := federationtest.New(federationtest.Options{})
		log, a := recordtest.New(secrets), must.Get(archive.Open(t.TempDir(), secrets.Federation))
		defer a.Close()
		whole := log.Publish("a text")
		without := log.Without(whole, "a court order", 1)
		must.Get(0, a.Append(without))

		back, asked := time.Now().Add(3*time.Hour), 0
		ctx, cancel := context.WithDeadline(t.Context(), back.Add(10*time.Second))
		defer cancel()
		done := make(chan struct{})
		go func() {
			FetchMissing(ctx, a, func(context.Context, uint64) (*record.Round, error) { asked++; return without, nil })
			close(done)
		}()
		FetchMissing(ctx, a, func(context.Context, uint64) (*record.Round, error) {
			if time.Now().Before(back) {
				return nil, errors.New("no answer")
			}
			return whole, nil
		})
		if <-done; len(a.Wanted()) > 0 || asked > 20 {
			t.Errorf("ten seconds after the server came back it wants %v; one that withholds was asked %d times", a.Wanted(), asked)
		}
	})
}
