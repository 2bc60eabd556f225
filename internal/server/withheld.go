package server

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/version"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
)

// This file is the server's part in "Withholding", in docs/protocol.md.

const (
	textsTimeout  = 2 * time.Minute // for one round, which may be the largest
	reportTimeout = 10 * time.Second
	maxReport     = 16 + wire.MaxVersion + wire.MaxGaps*(16+record.MaxReason) // bytes
)

// startWithholding erases the posts that are in the operator's list at path. It goes on
// applying changes to the list until stop is called. That leaves the list in last, which stands in
// for a damaged file in the next era.
func startWithholding(
	ctx context.Context, a *archive.Archive, path string, last *archive.Withheld, log *slog.Logger,
) (stop func(), err error) {
	list, err := withhold.Apply(a, path)
	if unread := a.Withheld() == nil; unread && *last != nil { // Watch reports the error, and tries again
		list, err = *last, a.Withhold(*last)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { withhold.Watch(ctx, a, path, list, log) })
	return func() { cancel(); watching.Wait(); *last = a.Withheld() }, nil
}

// fetchMissingTexts keeps asking one peer for the texts that the archive lacks.
func fetchMissingTexts(ctx context.Context, a *archive.Archive, links *peer.Links, from int) {
	withhold.FetchMissing(ctx, a, func(ctx context.Context, n uint64) (*record.Round, error) {
		ctx, cancel := context.WithTimeout(ctx, textsTimeout)
		defer cancel()
		m, err := callOnce[*wire.Round](ctx, links, from, &wire.WantTexts{Round: n}, record.MaxRound)
		if err != nil {
			return nil, err
		}
		return record.ParseRound(m.Bytes)
	})
}

// sendTexts sends a peer a round with its texts, if the archive has that round.
func sendTexts(conn wire.Conn, a *archive.Archive, m *wire.WantTexts) error {
	encoded, err := a.Bytes(m.Round)
	if err != nil {
		return nil
	}
	return conn.Send(&wire.Round{Bytes: encoded})
}

// gapsOf returns the posts whose texts the archive lacks.
func gapsOf(a *archive.Archive) (gaps health.MissingTexts) {
	gaps.Newest, gaps.Total = a.Gaps(wire.MaxGaps)
	return gaps
}

// sendReport tells a peer which texts the archive lacks, and which build this server runs.
func sendReport(conn wire.Conn, a *archive.Archive) error {
	gaps := gapsOf(a)
	build := []byte(version.String())
	m := &wire.Gaps{Version: build[:min(len(build), wire.MaxVersion)], Total: uint32(min(gaps.Total, math.MaxInt32))}
	for _, g := range gaps.Newest {
		m.Newest = append(m.Newest, wire.Gap{Round: g.Round, Post: uint32(g.Post), Reason: []byte(g.Reason)})
	}
	return conn.Send(m)
}

// maxMissed is how many requests for a report may fail, or fail to come, while the log is connected.
// One end of each pair dials the log's link, so only these requests test both addresses.
const maxMissed = 2

// peerReports keeps what each peer last said in [sendReport].
type peerReports struct {
	links    *peer.Links
	log      *replica.Log
	interval time.Duration
	latest   [federation.Size]struct {
		mu    sync.Mutex
		gaps  health.MissingTexts
		build string

		unanswered, unasked int // intervals in a row
	}
}

// askedBy notes that a peer has got through to this server.
func (r *peerReports) askedBy(server int) {
	latest := &r.latest[server-1]
	latest.mu.Lock()
	defer latest.mu.Unlock()
	latest.unasked = 0
}

// poll asks one peer for its report at each interval, until ctx ends.
func (r *peerReports) poll(ctx context.Context, from int) {
	for wait.Sleep(ctx, r.interval) {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		m, err := callOnce[*wire.Gaps](ctx, r.links, from, &wire.WantGaps{}, maxReport)
		cancel()
		connected := r.log.Status().Peers[from-1].Connected
		latest := &r.latest[from-1]
		latest.mu.Lock()
		if latest.unanswered, latest.unasked = latest.unanswered+1, latest.unasked+1; !connected {
			latest.unanswered, latest.unasked = 0, 0
		}
		if err == nil {
			gaps := health.MissingTexts{Total: int(min(m.Total, math.MaxInt32))}
			for _, g := range m.Newest {
				gap := archive.Gap{Round: g.Round, Post: int(g.Post), Reason: string(g.Reason)}
				gaps.Newest = append(gaps.Newest, gap)
			}
			latest.gaps, latest.build, latest.unanswered = gaps, string(m.Version), 0
		}
		latest.mu.Unlock()
	}
}

// describe adds a peer's latest report to its status.
func (r *peerReports) describe(p *health.PeerStatus) {
	latest := &r.latest[p.Server-1]
	latest.mu.Lock()
	defer latest.mu.Unlock()
	p.MissingTexts, p.Build = latest.gaps, latest.build
	p.Deaf, p.NeverCalls = p.Connected && latest.unanswered > maxMissed, p.Connected && latest.unasked > maxMissed+1
}
