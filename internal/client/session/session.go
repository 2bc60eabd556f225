// Package session is the rules for when and to whom a client speaks
// (docs/protocol.md, "The client"). Times and messages go in through
// [Session.Step], and all that the client does comes out through a [Network] and a
// [Queue]. It has no clock, disk, socket or goroutine.
//
// Nothing that goes in says whether there is a post. That is why the client's
// traffic cannot depend on one.
//
// Each part of the rules has a file, in the terms that link.go defines:
//
//	records.go  Following the bulletin
//	settle.go   Settling a round
//	texts.go    Withholding
//	entry.go    Choosing an entry
//	rejoin.go   Coming back as a member
//	submit.go   Getting into a round
//	clock.go    The client's clock
//	timing.go   Its waits, for each kind of table
package session

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A Network reaches the servers. Neither it nor its sockets ever block.
type Network interface {
	// Dial starts a connection. Each message from it, each [Chunk] of bytes and the
	// error that ends it is to come back as an [Event] for l.
	Dial(l *Link, server int) Socket
}

// A Socket is one connection.
type Socket interface {
	// Send queues messages, even before the connection is up.
	Send(...wire.Message)
	// Progress returns when the network last took bytes, and whether more wait.
	Progress() (moved time.Time, writing bool)
	Close()
}

// An Event is a message from a link, or the error that ended it. With neither,
// it says that one more [Chunk] has been read from the link.
type Event struct {
	Link    *Link
	Message wire.Message
	Err     error
}

// Chunk is the unit in which bytes are counted. They are counted as they are read,
// below TLS, because a server can pad a message or never finish it. A greeting is
// less than a chunk, so that those of a long stall do not add up.
const Chunk = 16 << 10

// A Queue holds the posts. No result of its methods may show whether it has any.
type Queue interface {
	// Unused returns the first round for which no header has been made.
	Unused() uint64
	// Build uses up a round, and returns its only submission once that is durable.
	// A post that was not written before the cut-off stays out of it.
	Build(round uint64, terms record.Terms, cutOff time.Time, client uint32) (*submission.Submission, error)
	// Saved says that those servers have signed the submission into its round,
	// which also confirms the client's number.
	Saved(round uint64, client uint32, servers []int)
	// Settle hands over the result of each round that the client follows.
	Settle(Result)
}

// Config is what a session starts from.
type Config struct {
	Federation *federation.Federation
	Enrolment  []byte
	Key        ed25519.PrivateKey // for rejoining
	Number     uint32             // the client's, if Confirmed
	Confirmed  bool
	Reads      bool     // it is sent every round's posts
	Resume     uint64   // the first record that it needs
	NewEra     bool     // the session before it has just ended with its era
	Seed       [32]byte // for schedules only
	Network    Network
	Queue      Queue

	// Filled is given a settled record again, whenever more of its texts have been
	// found. Only a client that reads needs it.
	Filled func(*record.Record)
}

// A Session is one run of a client. It is not for concurrent use.
type Session struct {
	fed       *federation.Federation
	enrolment []byte
	key       ed25519.PrivateKey
	reads     bool
	network   Network
	queue     Queue
	filled    func(*record.Record)
	rand      *rand.Rand

	number    uint32 // its entry's word for it, until confirmed
	confirmed bool
	enrolled  bool // confirmed at the start, or called so by an entry since

	now  time.Time // when this step began
	wake time.Time // the earliest time that a rule of this step waits for
	clock
	timing

	peers  []*peer // all seven, in this client's order of preference
	entry  *Link
	redial time.Time // when a client without an entry next tries the servers that it could not reach

	want      uint64           // the next record
	last      *record.Brief    // of the one before it, unless the client has only just started
	unsettled bool             // its brief has come, and is of no use without the digests
	askAt     time.Time        // not before then are others asked for it
	asked     int              // where in peers to go on asking
	helped    bool             // a current record has come since others were last asked
	rounds    [2]*pendingRound // those whose terms are known, at their number modulo 2
	searches  []*search        // for texts, oldest first
	crowd     int
	diskErr   error
}

