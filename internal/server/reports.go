package server

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/version"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file has the reports in which servers tell each other which texts they lack.

const (
	reportTimeout = 10 * time.Second
	maxReport     = 16 + wire.MaxVersion + wire.MaxGaps*(16+record.MaxReason) // bytes
	// refreshInterval is how soon a peer is asked again, once its report is known to be out of date.
	refreshInterval = 100 * time.Millisecond
)

// gapsOf returns the posts whose texts the archive lacks.
func gapsOf(a *archive.Archive) (gaps health.MissingTexts) {
	gaps.Newest, gaps.Total = a.Gaps(wire.MaxGaps)
	return gaps
}

// sendReport tells a peer which texts the archive lacks, which build this server runs, and whether it counts as faulty.
func sendReport(conn wire.Conn, a *archive.Archive, faulty bool) error {
	gaps := gapsOf(a)
	build := []byte(version.String())
	m := &wire.Gaps{Version: build[:min(len(build), wire.MaxVersion)], Total: uint32(min(gaps.Total, math.MaxInt32)), Faulty: faulty}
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
	replica  *replica.Replica
	interval time.Duration
	faulty   atomic.Bool  // this server is
	changes  atomic.Int64 // of that
	latest   [federation.Size]struct {
		mu     sync.Mutex
		gaps   health.MissingTexts
		build  string
		logged int64 // see [peerReports.logged], when the peer was asked
		fresh  bool

		faulty bool  // by its own word
		told   int64 // how many of this server's changes the peer has heard of

		asked, kept int // the numbers of the last request, and of the one that brought this report

		unanswered, unasked int // intervals in a row
	}
}

// askedBy notes that a peer has got through to this server.
func (r *peerReports) askedBy(server int, m *wire.WantGaps) {
	latest := &r.latest[server-1]
	latest.mu.Lock()
	defer latest.mu.Unlock()
	latest.unasked = 0
	if m.AskBack {
		latest.fresh, latest.kept = false, latest.asked // a reply that is on its way may be older
	}
}

// watchSelf notes whether this server counts as faulty, until ctx ends.
func (r *peerReports) watchSelf(ctx context.Context, checker *stateChecker, fronts func() string) {
	for wait.Sleep(ctx, refreshInterval) {
		state, _ := checker.current()
		well := state == health.Serving || state == health.Unconfirmed // which any busy server is for a moment
		if faulty := !well || fronts() != ""; r.faulty.Swap(faulty) != faulty {
			r.changes.Add(1)
		}
	}
}

// poll asks one peer for its report at each interval, until ctx ends.
func (r *peerReports) poll(ctx context.Context, from int) {
	latest := &r.latest[from-1]
	for wait.Sleep(ctx, r.interval) {
		answered := r.ask(ctx, from)
		connected := r.log.Status().Peers[from-1].Connected
		latest.mu.Lock()
		if latest.unasked++; !connected {
			latest.unanswered, latest.unasked = 0, 0
		} else if !answered {
			latest.unanswered++
		}
		latest.mu.Unlock()
	}
}

// refresh asks one peer as soon as it connects, or its report is otherwise out of date, until ctx ends.
func (r *peerReports) refresh(ctx context.Context, from int) {
	latest := &r.latest[from-1]
	for pause := refreshInterval; wait.Sleep(ctx, pause); {
		connected := r.log.Status().Peers[from-1].Connected
		latest.mu.Lock()
		latest.fresh = latest.fresh && connected // it may come back with another disk
		due := connected && (!latest.fresh || latest.told != r.changes.Load())
		latest.mu.Unlock()
		if due && !r.ask(ctx, from) {
			pause = min(2*pause, r.interval)
		} else {
			pause = refreshInterval
		}
	}
}

// ask asks a peer for its report once.
func (r *peerReports) ask(ctx context.Context, from int) (answered bool) {
	latest := &r.latest[from-1]
	latest.mu.Lock()
	latest.asked++
	number, changes := latest.asked, r.changes.Load()
	request := &wire.WantGaps{AskBack: latest.told != changes}
	latest.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	logged := r.logged(from)
	m, err := callOnce[*wire.Gaps](ctx, r.links, from, request, maxReport)
	if err == nil {
		gaps := health.MissingTexts{Total: int(min(m.Total, math.MaxInt32))}
		for _, g := range m.Newest {
			gaps.Newest = append(gaps.Newest, archive.Gap{Round: g.Round, Post: int(g.Post), Reason: string(g.Reason)})
		}
		latest.mu.Lock()
		latest.told = max(latest.told, changes)
		if latest.unanswered = 0; number > latest.kept {
			latest.faulty = m.Faulty
			latest.gaps, latest.build, latest.logged, latest.fresh, latest.kept = gaps, string(m.Version), logged, true, number
		}
		latest.mu.Unlock()
	}
	return err == nil
}

// logged returns a number that changes whenever the ledger's list of a peer's withheld posts does.
func (r *peerReports) logged(server int) (sum int64) {
	r.replica.View(func(l *ledger.Ledger) {
		for _, e := range l.Withholdings(server) {
			sum += e.Serial
		}
	})
	return sum
}

// describe adds a peer's latest report to its status. The report is out of date if the peer has logged a withholding since.
func (r *peerReports) describe(p *health.PeerStatus) {
	latest, logged := &r.latest[p.Server-1], r.logged(p.Server)
	latest.mu.Lock()
	defer latest.mu.Unlock()
	latest.fresh = latest.fresh && latest.logged == logged
	p.MissingTexts, p.Build, p.Unheard = latest.gaps, latest.build, p.Connected && !latest.fresh
	p.Faulty = p.Connected && latest.faulty
	p.Deaf, p.NeverCalls = p.Connected && latest.unanswered > maxMissed, p.Connected && latest.unasked > maxMissed+1
}
