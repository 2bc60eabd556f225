package bulletin

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// lastServersTimeout is how long the last servers get to supply a text that three have not.
const lastServersTimeout = 10 * time.Second

// fillTexts asks the other sources for the texts that a round lacks. It returns when the round is
// complete, or every source has replied, or at most a little after the third copy.
//
// Two liars must not be able to end the search. So a caller who waits goes on waiting
// for a third copy, from servers that have failed or do not have the round yet.
func (r *Reader) fillTexts(ctx context.Context, first result, wait bool) (*record.Round, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	round, req := first.round, request{number: first.round.Number, wait: true} // liars can have the round first
	results := make(chan result, r.sources)
	ask := func(source int, pause time.Duration) {
		select {
		case <-time.After(pause):
			results <- r.query(ctx, source, req)
		case <-ctx.Done():
		}
	}
	replied := map[int]bool{first.source: true}
	var timeout <-chan time.Time
	for asked, copies := 1, 1; !round.Complete() && (len(replied) < r.sources || wait && copies <= r.maxFaulty); {
		if asked < r.sources {
			go ask((first.source+asked)%r.sources, 0)
			asked++
		}
		if copies > r.maxFaulty && timeout == nil {
			timeout = time.After(lastServersTimeout)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			return round, nil
		case <-time.After(hedgeDelay):
		case a := <-results:
			replied[a.source] = true
			if a.err == nil {
				copies++
				if round.Fill(r.Federation(), a.round.Posts) {
					r.preferred.Store(int32(a.source))
				}
			} else if wait {
				go ask(a.source, retryDelay)
			}
		}
	}
	return round, nil
}
