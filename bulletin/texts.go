package bulletin

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// stragglers is how long the last servers get to supply a text that three have not.
const stragglers = 10 * time.Second

// complete asks the other sources for the texts that a round lacks. It returns when it
// has them all or everyone has answered, or at most a little after the third copy.
//
// Two liars must not be able to end the search. So a caller who waits goes on waiting
// for a third copy, from servers that have failed or do not have the round yet.
func (r *Reader) complete(ctx context.Context, first answer, wait bool) (*record.Round, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	round, req := first.round, request{number: first.round.Number, wait: true} // liars can have it first
	answers := make(chan answer, r.sources)
	ask := func(source int, pause time.Duration) {
		select {
		case <-time.After(pause):
			answers <- r.ask(ctx, source, req)
		case <-ctx.Done():
		}
	}
	heard := map[int]bool{first.source: true}
	var enough <-chan time.Time
	for asked, copies := 1, 1; !round.Complete() && (len(heard) < r.sources || wait && copies <= r.spare); {
		if asked < r.sources {
			go ask((first.source+asked)%r.sources, 0)
			asked++
		}
		if copies > r.spare && enough == nil {
			enough = time.After(stragglers)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-enough:
			return round, nil
		case <-time.After(hedge):
		case a := <-answers:
			if heard[a.source] = true; a.err == nil {
				copies++
				if round.Fill(r.Federation(), a.round.Posts) {
					r.preferred.Store(int32(a.source))
				}
			} else if wait {
				go ask(a.source, rest)
			}
		}
	}
	return round, nil
}
