package report

import (
	"math"

	"github.com/lanternwall/lanternwall/drill/history"
)

// Costs are what a round takes. Each figure for servers is that of the server with the most, its fronts included.
// Each figure for clients is the mean over the clients that were running.
type Costs struct {
	ServerCPU     float64 `json:"server_cpu_s_per_round"`
	AuditCPU      float64 `json:"audit_cpu_s_per_round"`
	ServerPeakRSS float64 `json:"server_peak_rss_mb"`
	ServerIn      float64 `json:"server_in_bytes_per_round"`
	ServerOut     float64 `json:"server_out_bytes_per_round"`
	ServerWritten float64 `json:"server_disk_write_bytes_per_round"`
	ServerRSS     float64 `json:"server_rss_mb"`     // the most that a sample saw
	ServerFiles   int     `json:"server_open_files"` // of one process
	ServerDisk    float64 `json:"server_disk_mb"`
	ClientUp      float64 `json:"client_up_bytes_per_round"`
	ClientDown    float64 `json:"client_down_bytes_per_round"`
	ClientCPU     float64 `json:"client_cpu_ms_per_round"`
	ClientRSS     float64 `json:"client_rss_kb"` // the swarms' most memory, over their most running clients
}

// A span of time, in Unix seconds.
type span struct{ from, to float64 }

// overlapShare returns how much of a sample, which covers the seconds before t, lies
// in the spans.
func overlapShare(spans []span, t, seconds float64) (sum float64) {
	for _, s := range spans {
		if overlap := min(s.to, t) - max(s.from, t-seconds); overlap > 0 {
			sum += overlap / seconds
		}
	}
	return sum
}

// costs averages the samples over spans that do not overlap.
func (r *Report) costs(spans ...span) (c Costs) {
	period, rounds := r.workload.PeriodS, 0.0
	for _, s := range spans {
		rounds += (s.to - s.from) / period
	}
	r.addServerCosts(&c, spans, rounds)
	r.addClientCosts(&c, spans)
	return c
}

func (r *Report) addServerCosts(c *Costs, spans []span, rounds float64) {
	type process struct{ server, front int }
	servers, most := map[int]history.ServerSample{}, map[process]history.ServerSample{}
	for _, m := range r.measurements {
		s := m.Server
		if s == nil {
			continue
		}
		if part := overlapShare(spans, m.T, s.Seconds); part > 0 {
			sum, before := servers[s.Number], most[process{s.Number, s.Front}]
			sum.CPU += part * s.CPU
			sum.AuditCPU += part * s.AuditCPU
			sum.In += part * s.In
			sum.Out += part * s.Out
			sum.Written += part * s.Written
			sum.RSS += raise(&before.RSS, s.RSS)
			sum.PeakRSS += raise(&before.PeakRSS, s.PeakRSS)
			servers[s.Number], most[process{s.Number, s.Front}] = sum, before
			c.ServerDisk = max(c.ServerDisk, roundTo3(s.DiskBytes/1e6))
			c.ServerFiles = max(c.ServerFiles, s.Files)
		}
	}
	for _, sum := range servers {
		c.ServerCPU = max(c.ServerCPU, roundTo3(sum.CPU/rounds))
		c.AuditCPU = max(c.AuditCPU, roundTo3(sum.AuditCPU/rounds))
		c.ServerIn = max(c.ServerIn, math.Round(sum.In/rounds))
		c.ServerOut = max(c.ServerOut, math.Round(sum.Out/rounds))
		c.ServerWritten = max(c.ServerWritten, math.Round(sum.Written/rounds))
		c.ServerRSS = max(c.ServerRSS, roundTo3(sum.RSS/1e6))
		c.ServerPeakRSS = max(c.ServerPeakRSS, roundTo3(sum.PeakRSS/1e6))
	}
}

func (r *Report) addClientCosts(c *Costs, spans []span) {
	sum, most, clientRounds := history.SwarmSample{}, map[string]history.SwarmSample{}, 0.0
	for _, m := range r.measurements {
		s := m.Swarm
		if s == nil {
			continue
		}
		if part := overlapShare(spans, m.T, s.Seconds); part > 0 {
			before := most[m.Part]
			sum.CPU += part * s.CPU
			sum.Up += part * s.Up
			sum.Down += part * s.Down
			sum.RSS += raise(&before.RSS, s.RSS)
			sum.Running += raise(&before.Running, s.Running)
			most[m.Part] = before
			clientRounds += part * float64(s.Running) * s.Seconds / r.workload.PeriodS
		}
	}
	if clientRounds > 0 {
		c.ClientUp, c.ClientDown = math.Round(sum.Up/clientRounds), math.Round(sum.Down/clientRounds)
		c.ClientCPU = roundTo3(1000 * sum.CPU / clientRounds)
		c.ClientRSS = math.Round(sum.RSS / float64(sum.Running) / 1e3)
	}
}

// raise lifts a maximum to a value, and returns by how much it rose.
func raise[T int | float64](most *T, value T) (by T) {
	by = max(value-*most, 0)
	*most += by
	return by
}
