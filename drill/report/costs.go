package report

import (
	"math"

	"github.com/lanternwall/lanternwall/drill/history"
)

// Costs are what a round takes. Each figure for servers is that of the server with the most. Each
// figure for clients is the mean over the clients that were running.
type Costs struct {
	ServerCPU     float64 `json:"server_cpu_s_per_round"`
	AuditCPU      float64 `json:"audit_cpu_s_per_round"`
	ServerPeakRSS float64 `json:"server_peak_rss_mb"`
	ServerIn      float64 `json:"server_in_bytes_per_round"`
	ServerOut     float64 `json:"server_out_bytes_per_round"`
	ServerWritten float64 `json:"server_disk_write_bytes_per_round"`
	ServerRSS     float64 `json:"server_rss_mb"` // the most that a sample saw
	ServerFiles   int     `json:"server_open_files"`
	ServerDisk    float64 `json:"server_disk_mb"`
	ClientUp      float64 `json:"client_up_bytes_per_round"`
	ClientDown    float64 `json:"client_down_bytes_per_round"`
	ClientCPU     float64 `json:"client_cpu_ms_per_round"`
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
	var (
		servers      = map[int]history.ServerSample{}
		clients      history.SwarmSample
		clientRounds float64
	)
	for _, m := range r.measurements {
		if s := m.Server; s != nil {
			if part := overlapShare(spans, m.T, s.Seconds); part > 0 {
				sum := servers[s.Number]
				sum.CPU += part * s.CPU
				sum.AuditCPU += part * s.AuditCPU
				sum.In += part * s.In
				sum.Out += part * s.Out
				sum.Written += part * s.Written
				servers[s.Number] = sum
				c.ServerPeakRSS = max(c.ServerPeakRSS, roundTo3(s.PeakRSS/1e6))
				c.ServerRSS = max(c.ServerRSS, roundTo3(s.RSS/1e6))
				c.ServerDisk = max(c.ServerDisk, roundTo3(s.DiskBytes/1e6))
				c.ServerFiles = max(c.ServerFiles, s.Files)
			}
		}
		if s := m.Swarm; s != nil {
			part := overlapShare(spans, m.T, s.Seconds)
			clients.CPU += part * s.CPU
			clients.Up += part * s.Up
			clients.Down += part * s.Down
			clientRounds += part * float64(s.Running) * s.Seconds / period
		}
	}
	for _, sum := range servers {
		c.ServerCPU = max(c.ServerCPU, roundTo3(sum.CPU/rounds))
		c.AuditCPU = max(c.AuditCPU, roundTo3(sum.AuditCPU/rounds))
		c.ServerIn = max(c.ServerIn, math.Round(sum.In/rounds))
		c.ServerOut = max(c.ServerOut, math.Round(sum.Out/rounds))
		c.ServerWritten = max(c.ServerWritten, math.Round(sum.Written/rounds))
	}
	if clientRounds > 0 {
		c.ClientUp, c.ClientDown = math.Round(clients.Up/clientRounds), math.Round(clients.Down/clientRounds)
		c.ClientCPU = roundTo3(1000 * clients.CPU / clientRounds)
	}
	return c
}
