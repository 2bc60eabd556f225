package server

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errUnexpected = errors.New("unexpected message")

// Bulk data passes between two servers at bulkRate, counting each message as at least
// minBulkCost bytes.
const (
	bulkRate    = 4 << 20 // bytes a second
	bulkBurst   = 64 << 20
	minBulkCost = 16 << 10
)

func newBulkLimiter() *rate.Limiter { return rate.NewLimiter(bulkRate, bulkBurst) }

// A replyLimiter is a bulk limiter whose burst has room for a few snapshots of the ledger. So a wiped server
// gets one as fast as the link allows, and a liar still gets no more than bulkRate in the long run.
type replyLimiter struct {
	mu      sync.Mutex
	limiter *rate.Limiter
}

func (r *replyLimiter) get(ledgerSize int) *rate.Limiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.limiter == nil || ledgerSize > r.limiter.Burst()/4 {
		r.limiter = rate.NewLimiter(bulkRate, bulkBurst+8*ledgerSize)
	}
	return r.limiter
}

// payBulk waits until a message of size bytes may pass. The largest round is more than one burst.
func payBulk(ctx context.Context, limiter *rate.Limiter, size int) (err error) {
	for left := max(size, minBulkCost); left > 0 && err == nil; left -= bulkBurst {
		err = wait.Tokens(ctx, limiter, min(left, bulkBurst))
	}
	return err
}

// callLog carries a request from this server's log to a peer's log.
func callLog(ctx context.Context, links *peer.Links, to int, request []byte) ([]byte, error) {
	data, err := callOnce[*wire.Data](ctx, links, to, &wire.LogRequest{Bytes: request}, order.ReplyLimit(request))
	if err != nil {
		return nil, err
	}
	return data.Bytes, nil
}

// callOnce makes a request that must have exactly one reply, of type M.
func callOnce[M wire.Message](
	ctx context.Context, links *peer.Links, to int, request wire.Message, limit int,
) (reply M, err error) {
	replied := false
	err = links.Call(ctx, to, request, limit+wire.MaxControlMessage, func(m wire.Message) error {
		first, ok := m.(M)
		if !ok || replied {
			return errUnexpected
		}
		reply, replied = first, true
		return nil
	})
	if err == nil && !replied {
		err = errors.New("the peer has no answer")
	}
	return reply, err
}
