package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file sends clients the rounds that they follow (docs/protocol.md, "What a
// client is sent").

var errNoSeat = errors.New("old rounds are only for clients in good standing, and posts only for members")

// sendNext sends a follower its next round, which must be published.
func (c *session) sendNext(ctx context.Context, f *update.Follower) error {
	c.mu.Lock()
	seated := c.client != nil
	client := c.client
	unknown := !seated && (c.told == nil || c.told.Standing == federation.Unknown)
	c.mu.Unlock()
	if unknown && f.Detail != wire.NoDetail {
		return errNoSeat // a few bytes would buy megabytes
	}
	// A round's size is known only once it is prepared, so the client pays for it before the next.
	if seated {
		if err := client.download.WaitN(ctx, 0); err != nil {
			return err
		}
	}
	old := false
	m, err := f.Next(func(n uint64) (*update.Source, error) {
		if old = !c.s.recent(n); old && !seated {
			return nil, errNoSeat // or anyone could keep returning clients waiting
		}
		return c.s.source(ctx, n)
	})
	if err != nil {
		return err
	}
	size := len(m.Brief) + len(m.Details)
	if seated {
		client.download.ReserveN(time.Now(), size)
	}
	if old {
		defer c.s.unread.add(size, c.hangUp)()
	}
	return c.conn.Send(m)
}

// maxUnread is how many bytes of old rounds may be waiting for clients to read them.
const maxUnread = 256 << 20

// unread are the old rounds that are being sent. Unlike a recent round, each is a
// copy for one client, who can keep it in memory by not reading.
type unread struct {
	mu     sync.Mutex
	copies []*unreadCopy // oldest first
	bytes  int
}

type unreadCopy struct {
	size   int
	hangUp func()
}

// add counts a copy until done is called. To stay within the limit it hangs up on whoever
// has the largest. So readers go before a source, which needs only digests to take part.
func (u *unread) add(size int, hangUp func()) (done func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	own := &unreadCopy{size, hangUp}
	u.copies, u.bytes = append(u.copies, own), u.bytes+size
	for u.bytes > maxUnread {
		largest := slices.MaxFunc(u.copies, func(a, b *unreadCopy) int { return a.size - b.size })
		largest.hangUp()
		u.remove(largest)
	}
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.remove(own)
	}
}

func (u *unread) remove(c *unreadCopy) {
	if i := slices.Index(u.copies, c); i >= 0 {
		u.copies, u.bytes = slices.Delete(u.copies, i, i+1), u.bytes-c.size
	}
}

// recentRounds is how many of the newest rounds are kept ready to send.
const recentRounds = 4

func (s *server) recent(n uint64) bool { return n+recentRounds >= s.archive.Next() }

// sources are the rounds that are ready to send. The zero value has none.
type sources struct {
	// making is held while an older round is prepared. That hashes all its posts for
	// a reply of a few hundred bytes, so all who ask must share one core.
	making sync.Mutex

	mu     sync.Mutex
	recent [recentRounds]*preparation // round n is at n%recentRounds
}

type preparation struct {
	number, revision uint64                         // of the round, and of the archive
	source           func() (*update.Source, error) // does the work once
}

// source returns a published round, ready to send.
func (s *server) source(ctx context.Context, n uint64) (*update.Source, error) {
	all := &s.sources
	all.mu.Lock()
	p, recent := all.recent[n%recentRounds], s.recent(n)
	revision := s.archive.Revision()
	if p != nil && p.revision != revision {
		p = nil // a post may have been withheld since
	}
	if recent && (p == nil || p.number != n) {
		p = &preparation{n, revision, sync.OnceValues(func() (*update.Source, error) { return s.prepare(n, true) })}
		all.recent[n%recentRounds] = p
	}
	all.mu.Unlock()
	if p != nil && p.number == n {
		return p.source()
	}
	all.making.Lock()
	defer all.making.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err() // the client has gone while it waited
	}
	return s.prepare(n, false)
}

func (s *server) prepare(n uint64, deflates bool) (*update.Source, error) {
	encoded, err := s.readRound(n)
	if err != nil {
		return nil, err
	}
	round, err := record.ParseRound(encoded)
	if err != nil {
		return nil, err
	}
	return update.NewSource(s.fed, round, deflates), nil
}

// readRound returns a published round, encoded.
func (s *server) readRound(n uint64) ([]byte, error) {
	encoded, err := s.archive.Bytes(n)
	if err != nil {
		s.logger.Error("cannot read a published round; stop the server and move its archive aside", "round", n, "error", err)
	}
	return encoded, err
}
