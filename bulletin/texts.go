package bulletin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// lastServersTimeout is how long the last servers get to supply a text that three have not.
// A slow line adds to it.
const lastServersTimeout = 10 * time.Second

// fillTexts asks the other sources for the texts that a round lacks, and asks again those that fail.
// It stops when the round is complete, or every source has replied, or a little after the third copy.
//
// Two liars must not be able to end the search, even if they keep the others busy. So a notice stands
// only if three copies have it, and at most two sources are busy. Otherwise a caller who waits goes on
// asking all that have sent no copy. Any other caller gets [ErrUnsure].
// Of named sources one copy is enough, but only if none is busy.
func (r *Reader) fillTexts(ctx context.Context, first result, wait bool) (*record.Round, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	round, req := first.round, request{number: first.round.Number, wait: true} // liars can have the round first
	results := make(chan result, r.sources)
	ask := func(source int, pause time.Duration) { r.queryAfter(ctx, pause, source, req, results) }
	replies, slowest := map[int]error{first.source: nil}, first.took // the last reply of each source
	var deadline time.Time
	for asked := 1; !round.Complete(); {
		copies, busy := countReplies(replies)
		allReplied := len(replies) == r.sources
		if deadline.IsZero() && (copies > r.maxFaulty || allReplied && !wait) {
			deadline = time.Now().Add(lastServersTimeout + r.lineTime(slowest))
		}
		over := allReplied && busy == 0 || !deadline.IsZero() && !time.Now().Before(deadline)
		maxBusy := r.maxFaulty
		if wait && copies > federation.Faulty {
			maxBusy = federation.Faulty // a follower of many named sources has the same rule
		}
		if over && copies > r.maxFaulty && busy <= maxBusy {
			break
		} else if over && !wait {
			return nil, unsureError{fmt.Errorf("round %d lacks a post's text, and too many servers are busy or down "+
				"to tell whether it is withheld", round.Number)}
		}
		if asked < r.sources {
			go r.queryWherever(ctx, (first.source+asked)%r.sources, req, results)
			asked++
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(hedgeDelay):
		case a := <-results:
			replies[a.source] = a.err
			if wait && r.named != nil && errors.Is(a.err, errBehind) {
				// It has no text to give. Two mirrors that name each other would both wait for good.
				replies[a.source] = ErrNotPublished
			}
			if a.err == nil {
				slowest = max(slowest, a.took)
				if round.Fill(r.Federation(), a.round.Posts) {
					r.preferred.Store(int32(a.source))
				}
			} else if wait || errors.Is(a.err, ErrUnsure) {
				go ask(a.source, retryDelay)
			} else {
				go ask(a.source, reaskDelay)
			}
		}
	}
	return round, nil
}

// queryWherever sends the result of a query, and follows a source that has moved. It may have the last copy of a text.
func (r *Reader) queryWherever(ctx context.Context, source int, req request, results chan<- result) {
	url, first := r.url(source), make(chan result, 1)
	atOld, leave := context.WithCancel(ctx)
	defer leave()
	go func() { first <- r.query(atOld, source, req) }()
	lost := true
	select {
	case a := <-first:
		lost = a.err != nil
		first <- a
	case <-time.After(lastServersTimeout / 5): // an address that was left may be silent
	}
	if lost && r.mayLookFor(source) {
		r.lookFor(ctx, source, url)
	}
	if r.url(source) != url {
		leave()
	}
	a := <-first
	if a.err != nil && r.url(source) != url {
		a = r.query(ctx, source, req)
	}
	results <- a
}

func countReplies(replies map[int]error) (copies, busy int) {
	for _, err := range replies {
		if err == nil {
			copies++
		} else if errors.Is(err, ErrUnsure) {
			busy++
		}
	}
	return copies, busy
}
