package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// example is a run of two periods of 10 s, from 100 s on, sampled every 4 s from
// before the start until after the end. Server n uses n/10 of a core.
func example() *Report {
	w := &workload.Workload{Name: "<b>", Clients: 50, Capacity: 10, PeriodS: 10, Posts: []int{100, 0}}
	events := []history.Event{
		{Event: history.Start, T: 100, Round: 2},
		{Event: history.Round, T: 111, Round: 2, Closed: 110, Deadline: 110, Capacity: 10, Status: history.Published},
		{Event: history.Fault, T: 115, Servers: []int{2}, Kind: "kill", State: "on"},
		{Event: history.Round, T: 123, Round: 3, Closed: 120, Deadline: 120, Capacity: 10, Status: history.Aborted, Why: history.Overfull},
		{Event: history.End, T: 125, Round: 3},
	}
	for post := 1; post <= 100; post++ {
		events = append(events, history.Event{Event: history.Post, T: 100, Post: post}, history.Event{Event: history.Published, T: 100 + float64(post), Post: post})
	}
	measurements := []history.Measurement{{Uploads: &history.Uploads{Round: 2, Complete: 2, Bytes: 600, Waits: map[int]int{100: 1, 300: 1}}}}
	for t := 93.0; t < 130; t += 4 {
		measurements = append(measurements, history.Measurement{T: t, Swarm: &history.SwarmSample{Seconds: 4, Running: 50, CPU: 0.1, Up: 20_000}})
		for n := 1; n <= 7; n++ {
			measurements = append(measurements, history.Measurement{T: t, Server: &history.ServerSample{Number: n, Seconds: 4, CPU: 0.4 * float64(n), PeakRSS: 5e6}})
		}
	}
	return New(w, events, measurements)
}

func TestFigures(t *testing.T) {
	r := example()
	if want := (Costs{ServerCPU: 7, ServerPeakRSS: 5, ClientUp: 1000, ClientCPU: 5}); r.Costs != want || *r.AtCapacity != want {
		t.Errorf("costs %+v and %+v, want %+v", r.Costs, r.AtCapacity, want)
	}
	if want := (Quantiles{50, 99, 100, 100}); r.Wait != want {
		t.Errorf("waits %+v, want %+v", r.Wait, want)
	}
	if r.FinalizeWell.Max != 1 || r.FinalizeFaulty.Max != 3 || r.ReceiptWell.P99 != 0.3 || r.Aborted[history.Overfull] != 1 || r.Rounds[0].UploadBytes != 300 {
		t.Errorf("got %+v", r)
	}
}

func TestAServersFiguresIncludeItsFronts(t *testing.T) {
	r := example()
	for at := 93.0; at < 130; at += 4 {
		for front := 1; front <= 2; front++ {
			sample := &history.ServerSample{Number: 1, Front: front, Seconds: 4, CPU: 2, In: 400, PeakRSS: 3e6, Files: 9}
			r.measurements = append(r.measurements, history.Measurement{T: at, Server: sample})
		}
	}
	if c := r.costs(span{100, 120}); c.ServerCPU != 11 || c.ServerIn != 2000 || c.ServerPeakRSS != 11 || c.ServerFiles != 9 {
		t.Errorf("got %+v", c)
	}
}

func TestFiles(t *testing.T) {
	read := func(write func(string) error) []byte {
		path := filepath.Join(t.TempDir(), "file")
		if err := write(path); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(path)
		return text
	}
	var object map[string]any
	if err := json.Unmarshal(read(example().WriteJSON), &object); err != nil {
		t.Fatal(err)
	}
	for field := range strings.FieldsSeq(`wait_s finalize_s server_cpu_s_per_round server_peak_rss_mb server_in_bytes_per_round server_out_bytes_per_round
		client_up_bytes_per_round client_down_bytes_per_round client_cpu_ms_per_round audit_cpu_s_per_round violations`) {
		if object[field] == nil {
			t.Errorf("report.json has no %s", field)
		}
	}
	page := string(read(example().WritePage))
	if !strings.Contains(page, "2: kill") || strings.Contains(page, "<b>") || strings.Contains(page, "NaN") || strings.Contains(page, "ZgotmplZ") {
		t.Errorf("the page is wrong:\n%s", page)
	}
}
