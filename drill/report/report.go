// Package report turns a drill's history and measurements into figures: as
// JSON, as a few lines for a terminal, and as a page with plots. docs/drill.md
// says what each figure means.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/lanternwall/lanternwall/drill/check"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// A Report is the outcome of a drill.
type Report struct {
	Name       string   `json:"name"`
	Tables     string   `json:"tables"`
	Violations []string `json:"violations"`

	Posts          int       `json:"posts"`
	Retries        int       `json:"retries"`
	Wait           Quantiles `json:"wait_s"`
	Finalize       Quantiles `json:"finalize_s"`
	FinalizeWell   Quantiles `json:"finalize_all_well_s"`
	FinalizeFaulty Quantiles `json:"finalize_faulty_s"`
	ReceiptWell    Quantiles `json:"receipt_all_well_s"`
	ReceiptFaulty  Quantiles `json:"receipt_faulty_s"`

	Costs
	// AtCapacity covers only the rounds with the workload's own table, and
	// with all servers well.
	AtCapacity *Costs `json:"at_capacity,omitempty"`

	Aborted   map[string]int `json:"aborted_rounds"` // by reason
	Exits     []history.Exit `json:"server_exits"`
	SHA256GB  float64        `json:"sha256_gb_s"` // the servers' mean
	Cores     int            `json:"server_cores"`
	Fronts    int            `json:"fronts"` // of each server, as processes of their own
	Swarms    int            `json:"swarms"`
	SwarmLate float64        `json:"swarm_late_s"` // the longest that a swarm waited for a core
	Rounds    []Round        `json:"rounds"`

	workload     *workload.Workload
	index        *history.Index
	measurements []history.Measurement
}

// A Round is one row of a report. Its costs are those of the period in which
// it filled, which include finishing the round before.
type Round struct {
	Round        uint64    `json:"round"`
	Closed       float64   `json:"closed_s"` // from the start
	Status       string    `json:"status"`
	Why          string    `json:"why,omitempty"`
	Capacity     int       `json:"capacity"` // of a factored table, its width
	Chance       float64   `json:"chance"`
	Participants int       `json:"participants"`
	Dropped      int       `json:"dropped"`
	Away         int       `json:"away"`   // clients that got no receipt, and did not run all through the window
	Missed       int       `json:"missed"` // clients that tried and got no receipt
	Uploads      int       `json:"uploads"`
	UploadBytes  float64   `json:"upload_bytes"` // of one complete upload
	Posts        int       `json:"posts"`
	Unrecovered  int       `json:"unrecovered"`
	Convicted    int       `json:"convicted"`
	Faulty       []int     `json:"faulty"`
	Finalize     float64   `json:"finalize_s"`
	Receipt      Quantiles `json:"receipt_s"`
	Costs
}

// Quantiles sum up a list of times, in seconds.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
	N   int     `json:"n"`
}

func quantilesOf(values []float64) Quantiles {
	if len(values) == 0 {
		return Quantiles{}
	}
	values = slices.Sorted(slices.Values(values))
	rank := func(p float64) float64 { return roundTo3(values[int(math.Ceil(p*float64(len(values))))-1]) }
	return Quantiles{rank(0.5), rank(0.99), rank(1), len(values)}
}

func (s Quantiles) String() string {
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, max %.2f s", s.P50, s.P99, s.Max)
}

func roundTo3(x float64) float64 { return math.Round(1000*x) / 1000 }

// New checks a history, given in order of time, and works out its figures.
func New(w *workload.Workload, events []history.Event, measurements []history.Measurement) *Report {
	r := &Report{
		Name: w.Name, Tables: string(w.Tables), Violations: check.History(w, events, measurements),
		Aborted: map[string]int{}, Exits: []history.Exit{},
		workload: w, index: history.NewIndex(events), measurements: measurements,
	}
	r.addMachines()
	if start := r.index.Start; start != nil && r.index.End != nil {
		r.addWaits()
		r.addRounds()
		r.Costs = r.costs(span{start.T, start.T + w.Length().Seconds()})
	}
	return r
}

func (r *Report) addMachines() {
	machines, swarms := 0.0, map[string]bool{}
	for _, m := range r.measurements {
		switch {
		case m.Machine != nil:
			machines++
			r.SHA256GB += (m.Machine.SHA256GB - r.SHA256GB) / machines
			r.Cores = m.Machine.Cores
		case m.Server != nil:
			r.Fronts = max(r.Fronts, m.Server.Front)
		case m.Exit != nil:
			r.Exits = append(r.Exits, *m.Exit)
		case m.Swarm != nil:
			swarms[m.Part] = true
			if start := r.index.Start; start != nil && m.T > start.T {
				r.SwarmLate = max(r.SwarmLate, roundTo3(m.Swarm.Late))
			}
		}
	}
	r.SHA256GB, r.Swarms = roundTo3(r.SHA256GB), len(swarms)
}

