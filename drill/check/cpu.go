package check

import (
	"math"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// enoughCPU is the multiple of its steady use of the processors with which a process must recover.
const enoughCPU = 1.5

// The kinds of overload.
const (
	serversSqueezed = "servers-squeezed"
	clientsSqueezed = "clients-squeezed"
	keysChanged     = "keys-changed"
)

// overloads returns the times at which the workload leaves servers or clients less than enoughCPU, and
// the moments at which keys change while the servers have a limit. Each counts as a fault of all
// seven servers. So it excuses late and aborted rounds, as any outage does, and no thin one.
func overloads(w *workload.Workload, x *history.Index) (spans []history.FaultSpan) {
	add := func(kind string, from, to float64) {
		for server := 1; server <= 7; server++ {
			spans = append(spans, history.FaultSpan{Server: server, Kind: kind, From: from, To: to})
		}
	}
	for i, limits := range w.CPU {
		on, off := w.CPUSpan(i)
		from, to := x.Start.T+on.Seconds(), x.Start.T+off.Seconds()
		if 0 < limits.Servers && limits.Servers < enoughCPU {
			add(serversSqueezed, from, to)
		}
		if 0 < limits.Clients && limits.Clients < enoughCPU {
			add(clientsSqueezed, from, to)
		}
		for _, r := range x.Rounds {
			if opens := r.Deadline - w.PeriodS; r.NewKeys && limits.Servers > 0 && from <= opens && opens < to {
				add(keysChanged, opens-clockSlack, opens)
			}
		}
	}
	return spans
}

// lateSwarm is how late, in seconds, a swarm must wake to show that it was short of a processor.
const lateSwarm = 0.1

// starvedOut returns how many clients sent a round nothing, while their own process was short of a processor.
// No server can tell them from clients that have left. The time counts from the round before, in which they ask
// about a round that they missed.
func (c *checker) starvedOut(r history.Event) (clients int) {
	from, to := c.windowStart(r)-c.w.PeriodS, deadline(r)
	squeezed := len(c.ofKind(clientsSqueezed).Faulty(from, to)) > 0
	for _, m := range c.measurements {
		if m.Uploads != nil && m.Uploads.Round == r.Round && (squeezed || from < c.lateUntil(m.Part, to)) {
			clients += len(m.Uploads.Unsent)
		}
	}
	return clients
}

// A violation of nobody_shut_out has these words if [checker.unreached] or [checker.stranded] accounts for all who are missing.
const (
	Unreached = "sent no well server an upload in time"
	Stranded  = Unreached + ": they reached only hostile ones, and their swarm then ran late"
)

// unreached returns how many clients had sent a whole upload to no well server by a round's deadline.
func (c *checker) unreached(r history.Event) (clients int) {
	unwell := c.Faulty(c.windowStart(r)-RecoveryGrace, r.Closed)
	counts := func(s history.Sending) bool { return s.T < deadline(r) && !slices.Contains(unwell, s.Server) }
	for _, m := range c.measurements {
		if m.Uploads == nil || m.Uploads.Round != r.Round {
			continue
		}
		for _, client := range m.Uploads.Missed {
			if !slices.ContainsFunc(m.Uploads.InVain[client], counts) {
				clients++
			}
		}
	}
	return clients
}

// stranded returns how many clients reached only hostile servers by a round's deadline, and had yet to dial
// the next when their own process was short of a processor. That explains their absence, but does not excuse it.
func (c *checker) stranded(r history.Event) (clients int) {
	hostile := c.ofKind(workload.Hostile...).Faulty(c.windowStart(r), deadline(r)) // a liar's batches are void for the whole round
	counts := func(s history.Sending) bool { return s.T < deadline(r) && !slices.Contains(hostile, s.Server) }
	for _, m := range c.measurements {
		if m.Uploads == nil || m.Uploads.Round != r.Round {
			continue
		}
		lateUntil := min(c.lateUntil(m.Part, deadline(r)), deadline(r))
		for client, sendings := range m.Uploads.InVain {
			if sendings[0].T < lateUntil && !slices.ContainsFunc(sendings, counts) && !slices.Contains(m.Uploads.Unsent, client) {
				clients++
			}
		}
	}
	return clients
}

// lateUntil returns when a swarm last woke late for a timer that was due before a time.
func (c *checker) lateUntil(swarm string, due float64) float64 {
	last := math.Inf(-1)
	for _, m := range c.measurements {
		if m.Part == swarm && m.Swarm != nil && m.Swarm.Late >= lateSwarm && m.T-m.Swarm.Late < due {
			last = max(last, m.T)
		}
	}
	return last
}
