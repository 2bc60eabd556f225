package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	eraPollInterval = 500 * time.Millisecond // while there may be a later era
	eraPollTimeout  = 10 * time.Second
	// falseFileBackoff is how long a server is not asked again once it has sent a file that
	// proves no later era. Refusing such a file can take 20 ms and 8 MB.
	falseFileBackoff = 10 * time.Second
)

// eraEnded is the cause with which an era's context ends when the next era is known.
type eraEnded struct{ next *federation.Federation }

func (eraEnded) Error() string { return "the era is over" }

// successor returns the next era if that is why ctx has ended, and otherwise nil.
func successor(ctx context.Context) *federation.Federation {
	ended, _ := errors.AsType[eraEnded](context.Cause(ctx))
	return ended.next
}

func always() bool { return true }

// pollForSuccessor asks each server of the known era for a later era, at each interval at
// which due returns true, until ctx ends. It passes a later era to endEra.
func pollForSuccessor(
	ctx context.Context, dial wire.DialFunc, endEra context.CancelCauseFunc,
	known func() *federation.Federation, interval time.Duration, due func() bool,
) {
	var polling sync.WaitGroup
	for n := 1; n <= federation.Size; n++ {
		polling.Go(func() {
			for ; ctx.Err() == nil; wait.Sleep(ctx, interval) {
				fed := known()
				if !due() {
					continue
				}
				call, cancel := context.WithTimeout(ctx, eraPollTimeout)
				next, err := wire.FetchEra(call, dial, fed.Server(n).ClientAddress, fed)
				cancel()
				if err == nil {
					endEra(eraEnded{next})
				} else if errors.Is(err, wire.ErrFalseFile) {
					wait.Sleep(ctx, falseFileBackoff)
				}
			}
		})
	}
	polling.Wait()
}
