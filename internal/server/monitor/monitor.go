// Package monitor tells a server's operator what happens, through the log and the
// metrics. It also remembers which peers were caught lying. Nothing in the protocol
// depends on it.
package monitor

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/cputime"
	"github.com/lanternwall/lanternwall/record"
)

// LieLog is a height or block of the log that five servers did not sign.
const LieLog round.Lie = "log"

var allLies = []round.Lie{
	round.LieShare, round.LieVerdict, round.LieReceipt, round.LieCosignature, round.LieRepair, round.LieSum,
	round.LieBatch, round.LieRound, round.LieRequest, LieLog, health.SignedTwice,
}

// A Monitor implements [round.Monitor]. It is safe for concurrent use.
type Monitor struct {
	*Metrics

	fed    *federation.Federation
	data   *datadir.Dir
	logger *slog.Logger
	now    func() time.Time
	peers  [federation.Size]peerLies
}

// peerLies counts one peer's lies since this server started.
type peerLies struct {
	mu     sync.Mutex
	byKind map[round.Lie]*health.Lie
}

// New returns the monitor of server self.
func New(fed *federation.Federation, self int, data *datadir.Dir, logger *slog.Logger, now func() time.Time) *Monitor {
	m := &Monitor{Metrics: newMetrics(fed), fed: fed, data: data, logger: logger, now: now}
	for i := range m.peers {
		m.peers[i].byKind = map[round.Lie]*health.Lie{}
		if i+1 != self {
			for _, about := range allLies {
				m.lies.WithLabelValues(strconv.Itoa(i+1), string(about)) // starts the series at zero
			}
		}
	}
	return m
}

// Lied names a server that lied in round n, in the log, the metrics and the status.
func (m *Monitor) Lied(server int, about round.Lie, n uint64) {
	m.lies.WithLabelValues(strconv.Itoa(server), string(about)).Inc()
	peer := &m.peers[server-1]
	peer.mu.Lock()
	defer peer.mu.Unlock()
	lie := peer.byKind[about]
	if lie == nil {
		lie = &health.Lie{About: string(about)}
		peer.byKind[about] = lie
	}
	if lie.Count == 0 || n > lie.Round { // once a round, so that a liar cannot fill the operator's log
		lie.Round = n
		m.logger.Warn("a server lied",
			"liar", server, "name", m.fed.Server(server).Name, "about", string(about), "round", n)
	}
	lie.Count++
}

// LiesOf returns the lies that a server has been caught at, sorted by kind.
func (m *Monitor) LiesOf(server int) (lies []health.Lie) {
	peer := &m.peers[server-1]
	peer.mu.Lock()
	defer peer.mu.Unlock()
	for _, about := range slices.Sorted(maps.Keys(peer.byKind)) {
		lies = append(lies, *peer.byKind[about])
	}
	return lies
}

func (m *Monitor) Failed(n uint64, what string, err error) {
	m.logger.Error("cannot "+what+"; leaving the round to the other servers", "round", n, "error", err)
}

func (m *Monitor) NotVouching(n uint64, why string) {
	m.logger.Info("this server could not take a round's uploads; the round aborts unless five others could", "round", n, "why", why)
}

func (m *Monitor) GivingUp(n uint64) {
	m.logger.Warn("no verdict in time; voting to give the round up", "round", n)
}

func (m *Monitor) Damaged(n uint64, found string) { m.data.WarnCorruptRound(n, found) }

func (m *Monitor) Count(e round.Event) { m.events[e].Inc() }

// Auditing counts the process's CPU time until done is called.
func (m *Monitor) Auditing() (done func()) {
	start := cputime.Seconds()
	return func() { m.auditCPU.Add(max(0, cputime.Seconds()-start)) }
}

func (m *Monitor) Finished(published *record.Round, work round.Work) {
	var stages []any
	for _, stage := range work.Stages {
		stages = append(stages, stage.Name, stage.Took.Round(time.Millisecond))
	}
	m.countPublished(published, m.now())
	m.countWidening(work)
	logger := m.logger
	if work.Sheets > 0 {
		logger = logger.With("sheets", work.Sheets)
	}
	logger.Info("round is out", "round", published.Number, "outcome", published.Outcome.String(),
		"participants", published.Participants, "posts", len(published.Posts), "unrecovered", published.Unrecovered,
		"convicted", len(published.Convicted), slog.Group("took", stages...))
}
