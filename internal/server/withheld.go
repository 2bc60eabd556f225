package server

import (
	"context"
	"io"
	"log/slog"
	"math"
	"sync"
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
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
)

// This file is the server's part in "Withholding", in docs/protocol/records.md.

const (
	textsTimeout  = 2 * time.Minute // for one round, which may be the largest
	reportTimeout = 10 * time.Second
	maxReport     = 16 + wire.MaxVersion + wire.MaxGaps*(16+record.MaxReason) // bytes
)

// ledgerPollInterval is how often the ledger's list of withheld posts is compared with the operator's.
const ledgerPollInterval = 250 * time.Millisecond

// startWithholding erases the posts that are in the operator's list. It goes on applying
// changes to the list until stop is called.
func startWithholding(ctx context.Context, a *archive.Archive, k *withhold.Keeper, log *slog.Logger) (stop func(), err error) {
	if err := k.Apply(a); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { k.Watch(ctx, log) })
	return func() { cancel(); watching.Wait() }, nil
}

// A withholder keeps the operator's list of withheld posts in step with the ledger's.
type withholder struct {
	self    int
	keeper  *withhold.Keeper
	replica *replica.Replica
	log     *replica.Log
}

// logged returns the ledger's list.
func (w *withholder) logged() withhold.List {
	list := withhold.List{}
	w.replica.View(func(l *ledger.Ledger) {
		for _, e := range l.Withholdings(w.self) {
			list[archive.Place{Round: e.Round, Post: e.Post}] = withhold.Entry{Reason: e.Reason, Serial: e.Serial}
		}
	})
	return list
}

// learn applies the ledger's list if the log is current, and returns what that list lacks.
func (w *withholder) learn() (unlogged withhold.List) {
	if !w.log.Status().Current {
		return nil
	}
	return w.keeper.Learn(w.logged())
}

// mayServe reports whether the server may hand out texts. No server can tell that its disk was restored.
// So after every start it must first have applied the list of a current ledger. From then on it misses nothing.
func (w *withholder) mayServe() bool {
	if !w.keeper.Confirmed() {
		w.learn()
	}
	return w.keeper.Confirmed()
}

// run submits each change to the operator's list, until ctx ends.
func (w *withholder) run(ctx context.Context) {
	queue := withholdingQueue{self: w.self}
	for wait.Sleep(ctx, ledgerPollInterval) {
		unlogged := w.learn()
		var due []ledger.Withholding
		w.replica.View(func(l *ledger.Ledger) { due = queue.due(l, unlogged) })
		for _, s := range due {
			w.log.SignAndSubmit(s)
		}
	}
}

// A withholdingQueue keeps a server's Withholdings within the ledger's quota. The log drops any beyond that.
type withholdingQueue struct {
	self      int
	round     uint64
	submitted map[ledger.Withholding]bool // in that round
}

// due returns the statements to submit now.
func (q *withholdingQueue) due(l *ledger.Ledger, unlogged withhold.List) (due []ledger.Withholding) {
	if q.submitted == nil || q.round != l.NextToClose() {
		q.round, q.submitted = l.NextToClose(), map[ledger.Withholding]bool{}
	}
	for place, e := range unlogged {
		s := ledger.Withholding{Round: place.Round, Post: place.Post, Serial: e.Serial, Reason: e.Reason}
		_, refusal := l.Check(ledger.Signed{From: q.self, Statement: s})
		if refusal == nil && !q.submitted[s] && len(q.submitted) < ledger.WithholdingsPerRound {
			q.submitted[s], due = true, append(due, s)
		}
	}
	return due
}

// A servedArchive is the archive as others may read it. It has no round until [withholder.mayServe].
type servedArchive struct {
	*archive.Archive
	withholder *withholder
}

func (a servedArchive) Bytes(n uint64) ([]byte, error) {
	if !a.withholder.mayServe() {
		return nil, archive.ErrUnconfirmed
	}
	return a.Archive.Bytes(n)
}

// View guards ReadAt too, which only goes on with what View has begun.
func (a servedArchive) View(n uint64, use func(*io.SectionReader) error) error {
	if a.withholder.mayServe() {
		return a.Archive.View(n, use)
	} else if n >= a.NextRound() {
		return archive.ErrNotFound
	}
	return archive.ErrUnconfirmed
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
func sendTexts(conn wire.Conn, a servedArchive, m *wire.WantTexts) error {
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
