package bulletin

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// Published reports whether round n is out. It is for callers that ask often, and need the answer at once.
//
// An honest source denies a round only if it was not out when the question came. So Published takes the word
// of the first three servers, or of the first source if the Reader was given URLs. [Reader.Round] waits for more.
func (r *Reader) Published(ctx context.Context, n uint64) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, r.sources)
	first, asked := int(r.preferred.Load()), 0
	askAnother := func() {
		if source := (first + asked) % r.sources; asked < r.sources {
			asked++
			go func() { results <- r.query(ctx, source, request{number: n}) }()
		}
	}
	for range r.maxFaulty + 1 {
		askAnother()
	}
	failures := []result{{source: -1, err: ErrUnsure}}
	for replied, denials := 0, 0; replied < r.sources; {
		select {
		case <-time.After(hedgeDelay):
			askAnother()
		case a := <-results:
			replied++
			absent, denied := errors.AsType[*NotPublishedError](a.err)
			switch {
			case r.forked.Load():
				return false, federation.ErrForked
			case a.err == nil:
				return true, nil
			case !denied:
				failures = noteFailure(failures, a)
				askAnother()
			case absent.Age > 0:
				askAnother()
			case denials < r.maxFaulty:
				denials++
			default:
				if asked > r.maxFaulty+1 { // so that a source that hangs does not delay each call
					r.preferred.Store(int32(a.source))
				}
				return false, nil
			}
		}
	}
	return false, r.mostUseful(failures)
}
