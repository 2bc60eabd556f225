package front

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errNotEntitled = errors.New("old rounds and posts are only for keys that the ledger knows")

// An updateSender sends clients the rounds that they follow.
// See "What a client is sent" in docs/protocol/links.md.
type updateSender struct {
	rounds roundCache
	unread unreadBudget
	lapsed lapsedQueue
}

func (u *updateSender) init(server *fetcher) {
	u.rounds.server, u.lapsed.turn = server, make(semaphore, 1)
}

// forgetIdle lets go of what is no longer needed.
func (u *updateSender) forgetIdle() {
	u.rounds.forgetOld()
	for key, limiter := range u.lapsed.limiters.Range {
		if isFull(limiter.(*rate.Limiter)) {
			u.lapsed.limiters.Delete(key)
		}
	}
}

// sendKeys sends an open round's sealing keys. Only a client in good standing has a use for them.
func (u *updateSender) sendKeys(s *session, m *wire.WantKeys) error {
	if _, budget := s.entitlement(); budget == nil {
		return s.conn.Send(&wire.Keys{Round: m.Round})
	}
	find := func(n uint64) (*update.Source, error) { return u.rounds.get(s.ctx, part{round: n, keys: true}) }
	return s.conn.Send(update.Keys(m, u.rounds.next.Load(), find))
}

// sendTexts sends one round's posts, within the limits on following. A client that gets
// no reply asks again.
func (u *updateSender) sendTexts(s *session, m *wire.WantTexts) {
	if m.Round < u.rounds.next.Load() {
		u.sendNext(s, &update.Follower{Follow: wire.Follow{From: m.Round, Detail: wire.Posts}})
	}
}

// sendNext sends a follower its next round, which must be published.
func (u *updateSender) sendNext(s *session, f *update.Follower) error {
	standing, budget := s.entitlement()
	seated, unknown := budget != nil, standing == federation.Unknown
	if unknown && f.Detail != wire.NoDetail {
		return errNotEntitled // a few bytes would buy megabytes
	}
	// A round's size is known only once it is prepared, so the client pays for each round
	// before it gets the next.
	if seated {
		if err := budget.download.WaitN(s.ctx, 0); err != nil {
			return err
		}
	}
	old := false
	var source *update.Source
	m, err := f.Next(func(n uint64) (_ *update.Source, err error) {
		old = !u.rounds.isRecent(n)
		if old && unknown {
			return nil, errNotEntitled // or anyone could keep returning clients waiting
		}
		wanted := part{round: n}
		if n == f.From {
			wanted.detail = f.Detail
		}
		if old && !seated {
			source, err = u.lapsed.get(s.ctx, &u.rounds, s.key, wanted)
		} else {
			source, err = u.rounds.get(s.ctx, wanted)
		}
		return source, err
	})
	if err != nil {
		return err
	}
	size := len(m.Brief) + len(m.Details)
	for left := size; seated && left > 0; left -= downloadBurst { // a limiter ignores more than its burst
		budget.download.ReserveN(time.Now(), min(left, downloadBurst))
	}
	if old {
		unread, limit := &u.unread, maxUnread
		if !seated {
			unread, limit = &u.lapsed.unread, maxLapsedUnread
		}
		release := unread.reserve(size, limit, s.disconnect)
		defer release()
	}
	if herald := source.Herald(m.Detail); herald != nil {
		if err := s.conn.Send(herald); err != nil {
			return err
		}
	}
	return s.conn.Send(m)
}

// lapsedRate is how many old rounds a second are prepared for one member who is not in good standing.
const lapsedRate = 1

// A lapsedQueue serves old rounds to members who are suspended, excluded, removed or expired. They need
// those to learn what became of their posts. It depends only on the key, and so says nothing of posts.
type lapsedQueue struct {
	limiters sync.Map // for each key that has asked

	// turn lets only one of them wait for the cache, so that together they delay the others as one client would.
	turn semaphore

	unread unreadBudget // their own, so that they can get no other member disconnected
}

func (q *lapsedQueue) get(ctx context.Context, cache *roundCache, key ed25519.PublicKey, p part) (*update.Source, error) {
	limiter, _ := q.limiters.LoadOrStore(string(key), rate.NewLimiter(lapsedRate, 2))
	if err := limiter.(*rate.Limiter).Wait(ctx); err != nil {
		return nil, err
	}
	if err := q.turn.acquire(ctx); err != nil {
		return nil, err
	}
	defer q.turn.release()
	return cache.get(ctx, p)
}

// How many bytes of old rounds may be waiting to be read, by members in good standing and by the others.
const maxUnread, maxLapsedUnread = 256 << 20, 64 << 20

// An unreadBudget counts the old rounds that are being sent. Unlike a recent round, each
// is a copy for one client, who can keep the copy in memory by not reading.
type unreadBudget struct {
	mu     sync.Mutex
	copies []*unreadCopy // oldest first
	bytes  int
}

type unreadCopy struct {
	size       int
	disconnect func()
}

// reserve counts a copy until release is called. To stay within limit it disconnects
// the client with the largest copy. So readers are dropped before a source, which needs
// only digests to take part.
func (u *unreadBudget) reserve(size, limit int, disconnect func()) (release func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	own := &unreadCopy{size, disconnect}
	u.copies, u.bytes = append(u.copies, own), u.bytes+size
	for u.bytes > limit && len(u.copies) > 1 { // one round may be larger than the limit
		largest := slices.MaxFunc(u.copies, func(a, b *unreadCopy) int { return a.size - b.size })
		largest.disconnect()
		u.remove(largest)
	}
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.remove(own)
	}
}

func (u *unreadBudget) remove(c *unreadCopy) {
	if i := slices.Index(u.copies, c); i >= 0 {
		u.copies, u.bytes = slices.Delete(u.copies, i, i+1), u.bytes-c.size
	}
}
