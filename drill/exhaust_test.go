package drill_test

import "testing"

// TestExhaust measures the five honest servers from outside, while two liars send whatever costs
// the honest most. It checks memory and traffic. CPU is for drill/benchmarks/liars.py.
func TestExhaust(t *testing.T) { play(t, "tests", "exhaust", exhaust, exhaust) }

func exhaust(t *testing.T, d outcome) {
	on, off := d.workload.Span(d.workload.Faults[0])
	from, to := d.history.Start.T+on.Seconds(), d.history.Start.T+off.Seconds()
	var calm, peak, in, out [5]float64
	for _, m := range d.measurements {
		if s := m.Server; s != nil && s.Number <= 5 {
			i := s.Number - 1
			if peak[i] = max(peak[i], s.RSS); m.T < from {
				calm[i] = peak[i]
			} else if m.T < to {
				in[i], out[i] = in[i]+s.In/(to-from), out[i]+s.Out/(to-from)
			}
		}
	}
	for i := range peak {
		t.Logf("server %d: %.0f MB of memory, and then %.0f MB; %.0f MB/s in and %.0f MB/s out",
			i+1, calm[i]/1e6, peak[i]/1e6, in[i]/1e6, out[i]/1e6)
		if peak[i] > calm[i]+400e6 {
			t.Errorf("server %d grew by more than 400 MB", i+1)
		}
		if in[i] > 50e6 || out[i] > 50e6 {
			t.Errorf("server %d carried more than 50 MB/s one way", i+1)
		}
		if out[i] < 5e6 {
			t.Errorf("the liars hardly attacked server %d", i+1)
		}
	}
}
