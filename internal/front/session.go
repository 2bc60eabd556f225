package front

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// maxOutbox is how many messages may wait for a client that does not read. All but one are short.
const maxOutbox = 256

// A session is one client's connection. One goroutine reads from it. Those that write
// exist only while there is something to send.
type session struct {
	front      *front
	id         uint64
	ctx        context.Context
	disconnect context.CancelFunc
	conn       wire.Conn
	key        ed25519.PublicKey
	// markAuthenticated replaces the limits that apply until the key is known to be enrolled
	// with the client's own.
	markAuthenticated func(*budget)
	uploading         atomic.Uint64 // the round of an upload that awaits its receipts, or zero
	certifiedTo       uint64        // the last round of the certificate that the client has
	openedAt          time.Time     // zero once the first Status has come

	mailing  task     // sends the outbox
	turn     chan int // from that task to the read loop: a letter's limit
	receipts struct { // that it has sent for the latest round
		Round uint64
		From  uint8
	}

	following task             // sends rounds
	follow    chan wire.Follow // from the read loop to that task
	follower  *update.Follower // nil until the client follows

	tasks sync.WaitGroup

	mu       sync.Mutex
	outbox   []letter
	standing federation.Standing
	// limiter is the one that all unauthenticated connections share, and then the client's own.
	limiter rateLimiter
	budget  *budget // nil until the client is known to be in good standing
}

type rateLimiter interface {
	WaitN(context.Context, int) error
}

// A letter is a message for the client. Without one it is the server's word to the read loop,
// which so waits until the client has been sent all before it.
type letter struct {
	message wire.Message
	limit   int // of a message that the server wants read; or zero if the request is done

	untold *wire.Status // comes with that word, if the client is to have its seat but no Status yet
	last   bool         // the connection ends after it
}

// A task runs once more after each time that it is woken. Its flags are guarded by session.mu.
type task struct {
	run            func(*session) error
	running, woken bool
}

func (f *front) newSession(ctx context.Context, conn wire.Conn, key ed25519.PublicKey, limiter rateLimiter) *session {
	s := &session{
		front: f, conn: conn, key: key, limiter: limiter, turn: make(chan int, 1), follow: make(chan wire.Follow, 1),
		mailing: task{run: (*session).sendOutbox}, following: task{run: (*session).sendRounds}, openedAt: time.Now(),
	}
	if f.Wrap != nil {
		s.conn = f.Wrap(key, conn)
	}
	if certificate := f.certificate.Load(); certificate != nil {
		s.certifiedTo = certificate.Last // if the handshake showed the one before, that outlasts the next renewal
	}
	s.ctx, s.disconnect = context.WithCancel(ctx)
	context.AfterFunc(s.ctx, func() { s.conn.Close() })
	return s
}

func (s *session) wake(t *task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.woken = true; !t.running && s.ctx.Err() == nil {
		t.running = true
		s.tasks.Go(func() {
			for s.goesOn(t) {
				if t.run(s) != nil {
					s.disconnect()
				}
			}
		})
	}
}

func (s *session) goesOn(t *task) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t.running, t.woken = t.woken && s.ctx.Err() == nil, false
	return t.running
}

// end disconnects the client, and frees its seat.
func (s *session) end() {
	s.mu.Lock()
	s.disconnect() // so no more tasks start
	s.mu.Unlock()
	s.tasks.Wait()
	if s.budget != nil {
		s.front.used.Add(-1)
		s.front.budgets.release(s.budget)
	}
}

// throttle waits until the client may have so many more messages read, or rounds sent.
func (s *session) throttle(messages int) error {
	s.mu.Lock()
	limiter := s.limiter
	s.mu.Unlock()
	return limiter.WaitN(s.ctx, messages)
}

// entitlement returns the client's standing, and its budget if that is good.
func (s *session) entitlement() (federation.Standing, *budget) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.standing, s.budget
}

// From the client.

// readLoop handles the client's messages until one is invalid or the connection ends.
func (s *session) readLoop() {
	f, heard, wasBare := s.front, false, false
	for cost, err := 0, error(nil); err == nil; err = errors.Join(err, s.throttle(cost)) {
		var m wire.Message
		m, err = s.conn.Receive(wire.MaxUpload)
		upload, _ := m.(*wire.Upload)
		isBare := upload != nil && upload.Deal == nil // the server takes it at once, and sends no Done
		if m != nil && wasBare && !isBare {
			s.request(&wire.Pulse{}) // so that replies come in order
		}
		cost, wasBare = 1, isBare
		switch m := m.(type) {
		case *wire.Enrol, *wire.Rejoin, *wire.Cancel, *wire.WantInvitationStates, *wire.WantAttendance:
			err = s.request(m)
		case *wire.Offer:
			s.uploading.Store(m.Round)
			err = s.request(m)
		case *wire.Upload:
			if s.uploading.Store(m.Round); isBare {
				err = f.link.Stream(s.ctx, link.Message, s.id, m)
			} else {
				cost, err = dealingCost, s.request(m)
			}
		case *wire.Head:
			if !heard {
				heard, err = true, s.request(m)
			}
		case *wire.WantFederation:
			sendFederation(s.conn, m, f.fed.Era(), func() []byte { return f.fedFile })
			return // one file for one handshake
		case *wire.WantKeys:
			err = f.updates.sendKeys(s, m)
		case *wire.WantTexts:
			f.updates.sendTexts(s, m)
		case *wire.Follow:
			select {
			case s.follow <- *m:
				s.wake(&s.following)
			case <-s.ctx.Done():
			}
		default:
			return
		}
	}
}

