package withhold

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// The other server lacks the first text, so it is seldom asked. But it has the second.
func TestARoundThatLacksMoreIsAskedForAtOnce(t *testing.T) {
	for name, undo := range map[string]bool{"undo": true, "damage": false} {
		test := func(t *testing.T) {
			secrets, dir := federationtest.New(federationtest.Options{}), t.TempDir()
			log, a := recordtest.New(secrets), must.Get(archive.Open(dir, secrets.Federation))
			defer a.Close()
			other := log.Without(log.Publish("one", "two"), "a court order", 1)
			must.Get(0, a.Append(other))
			n := other.Number
			for range 16 { // so that it is read from the disk
				must.Get(0, a.Append(log.Publish("later")))
			}
			if undo {
				must.Get(0, a.Withhold(archive.Withheld{{Round: n, Post: 2}: "a complaint"}))
			}
			ctx, cancel := context.WithCancel(t.Context())
			done := make(chan struct{})
			go func() {
				FetchMissing(ctx, a, func(context.Context, uint64) (*record.Round, error) { return other, nil })
				close(done)
			}()
			time.Sleep(3*time.Hour + pollInterval/2)
			if undo {
				must.Get(0, a.Withhold(nil))
			} else {
				must.Get(0, os.WriteFile(filepath.Join(dir, "apart", fmt.Sprint(n)), []byte("damaged"), 0o600))
				if _, err := a.Bytes(n); err == nil {
					t.Error("the round is not damaged")
				}
			}
			time.Sleep(10 * time.Second)
			cancel()
			<-done
			if b, err := a.Bytes(n); err != nil || must.Get(record.ParseRound(b)).Posts[1].Withheld != nil {
				t.Errorf("ten seconds after the %s, the second text is not back (%v)", name, err)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
	}
}
