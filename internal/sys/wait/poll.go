package wait

import (
	"context"
	"sync"

	"golang.org/x/time/rate"
)

// A Poll asks others a question on behalf of many callers. Each caller gets an answer that was
// requested after its call began. That rests on no clock, so it holds through a pause of any length.
// One request is under way at a time, and none while nobody asks.
type Poll[T any] struct {
	limiter *rate.Limiter
	wanted  chan struct{}

	mu   sync.Mutex
	next *answer[T] // that has callers, and has not been requested yet; or nil
}

type answer[T any] struct {
	ready chan struct{}
	value T
	err   error
}

// NewPoll returns a Poll whose requests keep to that rate and burst, however many callers it has.
func NewPoll[T any](perSecond rate.Limit, burst int) *Poll[T] {
	return &Poll[T]{limiter: rate.NewLimiter(perSecond, burst), wanted: make(chan struct{}, 1)}
}

// Ask waits for the result of the next request, or until ctx ends.
func (p *Poll[T]) Ask(ctx context.Context) (value T, err error) {
	p.mu.Lock()
	if p.next == nil {
		p.next = &answer[T]{ready: make(chan struct{})}
		p.wanted <- struct{}{}
	}
	a := p.next
	p.mu.Unlock()
	select {
	case <-a.ready:
		return a.value, a.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// Run makes the requests until ctx ends.
func (p *Poll[T]) Run(ctx context.Context, request func(context.Context) (T, error)) {
	for {
		select {
		case <-p.wanted:
		case <-ctx.Done():
			return
		}
		if !Sleep(ctx, p.limiter.Reserve().Delay()) {
			return
		}
		p.mu.Lock()
		a := p.next
		p.next = nil
		p.mu.Unlock()
		a.value, a.err = request(ctx)
		close(a.ready)
	}
}
