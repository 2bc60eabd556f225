// Package quota plays a workload's field "cpu". It holds a child process to a share of the processors
// by stopping and resuming it, as a cgroup's quota would. That needs no privileges.
package quota

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	window   = 100 * time.Millisecond // a process can save up its share of this
	interval = 5 * time.Millisecond   // between two looks at its clock
)

// Enforce holds processes to one common limit until ctx ends, across their restarts. Multiple picks the limit from
// an entry of the workload. Stop must stop or resume them all, as [Stop] does.
func Enforce(
	ctx context.Context, r *run.Run, timeline *run.Timeline, processes []*localnet.Process,
	multiple func(workload.CPU) float64, stop func(bool),
) {
	w := r.Workload
	if !w.Limits(multiple) {
		return
	}
	start, _, err := timeline.AwaitStart(ctx)
	if err != nil || !wait.SleepUntil(ctx, start) {
		return
	}
	defer stop(false)
	m := meter{steadyFor: w.Periods(w.CPU[0].Period - 1)}
	clocks, stopped := make([]clock, len(processes)), false
	for i, p := range processes {
		clocks[i].read(p)
	}
	for wait.Sleep(ctx, interval) {
		used, at := time.Duration(0), time.Since(start)
		for i, p := range processes {
			used += clocks[i].read(p)
		}
		// A process that someone else has resumed or restarted is stopped again.
		if over := m.advance(at, used, multiple(w.CPUAt(at))); over != stopped || over && used > 0 {
			stopped = over
			stop(over)
		}
	}
}

// A clock follows the processor time of one process.
type clock struct {
	pid   int
	total time.Duration
}

// read returns what the process has used since the last call.
func (c *clock) read(p *localnet.Process) time.Duration {
	if pid := p.PID(); pid != c.pid {
		*c = clock{pid: pid}
	}
	used := max(cpuTime(c.pid)-c.total, 0)
	c.total += used
	return used
}

// A meter is the account of processes that share a limit.
type meter struct {
	steadyFor time.Duration // from the start to the first limit

	at     time.Duration // of the last call, since the start
	steady time.Duration // the processor time used in steadyFor
	credit time.Duration
}

// advance charges the processor time that was used since the last call, and reports whether the
// process is over its limit. A multiple of zero is no limit.
func (m *meter) advance(at, used time.Duration, multiple float64) (over bool) {
	if m.at < m.steadyFor {
		m.steady += used
	}
	cores := multiple * float64(m.steady) / float64(m.steadyFor)
	share := func(d time.Duration) time.Duration { return time.Duration(cores * float64(d)) }
	m.credit, m.at = min(m.credit+share(at-m.at)-used, share(window)), at
	if multiple == 0 {
		m.credit = 0
	}
	return m.credit < 0
}
