package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errUnexpected = errors.New("unexpected message")

// peerState is what a server keeps about one peer, across rounds. The limits
// are far above what an honest peer needs, and far below what would do harm.
type peerState struct {
	checking chan struct{} // one token for each of its forwards being checked
	forwards *rate.Limiter // set by paceForwards
	requests *rate.Limiter // requests with large replies
	replying chan struct{} // one token for each large reply that it has yet to read
	pacing   chan struct{} // one token for each fragment that waits for the uplink
	lending  *rate.Limiter // fragments given to it for repair
	failures atomic.Int32  // repairs in a row that it did not help with

	mu   sync.Mutex
	lies map[lie]*Lie
}

func (p *peerState) init() {
	p.checking = make(chan struct{}, 4)
	p.forwards = rate.NewLimiter(spareForwards, spareForwards)
	p.replying = make(chan struct{}, 4)
	p.pacing = make(chan struct{}, 16)
	p.requests = rate.NewLimiter(100, 200)
	p.lending = rate.NewLimiter(3000, 6000)
	p.lies = map[lie]*Lie{}
}

func (p *peerState) helped(ok bool) {
	if ok {
		p.failures.Store(0)
	} else {
		p.failures.Add(1)
	}
}

// answerPeer deals with one message from a peer, within that peer's limits.
func (s *server) answerPeer(ctx context.Context, from int, request wire.Message, conn wire.Conn) error {
	p := &s.peers[from-1]
	if m, ok := request.(*wire.Forward); ok {
		if err := s.paceForwards(ctx, p); err != nil {
			return err
		}
		if s.receive(from, m) != nil {
			s.metrics.rejected.Inc()
		}
		return nil
	}
	if err := p.requests.Wait(ctx); err != nil {
		return err
	}
	switch request.(type) {
	case *wire.WantSum, *wire.WantRounds, *wire.Ask:
		p.replying <- struct{}{}
		defer func() { <-p.replying }()
	}
	if err := s.reply(ctx, from, request, conn); err != nil {
		return err
	}
	return conn.Send(&wire.Done{})
}

// reply sends the replies to a request. This is all that a peer can ask.
func (s *server) reply(ctx context.Context, from int, request wire.Message, conn wire.Conn) (err error) {
	switch m := request.(type) {
	case *wire.Subscribe:
		if r := s.awaitRound(ctx, m.Round); r != nil {
			err = r.serveFeed(ctx, from, conn)
		}
		if err == nil {
			err = s.serveRounds(conn, m.Round, 1)
		}
	case *wire.WantHeld:
		if r := s.round(m.Round); r != nil && len(m.Clients) <= repairBatch(m.Fragments) {
			err = r.serveRepair(from, m, conn)
		}
	case *wire.WantBucket:
		if r := s.round(m.Round); r != nil {
			err = r.serveBucket(from, m.Bucket, conn)
		}
	case *wire.WantSum:
		if r := s.round(m.Round); r != nil {
			err = r.serveSum(conn)
		}
	case *wire.WantRounds:
		err = s.serveRounds(conn, m.From, roundsPerCall)
	case *wire.Moved:
		err = s.hearMove(from, m)
	case *wire.Ask:
		if answer, none := s.log.Answer(from, m.Question); none == nil {
			err = conn.Send(&wire.Data{Bytes: answer})
		}
	default:
		err = s.caught(from, lieRequest, s.archive.Next())
	}
	return err
}

// spareForwards allows for clients whose enrolment this server has not yet seen.
const spareForwards = 64

// paceForwards holds a peer to the most that an honest entry could forward:
// every upload that every client is allowed. A bad part blames nobody, so
// nothing else keeps a peer from sending them as fast as they can be checked.
func (s *server) paceForwards(ctx context.Context, p *peerState) error {
	most := spareForwards
	s.chain.view(func(l *ledger.Ledger) { most += wire.MaxUploads * l.Clients() })
	if p.forwards.Burst() != most {
		p.forwards.SetBurst(most)
		p.forwards.SetLimit(rate.Limit(float64(most) / s.fed.Period.Seconds()))
	}
	return p.forwards.Wait(ctx)
}

// awaitRound is like round, but allows for the asker being a block ahead.
func (s *server) awaitRound(ctx context.Context, n uint64) (r *round) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	s.news.Await(ctx, func() bool { r = s.round(n); return r != nil || n < s.archive.Next() })
	return r
}

// ask carries a question from this server's log to a peer's.
func (s *server) ask(ctx context.Context, to int, question []byte) ([]byte, error) {
	answer, err := callOnce[*wire.Data](ctx, s, to, &wire.Ask{Question: question}, order.MaxAnswer+wire.Small)
	if err != nil {
		return nil, err
	} else if answer == nil {
		return nil, errors.New("the peer has no answer")
	}
	return answer.Bytes, nil
}

// call makes a request of a peer, all of whose replies must be of type M.
func call[M wire.Message](ctx context.Context, s *server, to int, request wire.Message, limit int, handle func(M) error) error {
	return s.links.Call(ctx, to, request, limit, func(m wire.Message) error {
		if reply, ok := m.(M); ok {
			return handle(reply)
		}
		return errUnexpected
	})
}

// callOnce is call for a request that has one reply, or none.
func callOnce[M wire.Message](ctx context.Context, s *server, to int, request wire.Message, limit int) (reply M, err error) {
	replied := false
	err = call(ctx, s, to, request, limit, func(m M) error {
		if replied {
			return errUnexpected
		}
		reply, replied = m, true
		return nil
	})
	return reply, err
}
