package server

import (
	"errors"
	"log/slog"
	"strconv"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/cputime"
	"github.com/lanternwall/lanternwall/record"
)

// lieLog is a height or block of the log that five servers did not sign.
const lieLog round.Lie = "log"

var allLies = []round.Lie{
	round.LieShare, round.LieVerdict, round.LieReceipt, round.LieCosignature, round.LieRepair, round.LieSum,
	round.LieRound, round.LieRequest, lieLog, health.SignedTwice,
}

var errLied = errors.New("the peer lied")

// caught names a lying server in the log, the metrics and the status, and returns errLied.
func (s *server) caught(server int, about round.Lie, round uint64) error {
	s.metrics.lies.WithLabelValues(strconv.Itoa(server), string(about)).Inc()
	p := &s.peers[server-1]
	p.mu.Lock()
	defer p.mu.Unlock()
	record := p.lies[about]
	if record == nil {
		record = &health.Lie{About: string(about)}
		p.lies[about] = record
	}
	if record.Count == 0 || round > record.Round { // once a round, so that it cannot fill the log
		record.Round = round
		s.logger.Warn("a server lied", "liar", server, "name", s.fed.Server(server).Name, "about", string(about), "round", round)
	}
	record.Count++
	return errLied
}

// monitor is the [round.Monitor]: the operator's log and the metrics.
type monitor struct{ *server }

func (m monitor) Lied(server int, about round.Lie, n uint64) { m.caught(server, about, n) }

func (m monitor) Failed(n uint64, what string, err error) {
	m.logger.Error("cannot "+what+"; leaving the round to the other servers", "round", n, "error", err)
}

func (m monitor) GivingUp(n uint64) {
	m.logger.Warn("no verdict in time; voting to give the round up", "round", n)
}

func (m monitor) Damaged(n uint64, found string) { m.warnOfDamage(roundDir(n), found, refetchParts) }

func (m monitor) Count(e round.Event) { m.metrics.events[e].Inc() }

// Auditing counts the process's CPU time until done is called.
func (m monitor) Auditing() (done func()) {
	start := cputime.Seconds()
	return func() { m.metrics.auditCPU.Add(max(0, cputime.Seconds()-start)) }
}

func (m monitor) Finished(out *record.Round, took []round.Stage) {
	var stages []any
	for _, stage := range took {
		stages = append(stages, stage.Name, stage.Took.Round(time.Millisecond))
	}
	m.metrics.published(out, m.Now())
	m.logger.Info("round is out", "round", out.Number, "outcome", out.Outcome.String(), "participants", out.Participants,
		"posts", len(out.Posts), "unrecovered", out.Unrecovered, "convicted", len(out.Convicted), slog.Group("took", stages...))
}
