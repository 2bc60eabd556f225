package clientport

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errBadMessage = errors.New("the client has not sent the message that is due")

// A session is a client's connection, as the server sees it. It implements [round.Conn].
type session struct {
	link   *frontLink
	id     uint64
	caller link.Caller
	client round.Client

	mu         sync.Mutex
	lastStatus *wire.Status // the last one sent
	untold     bool         // only the front has had it
	slot       *slot        // nil until the client is known to be in good standing
	ended      bool         // it gets no more statuses, and no slot
	request    *request     // at most one is under way
}

// A request is a message that needs a goroutine.
type request struct {
	ctx      context.Context
	cancel   context.CancelFunc
	deadline time.Time

	// While it waits for a further message. Guarded by session.mu.
	limit  int
	pieces link.Pieces
	whole  chan struct{}
}

// Send queues a short message for the client, and never waits.
func (s *session) Send(m wire.Message) error {
	s.link.conn.PutMessage(link.Message, s.id, m)
	return nil
}

// sendAttested sends what the client will believe on this server's word, so that no front can make it up.
func (s *session) sendAttested(request, m wire.Message) error {
	if !s.link.inner {
		m = wire.Attest(s.link.port.config.Identity, s.caller.Binding, s.client.Key, request, m)
	}
	return s.Send(m)
}

// SetReadDeadline is for the request that is under way.
func (s *session) SetReadDeadline(t time.Time) error { s.request.deadline = t; return nil }

// Receive has the front read one more message, for the request that is under way.
func (s *session) Receive(limit int) (wire.Message, error) {
	r := s.request
	s.mu.Lock()
	r.limit, r.whole = limit, make(chan struct{})
	s.mu.Unlock()
	s.link.conn.Put(link.Read, s.id, binary.BigEndian.AppendUint32(nil, uint32(limit)))
	select {
	case <-r.whole:
	case <-time.After(time.Until(r.deadline)):
	case <-r.ctx.Done():
	}
	s.mu.Lock()
	pieces := r.pieces // which may be whole even if the client has hung up since
	r.limit, r.pieces = 0, link.Pieces{}
	s.mu.Unlock()
	if m := pieces.Message(); m != nil {
		return m, nil
	}
	return nil, errBadMessage
}

// disconnect has the front hang up. The session lasts until the front says that it has.
func (s *session) disconnect() { s.link.conn.Put(link.Close, s.id, nil) }

func (s *session) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended = true; s.request != nil {
		s.request.cancel()
	}
	s.link.port.slots.release(s.slot)
}

// take acts on a message, or a piece of one. It reports whether the session may go on.
func (s *session) take(f link.Frame) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.request != nil {
		return s.request.take(f)
	}
	l, m := s.link, f.Message()
	if upload, ok := m.(*wire.Upload); ok && upload.Deal == nil {
		l.uploads = append(l.uploads, round.Upload{From: &s.client, Message: upload})
		return true
	}
	l.takeUploads() // so that replies come in order
	places := l.strangers
	if s.slot != nil {
		places = l.members
	}
	r := new(request)
	r.ctx, r.cancel = context.WithCancel(context.Background()) // the link's end ends every session
	s.request = r
	return l.start(places, func() {
		defer r.cancel()
		if s.serve(r.ctx, m) != nil {
			s.disconnect() // the request stays, so nothing more is taken
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.request = nil
		l.conn.Put(link.Done, s.id, nil)
	})
}

// take takes a piece of the message that the request waits for, and reports whether there was room for it.
func (r *request) take(f link.Frame) bool {
	if r.pieces.Size+max(len(f.Payload), 1) > r.limit {
		return false
	}
	if r.pieces.Add(f); f.Kind == link.Message {
		r.limit = 0
		close(r.whole)
	}
	return true
}

// serve sends all the replies to a request.
func (s *session) serve(ctx context.Context, m wire.Message) error {
	config, requests := &s.link.port.config, &s.link.port.requests
	switch m := m.(type) {
	case *wire.Enrol:
		return requests.enrol(ctx, s, m)
	case *wire.Rejoin:
		return requests.rejoin(ctx, s, m)
	case *wire.Cancel:
		return requests.cancel(ctx, s, m)
	case *wire.WantInvitationStates:
		return requests.sendInvitationStates(ctx, s, m)
	case *wire.WantAttendance:
		return config.Rounds.HandleWantAttendance(ctx, &s.client, m)
	case *wire.Offer:
		return config.Rounds.HandleOffer(&s.client, m, config.Notifier.Stalled())
	case *wire.Upload:
		config.Rounds.HandleUploads(config.Notifier.Stalled(), round.Upload{From: &s.client, Message: m})
	case *wire.Head:
		config.Hear(m)
	case *wire.Pulse:
	default:
		return errBadMessage
	}
	return nil
}
