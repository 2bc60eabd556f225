package clientport

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file tells a front what all clients are to know, and each client its own status.

// news is what a front has been told.
type news struct {
	mu           sync.Mutex
	next         uint64
	certifiedTo  uint64
	moveVersions [federation.Size]uint64
}

// announce tells the front of new rounds and moves, and renews its certificate.
func (l *frontLink) announce() {
	config, told := &l.port.config, &l.news
	told.mu.Lock()
	defer told.mu.Unlock()
	for i, addresses := range config.Replica.Moves() {
		if addresses.Version > told.moveVersions[i] {
			told.moveVersions[i] = addresses.Version
			l.conn.PutMessage(link.Moved, 0, wire.NewMoved(i+1, addresses))
		}
	}
	next := config.Archive.NextRound()
	if last := wire.LastCertifiedRound(next, config.Federation.Period); !l.inner && last > told.certifiedTo {
		told.certifiedTo = last
		l.conn.PutMessage(link.Certificate, 0, wire.CertifyFront(config.Identity, config.Federation.ID(), l.tlsKey, last))
	}
	if next != told.next {
		told.next = next
		l.conn.Put(link.Published, next, nil)
	}
}

// stallSteps is in how many groups a link's clients are told of a stall.
const stallSteps = 32

// keepInformed passes on each published round, each change of standing, and each stall and its end.
//
// News of a stall is spread over a quarter of a period. A client that hears of one tries the other six
// servers. If the log is slow because the links are full, the whole crowd doing so at once keeps them full.
func (l *frontLink) keepInformed() {
	notifier := l.port.config.Notifier
	var told, first uint64 // how many groups may know of the stall, and which was the first
	var step <-chan time.Time
	for {
		wake := notifier.signal.Next() // before reading the state, or a change in between is missed
		if !notifier.Stalled() {
			told, first, step = 0, rand.Uint64N(stallSteps), nil
		} else if step == nil && told < stallSteps {
			step = time.After(l.port.config.Federation.Pace() / 4 / stallSteps)
		}
		for _, s := range l.allSessions() {
			s.sendStatus((s.id+first)%stallSteps < told)
		}
		l.announce()
		select {
		case <-step:
			told, step = told+1, nil
		case <-wake:
		case <-l.ctx.Done():
			return
		}
	}
}

// sendStatus sends a client its status, if that has changed. The start of a stall counts as a change only if stallIsNews.
// Every Status is read afresh, and whole: an old admission beside a new round would clear a copied folder.
//
// It also gives a client in good standing its slot. The front hangs up on one who loses that standing.
// The first Status is the reply to Opened, so Done goes with it.
func (s *session) sendStatus(stallIsNews bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	config := &s.link.port.config
	settling := config.Notifier.settling.Load() // read first, or the Status might show a stall that is over
	status := wire.Status{Next: config.Archive.NextRound(), Stalled: config.Notifier.Stalled()}
	config.Replica.View(func(l *ledger.Ledger) {
		status.Client, status.Standing = l.Lookup(s.client.Key)
		if status.Standing == federation.Expired {
			status.Ticket = l.Ticket()
		}
	})
	last := s.lastStatus
	if s.ended || last != nil && last.Standing == status.Standing && last.Client == status.Client && last.Ticket == status.Ticket &&
		(last.Stalled == status.Stalled || status.Stalled && !stallIsNews) && (settling || !s.untold) {
		return
	}
	config.Replica.View(func(l *ledger.Ledger) { status.Last = l.LastAdmission(s.client.Key) })
	status.Now, status.NewKeys = uint64(config.Now().UnixMilli()), config.Rounds.NewKeys()
	if status.Standing == federation.Enrolled && s.slot == nil {
		s.slot = s.link.port.slots.acquire(status.Client, s.disconnect)
	}
	// Moves are read after the standing, so that a client that hears of its enrolment has heard of every earlier move.
	s.link.announce()
	s.lastStatus = new(status)
	if s.untold = last == nil && settling && status.Stalled && status.Standing == federation.Enrolled; s.untold {
		s.link.conn.PutMessage(link.Done, s.id, s.lastStatus) // so that the member has its seat meanwhile
		return
	}
	s.sendAttested(nil, s.lastStatus)
	if last == nil {
		s.link.conn.Put(link.Done, s.id, nil)
	}
}
