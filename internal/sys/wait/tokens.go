package wait

import (
	"context"
	"time"
)

// A Limiter is a token bucket, such as that of golang.org/x/time/rate.
type Limiter interface {
	AllowN(now time.Time, n int) bool
	WaitN(ctx context.Context, n int) error
}

// Tokens waits for n tokens. If they are not there at once it waits at least 50 ms, so
// that a flood is served in batches: waking for each message costs more than the message.
func Tokens(ctx context.Context, l Limiter, n int) error {
	if l.AllowN(time.Now(), n) {
		return ctx.Err()
	}
	Sleep(ctx, 50*time.Millisecond)
	return l.WaitN(ctx, n)
}
