package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/front"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// This file carries the bulletin's site through a change of era. See "Eras" in docs/protocol/federation.md.

// changePatience is how long each step of a change of era may keep a reader or a member waiting.
// It is less than a client waits for a first Status.
func changePatience(fed *federation.Federation) time.Duration {
	return min(max(fed.Pace()/2, 8*time.Second), front.ChangePatience)
}

// An eraState is a [stateChecker].
type eraState interface {
	confirm(context.Context) error
	finalRounds() (final uint64, lastOfEra bool)
}

// An eraSite is what one era gives the site.
type eraSite struct {
	directory *federation.Directory
	archive   servedArchive
	replica   *replica.Replica
	state     eraState
	meter     func(net.Conn) net.Conn
	patience  time.Duration

	// Set by enter.
	life      context.Context
	end       context.CancelFunc
	settledBy time.Time // until then it may still be catching up with the change

	reading  sync.RWMutex // its archive is not closed during a read
	settled  atomic.Bool  // it has confirmed a request
	endingAt atomic.Pointer[time.Time]
}

// isChanging reports whether a failure to confirm may be due to a change of era, and worth waiting out.
func (e *eraSite) isChanging() bool {
	if _, lastOfEra := e.state.finalRounds(); lastOfEra {
		e.endingAt.CompareAndSwap(nil, new(time.Now()))
		return time.Since(*e.endingAt.Load()) < e.patience
	}
	return !e.settled.Load() && time.Now().Before(e.settledBy)
}

// A lastingSite is one site for all eras. It is that site's [web.Archive], and passes each call to the present
// era's. Between two eras a call waits, so even a download or a long poll goes on in the next.
type lastingSite struct {
	allowIndexing bool
	wrap          func(http.Handler) http.Handler

	bulletin http.Handler                 // made in the first era
	handler  atomic.Pointer[http.Handler] // the bulletin's or a standby's; nil before either
	era      atomic.Pointer[eraSite]      // the newest, which may have ended
	gapEnds  atomic.Pointer[time.Time]    // nil unless the next era is worth waiting for
	changed  wait.Signal
}

// enter serves an era. It is warm if this process has seen it begin.
func (s *lastingSite) enter(e *eraSite, warm bool, contact string) {
	if e.life, e.end = context.WithCancel(context.Background()); warm {
		e.settledBy = time.Now().Add(e.patience)
	}
	if s.era.Store(e); s.bulletin == nil {
		s.bulletin = s.wrap(s.newBulletin(contact))
	}
	s.handler.Store(&s.bulletin)
	s.giveUp()
}

// standBy serves handler in place of the bulletin.
func (s *lastingSite) standBy(handler http.Handler) {
	s.handler.Store(&handler)
	s.giveUp()
}

// leave makes requests wait for what comes next. Once it returns, the era's archive may be closed.
func (s *lastingSite) leave() {
	s.gapEnds.Store(new(time.Now().Add(front.ChangePatience)))
	if e := s.era.Load(); e != nil {
		e.reading.Lock()
		defer e.reading.Unlock()
		e.end()
	}
}

// giveUp ends the wait that leave began.
func (s *lastingSite) giveUp() {
	s.gapEnds.Store(nil)
	s.changed.Broadcast()
}

// awaitGap returns once the server is not between two eras, or has been for too long.
func (s *lastingSite) awaitGap(ctx context.Context) {
	if ends := s.gapEnds.Load(); ends != nil {
		ctx, cancel := context.WithDeadline(ctx, *ends)
		defer cancel()
		s.changed.Await(ctx, func() bool { return s.gapEnds.Load() == nil })
	}
}

func (s *lastingSite) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := web.WhileConnected(r)
	s.awaitGap(ctx)
	if s.changed.Await(ctx, func() bool { return s.handler.Load() != nil }) == nil {
		(*s.handler.Load()).ServeHTTP(w, r)
	}
}

// inEra calls do in the present era, and in each next one for as long as do is cut short.
func (s *lastingSite) inEra(ctx context.Context, do func(*eraSite) (cutShort bool)) error {
	for e := s.era.Load(); do(e); e = s.era.Load() {
		if s.awaitGap(ctx); s.era.Load() == e {
			return archive.ErrUnconfirmed
		}
	}
	return nil
}