// request passes a message to the server, and returns once the client has been sent the replies.
func (s *session) request(m wire.Message) error {
	if err := s.front.link.Stream(s.ctx, link.Message, s.id, m); err != nil {
		return err
	}
	return s.awaitReplies()
}

func (s *session) awaitReplies() error {
	select {
	case limit := <-s.turn:
		if limit == 0 {
			return nil
		}
		m, err := s.conn.Receive(limit) // the server hangs up if that takes too long
		if err != nil {
			return err
		}
		return s.request(m)
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// To the client.

// take acts on a frame of this session. It never waits.
func (s *session) take(frame link.Frame) {
	var l letter
	switch frame.Kind {
	case link.Close:
		s.disconnect()
	case link.Message:
		l.message = frame.Message()
	case link.Done:
		l.untold, _ = frame.Message().(*wire.Status)
	case link.Read:
		coder.Parse(frame.Payload, func(c *coder.Coder) { coder.Number(c, &l.limit, 4) })
	}
	s.post(l)
}

// renew sends the client the front's certificate, if there is a new one.
func (s *session) renew(certificate *wire.FrontCertificate) {
	if certificate != nil && certificate.Last > s.certifiedTo {
		s.certifiedTo = certificate.Last
		s.post(letter{message: certificate})
	}
}

func (s *session) post(l letter) {
	s.mu.Lock()
	if len(s.outbox) < maxOutbox {
		s.outbox = append(s.outbox, l)
	} else {
		s.disconnect()
	}
	s.mu.Unlock()
	s.wake(&s.mailing)
}

func (s *session) sendOutbox() (err error) {
	s.mu.Lock()
	letters := s.outbox
	s.outbox = nil
	s.mu.Unlock()
	for ; len(letters) > 0 && err == nil; letters = letters[1:] {
		switch m := letters[0].message; {
		case m == nil:
			if untold := letters[0].untold; untold != nil {
				s.noteStatus(untold) // a first Status fails only once the session has ended
			}
			select {
			case s.turn <- letters[0].limit:
			case <-s.ctx.Done():
			}
		case statusIn(m) != nil:
			if err = s.noteStatus(statusIn(m)); err == nil || err == errLostStanding {
				err = errors.Join(err, s.conn.Send(m))
				s.wake(&s.following) // the client may be entitled to more
			}
		case letters[0].last:
			s.conn.Send(m)
			s.disconnect()
		default:
			err = s.conn.Send(m)
			s.noteSent(m)
		}
	}
	return err
}

// statusIn returns the Status that a message is or attests, or nil.
func statusIn(m wire.Message) *wire.Status {
	if attested, ok := m.(*wire.Attested); ok {
		m = attested.Message
	}
	status, _ := m.(*wire.Status)
	return status
}

var errLostStanding = errors.New("the client has lost its standing")

// noteStatus acts on a Status before the client is sent it. If a member has had to wait for its first, the server is told.
//
// It also gives a client in good standing its seat. Other clients stay among the unauthenticated
// connections. Otherwise neither excluding nor suspending them would free their seats.
func (s *session) noteStatus(status *wire.Status) error {
	if !s.openedAt.IsZero() && status.Standing == federation.Enrolled && (time.Since(s.openedAt) > late || connlimit.HeldUp(s.ctx, late)) {
		s.front.link.Put(link.HeldUp, s.id, link.AppendTurn(nil, connlimit.TurnTime(s.ctx)))
	}
	s.openedAt = time.Time{}
	_, b := s.entitlement()
	if b != nil && (status.Standing != federation.Enrolled || status.Client != b.client) {
		return errLostStanding
	}
	if b == nil && status.Standing == federation.Enrolled {
		b = s.front.budgets.acquire(status.Client)
		// Meanwhile the connection stays unauthenticated, so the client has gained nothing that a stranger lacks.
		if err := b.handshakes.Wait(s.ctx); err != nil {
			s.front.budgets.release(b)
			return err
		}
		s.front.used.Add(1)
		s.markAuthenticated(b)
	}
	s.mu.Lock()
	if s.standing, s.budget = status.Standing, b; b != nil {
		s.limiter = b.messages
	}
	s.mu.Unlock()
	return nil
}

// sendRounds sends the rounds that the client follows, as far as they are published.
func (s *session) sendRounds() error {
	for updates := &s.front.updates; ; {
		select {
		case m := <-s.follow:
			s.follower = &update.Follower{Follow: m}
		default:
		}
		if s.follower == nil || s.follower.From >= updates.rounds.next.Load() {
			return nil
		}
		if err := s.throttle(1); err != nil {
			return err
		}
		if err := updates.sendNext(s, s.follower); err == errNotEntitled {
			return nil // the next round or Status may change that
		} else if err != nil {
			return err
		}
	}
}