// waits returns, for each published post, when it was handed over and how long it took.
func (r *Report) waits() (at, took []float64) {
	for _, j := range r.index.Posts {
		if len(j.Posted) > 0 && len(j.Published) > 0 {
			at, took = append(at, j.Posted[0].T), append(took, j.Published[0].T-j.Posted[0].T)
		}
	}
	return at, took
}

func (r *Report) addWaits() {
	_, took := r.waits()
	r.Posts, r.Wait = len(r.index.Posts), quantilesOf(took)
	for _, j := range r.index.Posts {
		r.Retries += len(j.Retried)
	}
}

func (r *Report) addRounds() {
	var finalize, receipts [2][]float64 // at 0 with every server well, at 1 with some faulty
	var atCapacity []span
	for _, e := range r.index.RunRounds() {
		window := span{e.Deadline - r.workload.PeriodS, e.Deadline}
		uploads, waits := r.uploads(e.Round)
		row := Round{
			Round: e.Round, Closed: roundTo3(e.Closed - r.index.Start.T), Status: e.Status, Why: e.Why,
			Capacity: e.Capacity, Chance: roundTo3(e.Chance),
			Participants: e.Participants, Dropped: uploads.Dropped, Away: uploads.Away, Missed: len(uploads.Missed),
			Uploads: uploads.Complete, UploadBytes: float64(uploads.Bytes / int64(max(uploads.Complete, 1))),
			Posts: len(e.Posts), Unrecovered: e.Unrecovered, Convicted: len(e.Excluded),
			Finalize: roundTo3(e.T - e.Closed), Receipt: quantilesOf(waits),
			Faulty: append([]int{}, r.index.Faulty(window.from-check.RecoveryGrace, e.T)...), Costs: r.costs(window),
		}
		r.Rounds = append(r.Rounds, row)
		if e.Status != history.Published {
			r.Aborted[e.Why]++
		}
		faulty := min(len(row.Faulty), 1)
		finalize[faulty] = append(finalize[faulty], row.Finalize)
		receipts[faulty] = append(receipts[faulty], waits...)
		if faulty == 0 && e.Capacity == r.workload.FirstCapacity() {
			atCapacity = append(atCapacity, window)
		}
	}
	r.Finalize = quantilesOf(slices.Concat(finalize[:]...))
	r.FinalizeWell, r.FinalizeFaulty = quantilesOf(finalize[0]), quantilesOf(finalize[1])
	r.ReceiptWell, r.ReceiptFaulty = quantilesOf(receipts[0]), quantilesOf(receipts[1])
	if len(atCapacity) > 0 {
		r.AtCapacity = new(r.costs(atCapacity...))
	}
}

// uploads adds up what the swarms sent to a round, and lists the waits for receipts.
func (r *Report) uploads(number uint64) (sum history.Uploads, waits []float64) {
	sum, _ = history.SumUploads(r.measurements, number)
	for ms, clients := range sum.Waits {
		waits = append(waits, slices.Repeat([]float64{float64(ms) / 1000}, clients)...)
	}
	return sum, waits
}

// WriteJSON writes the report to a file.
func (r *Report) WriteJSON(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// Summary returns the main figures, each with its name.
func (r *Report) Summary() [][2]string {
	aborted, missed := 0, 0
	for _, row := range r.Rounds {
		missed += row.Missed
	}
	for _, n := range r.Aborted {
		aborted += n
	}
	return [][2]string{
		{"tables", r.Tables},
		{"rounds", fmt.Sprintf("%d, %d aborted; %d posts, %d retries; %d submissions missed their round",
			len(r.Rounds), aborted, r.Posts, r.Retries, missed)},
		{"post to published", r.Wait.String()},
		{"close to co-signed", r.Finalize.String()},
		{"last byte to receipt", r.ReceiptWell.String() + " (all well)"},
		{"a client, a round",
			fmt.Sprintf("%.1f KB up, %.1f KB down, %.1f ms of CPU; %.0f KB of memory",
				r.ClientUp/1e3, r.ClientDown/1e3, r.ClientCPU, r.ClientRSS)},
		{"busiest server, a round",
			fmt.Sprintf("%.1f s of CPU (audit %.2f s), %.0f MB in, %.0f MB out, %.0f MB written; peak %.0f MB",
				r.ServerCPU, r.AuditCPU, r.ServerIn/1e6, r.ServerOut/1e6, r.ServerWritten/1e6, r.ServerPeakRSS)},
		{"swarms", fmt.Sprintf("%d, running at most %.1f s late for want of a core", r.Swarms, r.SwarmLate)},
		{"servers' machines", fmt.Sprintf("%d cores, SHA-256 at %.2f GB/s; %d fronts each; processes ended by themselves %d times",
			r.Cores, r.SHA256GB, r.Fronts, len(r.Exits))},
	}
}

// Print writes the summary and the violations for a terminal.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintln(w)
	for _, line := range r.Summary() {
		fmt.Fprintf(w, "%-24s %s\n", line[0], line[1])
	}
	fmt.Fprintln(w)
	for _, v := range r.Violations {
		fmt.Fprintln(w, "VIOLATION", v)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(w, "Every promise held.")
	}
}
