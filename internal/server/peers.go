package server

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errUnexpected = errors.New("unexpected message")

// peerState is what a server keeps about one peer, across rounds. The limits
// are far above what an honest peer needs, and far below what would do harm.
type peerState struct {
	forwards *rate.Limiter // set by paceForwards
	requests *rate.Limiter
	replies  *rate.Limiter // bytes of the rounds, blocks, sums and snapshots sent to it
	replying chan struct{} // one token for each large reply that it has yet to read

	mu      sync.Mutex
	lies    map[round.Lie]*health.Lie
	gaps    health.Gaps
	version string
}

func (p *peerState) init() {
	p.forwards = rate.NewLimiter(spareForwards, spareForwards)
	p.replying = make(chan struct{}, 4)
	p.requests = rate.NewLimiter(100, 200)
	p.replies = newBulkLimiter()
	p.lies = map[round.Lie]*health.Lie{}
}

// Bulk data goes to a peer at bulkRate, counting each message as at least minBulkCost bytes.
const (
	bulkRate    = 4 << 20  // bytes a second
	bulkBurst   = 64 << 20 // more than any message
	minBulkCost = 16 << 10
)

func newBulkLimiter() *rate.Limiter { return rate.NewLimiter(bulkRate, bulkBurst) }

// A pacedConn holds back the replies that a peer can ask for without end. A round's
// feed and repairs pass, because they are urgent: package round limits those.
type pacedConn struct {
	wire.Conn
	ctx     context.Context
	limiter *rate.Limiter
}

func (c pacedConn) Send(m wire.Message) (err error) {
	switch m := m.(type) {
	case *wire.Round:
		err = wait.Tokens(c.ctx, c.limiter, max(len(m.Bytes), minBulkCost))
	case *wire.Data:
		if len(m.Bytes) > wire.Small { // the log's reports must not wait behind a download
			err = wait.Tokens(c.ctx, c.limiter, max(len(m.Bytes), minBulkCost))
		}
	}
	if err != nil {
		return err
	}
	return c.Conn.Send(m)
}

// answerPeer deals with one message from a peer, within that peer's limits.
func (s *server) answerPeer(ctx context.Context, from int, request wire.Message, conn wire.Conn) error {
	p := &s.peers[from-1]
	if m, ok := request.(*wire.Forward); ok {
		if err := s.paceForwards(ctx, p, m); err != nil {
			return err
		}
		s.rounds.HandleForward(from, m)
		return nil
	}
	if err := wait.Tokens(ctx, p.requests, 1); err != nil {
		return err
	}
	switch request.(type) {
	case *wire.WantSum, *wire.WantRecord, *wire.WantRounds, *wire.WantTexts, *wire.WantEraSnapshot, *wire.LogRequest:
		p.replying <- struct{}{}
		defer func() { <-p.replying }()
	}
	if err := s.reply(ctx, from, request, pacedConn{conn, ctx, p.replies}); err != nil {
		return err
	}
	return conn.Send(&wire.Done{})
}

// reply sends the replies to a request.
func (s *server) reply(ctx context.Context, from int, request wire.Message, conn wire.Conn) (err error) {
	switch m := request.(type) {
	case *wire.Moved:
		err = s.hearMove(from, m)
	case *wire.WantEraSnapshot:
		err = s.sendBequest(conn)
	case *wire.WantTexts:
		err = s.sendTexts(conn, m)
	case *wire.WantGaps:
		err = s.sendGaps(conn)
	case *wire.LogRequest:
		if answer, none := s.log.HandleRequest(from, m.Bytes); none == nil {
			err = conn.Send(&wire.Data{Bytes: answer})
		}
	default:
		err = s.rounds.HandleRequest(ctx, from, request, conn)
	}
	return err
}

// spareForwards allows for clients whose enrolment this server has not yet seen.
const spareForwards = 64

// paceForwards holds a peer to the most that an honest entry could forward:
// every upload that every client is allowed. So hostile clients cannot use up an
// honest entry's share. A forward that is too long counts as several.
func (s *server) paceForwards(ctx context.Context, p *peerState, m *wire.Forward) error {
	most := spareForwards
	s.replica.view(func(l *ledger.Ledger) { most += wire.MaxUploads * l.Clients() })
	if p.forwards.Burst() != most {
		p.forwards.SetBurst(most)
		p.forwards.SetLimit(rate.Limit(float64(most) / s.fed.Period.Seconds()))
	}
	return wait.Tokens(ctx, p.forwards, min(s.rounds.ForwardCost(m), spareForwards))
}

// ask carries a question from this server's log to a peer's.
func (s *server) ask(ctx context.Context, to int, question []byte) ([]byte, error) {
	data, err := callOnce[*wire.Data](ctx, s, to, &wire.LogRequest{Bytes: question}, order.ReplyLimit(question))
	if err != nil {
		return nil, err
	}
	return data.Bytes, nil
}

// callOnce makes a request that must have exactly one reply.
func callOnce[M wire.Message](ctx context.Context, s *server, to int, request wire.Message, limit int) (reply M, err error) {
	replied := false
	err = s.links.Call(ctx, to, request, limit+wire.Small, func(m wire.Message) error {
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
