package server

import (
	"context"
	"sync"

	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file sends clients the rounds that they follow (docs/protocol.md, "What a
// client is sent").

// sendNext sends a follower its next round, which must be published.
func (s *server) sendNext(ctx context.Context, conn wire.Conn, f *update.Follower) error {
	m, err := f.Next(func(n uint64) (*update.Source, error) { return s.source(ctx, n) })
	if err != nil {
		return err
	}
	return conn.Send(m)
}

// recentRounds is how many of the newest rounds are kept ready to send.
const recentRounds = 4

// sources are the rounds that are ready to send. The zero value has none.
type sources struct {
	// making is held while an older round is prepared. That hashes all its posts for
	// a reply of a few hundred bytes, so all who ask must share one core.
	making sync.Mutex

	mu     sync.Mutex
	recent [recentRounds]*preparation // round n is at n%recentRounds
}

type preparation struct {
	number uint64
	source func() (*update.Source, error) // does the work once
}

// source returns a published round, ready to send.
func (s *server) source(ctx context.Context, n uint64) (*update.Source, error) {
	all := &s.sources
	all.mu.Lock()
	p, recent := all.recent[n%recentRounds], n+recentRounds >= s.archive.Next()
	if recent && (p == nil || p.number != n) {
		p = &preparation{n, sync.OnceValues(func() (*update.Source, error) { return s.prepare(n, true) })}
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