// New returns a session that is due its first step.
func New(cfg Config, now Time) *Session {
	s := &Session{
		fed: cfg.Federation, enrolment: cfg.Enrolment, key: cfg.Key, network: cfg.Network, queue: cfg.Queue, filled: cfg.Filled,
		number: cfg.Number, confirmed: cfg.Confirmed, enrolled: cfg.Confirmed, want: cfg.Resume, reads: cfg.Reads,
		rand: rand.New(rand.NewChaCha8(cfg.Seed)), timing: timingFor(cfg.Federation.Period, cfg.Federation.Tables),
		now: now.Monotonic, wake: now.Monotonic, clock: clock{wall: now.Wall},
	}
	for _, i := range s.rand.Perm(federation.Size) {
		s.peers = append(s.peers, &peer{server: i + 1})
	}
	begin := s.now
	if cfg.NewEra {
		// The servers are starting too. A crowd that came at once would find each one
		// stalled, and shake hands with all seven.
		begin = begin.Add(s.between(s.period/10, s.period/4))
		for _, p := range s.peers {
			p.retryAt = begin
		}
	}
	s.askAt = begin.Add(2 * s.longTimeout)
	return s
}

// Step takes in an arrival, unless that is zero, and applies every rule once. The
// next step is due at the next arrival, or at wake on the steady clock.
func (s *Session) Step(now Time, a Event) (status Status, wake time.Time) {
	s.tick(now)
	s.receive(a)
	s.wake = s.now.Add(s.period)
	s.dropDead()
	s.chooseEntry()
	for _, p := range s.peers {
		s.rejoin(p.link)
	}
	s.surveyAgain()
	s.askForLateRecord()
	s.seekTexts()
	for _, r := range s.rounds {
		if r != nil {
			s.contribute(r)
		}
	}
	for _, p := range s.peers {
		switch l := p.link; {
		case !l.hasStatus():
		case !s.needed(l):
			s.hangUp(l)
		case l == s.entry || l.helper:
			s.follow(l)
			fallthrough
		default:
			s.askForTexts(l)
		}
	}
	status = s.status()
	return status, s.wake
}

// needed reports whether there is a reason to keep a link open.
func (s *Session) needed(l *Link) bool {
	return l == s.entry || l.helper || s.pending(l) || s.rejoining(l) || s.mayBringReceipt(l) || s.mayBringTexts(l)
}

// due reports whether t has come. If not, there will be a step when it has.
func (s *Session) due(t time.Time) bool {
	if !s.now.Before(t) {
		return true
	}
	if t.Before(s.wake) {
		s.wake = t
	}
	return false
}

// between returns a random duration from low to high.
func (s *Session) between(low, high time.Duration) time.Duration {
	return low + time.Duration(s.rand.Int64N(int64(high-low)+1))
}

func (s *Session) receive(a Event) {
	switch l := a.Link; {
	case !l.isOpen(): // none, or closed since
	case a.Err != nil:
		s.drop(l)
	case !s.afford(l, a.Message):
		// It may yet be the only one that can be reached, so leave room for a record.
		l.peer.excessBytes = min(l.peer.excessBytes, maxExcessBytes)
		s.shun(l.peer)
		s.drop(l)
	case a.Message != nil && s.handle(l, a.Message) != nil:
		s.drop(l)
	}
}

const (
	// maxExcessBytes is how many bytes a server may send, on all its links together, beyond
	// one copy of each record and room for the next. An honest one comes near only
	// after a long absence.
	maxExcessBytes = 12 << 20
	// maxMessages is how many a link may carry without a new record.
	maxMessages = 512
)

// afford counts a message, or a chunk if m is nil, and reports whether the server
// is still within its limits.
func (s *Session) afford(l *Link, m wire.Message) bool {
	if m == nil {
		l.peer.excessBytes += Chunk
	} else {
		l.messages++
	}
	return l.peer.excessBytes <= maxExcessBytes+update.Limit(s.reads) && l.messages <= maxMessages
}

func (s *Session) handle(l *Link, m wire.Message) error {
	if m, ok := m.(*wire.Status); ok {
		s.onStatus(l, m)
		return nil
	}
	if !l.hasStatus() {
		return errors.New("no greeting")
	}
	switch m := m.(type) {
	case *wire.Refusal:
		l.refusal = Refusals[m.Reason]
		s.blame(l.peer, l.refusal)
	case *wire.Update:
		return errors.Join(s.onTexts(l, m), s.onUpdate(l, m)) // no update is for both
	case *wire.OfferReply:
		s.onAnswer(l, m)
	case *wire.Receipt:
		return s.onReceipt(l, m)
	default:
		return errors.New("unexpected message")
	}
	return nil
}