// read calls use once, with an archive that stays open meanwhile.
func (s *lastingSite) read(use func(servedArchive) error) (err error) {
	if gone := s.inEra(context.Background(), func(e *eraSite) bool {
		e.reading.RLock()
		defer e.reading.RUnlock()
		if e.life.Err() == nil {
			err = use(e.archive)
		}
		return e.life.Err() != nil
	}); gone != nil {
		return gone
	}
	return err
}

// await is for a call that waits, and may be repeated.
func (s *lastingSite) await(ctx context.Context, call func(context.Context, *eraSite) error) (err error) {
	if gone := s.inEra(ctx, func(e *eraSite) bool {
		if e.life.Err() != nil {
			return true
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(e.life, cancel)()
		err = call(ctx, e)
		return err != nil && e.life.Err() != nil
	}); gone != nil {
		return gone
	}
	return err
}

// confirm is [stateChecker.confirm], with patience at a change of era. An era that is ending never confirms.
func (s *lastingSite) confirm(ctx context.Context) error {
	return s.await(ctx, func(ctx context.Context, e *eraSite) error {
		for {
			attempt, cancel := context.WithTimeout(ctx, confirmTimeout)
			err := e.state.confirm(attempt)
			if cancel(); err == nil {
				e.settled.Store(true)
			}
			if err == nil || !e.isChanging() || !wait.Sleep(ctx, round.Tick) {
				return err
			}
		}
	})
}

// newBulletin returns the bulletin's web site, with the lists of newsrooms and of removed members.
func (s *lastingSite) newBulletin(contact string) http.Handler {
	o := web.Options{Contact: contact, AllowIndexing: s.allowIndexing, Confirm: s.confirm, ConfirmWait: front.ChangePatience}
	o.Newsrooms = func() (names []string) {
		s.era.Load().replica.View(func(l *ledger.Ledger) {
			for _, n := range l.Newsrooms() {
				if n.Quota > 0 && !n.Suspended {
					names = append(names, n.Name)
				}
			}
		})
		return names
	}
	fed := func() *federation.Federation { return s.era.Load().directory.Federation() }
	return web.WithRemovals(web.Handler(fed, s, o), o, func() (removals any) {
		s.era.Load().replica.View(func(l *ledger.Ledger) { removals = l.Removals() })
		return removals
	})
}

// These three need no open file.

func (s *lastingSite) NextRound() uint64            { return s.era.Load().archive.NextRound() }
func (s *lastingSite) Rewritten(n uint64) time.Time { return s.era.Load().archive.Rewritten(n) }
func (s *lastingSite) Revision() uint64 {
	e := s.era.Load()
	return uint64(e.directory.Federation().Era())<<40 + e.archive.Revision()
}

func (s *lastingSite) Wait(ctx context.Context, n uint64) error {
	return s.await(ctx, func(ctx context.Context, e *eraSite) error { return e.archive.Wait(ctx, n) })
}

func (s *lastingSite) View(n uint64, use func(*io.SectionReader) error) error {
	return s.read(func(a servedArchive) error { return a.View(n, use) })
}

func (s *lastingSite) ViewEvidence(n uint64, use func(*io.SectionReader) error) error {
	return s.read(func(a servedArchive) error { return a.ViewEvidence(n, use) })
}

func (s *lastingSite) ReadAt(n uint64, p []byte, offset int64) error {
	return s.read(func(a servedArchive) error { return a.ReadAt(n, p, offset) })
}

func (s *lastingSite) Leaves(from uint64, count int) (leaves [][]byte, err error) {
	err = s.read(func(a servedArchive) (err error) { leaves, err = a.Leaves(from, count); return err })
	return leaves, err
}

func (s *lastingSite) Hashes(level int, from uint64, count int) (hashes []tlog.Hash, err error) {
	err = s.read(func(a servedArchive) (err error) { hashes, err = a.Hashes(level, from, count); return err })
	return hashes, err
}
