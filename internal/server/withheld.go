package server

import (
	"context"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/version"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
)

// This file is the server's part in "Withholding", in docs/protocol.md.

const (
	textsWait = 2 * time.Minute // for one round, which may be the largest
	maxGaps   = 16 + wire.MaxVersion + wire.MaxGaps*(16+record.MaxReason)
)

// obeyList erases what the operator withholds, and goes on doing so until stop is called.
func (s *server) obeyList(ctx context.Context) (stop func(), err error) {
	path := filepath.Join(s.Home, withhold.File)
	list, err := withhold.Apply(s.archive, path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { withhold.Watch(ctx, s.archive, path, list, s.logger) })
	return func() { cancel(); watching.Wait() }, nil
}

// seekTexts keeps asking one peer for the texts that the archive lacks.
func (s *server) seekTexts(ctx context.Context, from int) {
	withhold.FetchMissing(ctx, s.archive, func(ctx context.Context, n uint64) (*record.Round, error) {
		ctx, cancel := context.WithTimeout(ctx, textsWait)
		defer cancel()
		m, err := callOnce[*wire.Round](ctx, s, from, &wire.WantTexts{Round: n}, record.MaxRound)
		if err != nil {
			return nil, err
		}
		return record.ParseRound(m.Bytes)
	})
}

// watchGaps asks one peer, each period, which texts it lacks and which build it runs.
func (s *server) watchGaps(ctx context.Context, from int) {
	for wait.Sleep(ctx, s.fed.Period) {
		ctx, cancel := context.WithTimeout(ctx, askWait)
		m, err := callOnce[*wire.Gaps](ctx, s, from, &wire.WantGaps{}, maxGaps)
		if cancel(); err == nil {
			gaps := health.Gaps{Total: int(min(m.Total, math.MaxInt32))}
			for _, g := range m.Newest {
				gaps.Newest = append(gaps.Newest, archive.Gap{Round: g.Round, Post: int(g.Post), Reason: string(g.Reason)})
			}
			p := &s.peers[from-1]
			p.mu.Lock()
			p.gaps, p.version = gaps, string(m.Version)
			p.mu.Unlock()
		}
	}
}

func (s *server) gaps() (gaps health.Gaps) {
	gaps.Newest, gaps.Total = s.archive.Gaps(wire.MaxGaps)
	return gaps
}

func (s *server) sendGaps(conn wire.Conn) error {
	gaps := s.gaps()
	build := []byte(version.String())
	m := &wire.Gaps{Version: build[:min(len(build), wire.MaxVersion)], Total: uint32(min(gaps.Total, math.MaxInt32))}
	for _, g := range gaps.Newest {
		m.Newest = append(m.Newest, wire.Gap{Round: g.Round, Post: uint32(g.Post), Reason: []byte(g.Reason)})
	}
	return conn.Send(m)
}

// sendTexts answers a peer.
func (s *server) sendTexts(conn wire.Conn, m *wire.WantTexts) error {
	encoded, err := s.archive.Bytes(m.Round)
	if err != nil {
		return nil
	}
	return conn.Send(&wire.Round{Bytes: encoded})
}

// sendTexts answers a client, within the limits on following. It asks again if nothing comes.
func (c *session) sendTexts(ctx context.Context, m *wire.WantTexts) {
	if m.Round < c.s.archive.Next() {
		c.sendNext(ctx, &update.Follower{Follow: wire.Follow{From: m.Round, Detail: wire.Posts}})
	}
}
