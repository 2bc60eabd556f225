package drill_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/federation"
)

// TestFloods measures the five honest servers from outside, before and during
// every flood that clients and two peers can make.
func TestFloods(t *testing.T) { play(t, "tests", "floods", floods, floods) }

func floods(t *testing.T, d outcome) {
	start := d.history.Start.T
	peak := func(first, last int) (most history.ServerSample) {
		for _, m := range d.measurements {
			period := 1 + (m.T-start)/d.workload.PeriodS
			if s := m.Server; s != nil && s.Number <= 5 && float64(first) <= period && period < float64(last+1) {
				most.RSS, most.Files, most.DiskBytes = max(most.RSS, s.RSS), max(most.Files, s.Files), max(most.DiskBytes, s.DiskBytes)
				most.CPU += s.CPU / 5 / float64(last+1-first)
			}
		}
		t.Logf("periods %d to %d: at most %.0f MB of memory, %d files and %.0f MB of disk; %.1f s of CPU a server and round",
			first, last, most.RSS/1e6, most.Files, most.DiskBytes/1e6, most.CPU)
		return most
	}
	calm, early, late, after := peak(1, 2), peak(4, 7), peak(8, 11), peak(13, 14)

	// Each connection that the attackers hold may cost a file and 128 KiB. A connection in the
	// middle of a message may also cost that message. No more may pile up.
	const clients, peers = 10 * 200, 2 * 160
	if most := calm.Files + clients + peers; max(early.Files, late.Files, after.Files) > most {
		t.Errorf("a server had more than %d files open", most)
	}
	if most := calm.RSS + clients*128<<10 + peers*256<<10; max(early.RSS, late.RSS, after.RSS) > most {
		t.Errorf("a server used more than %.0f MB of memory", most/1e6)
	}
	if late.RSS > 1.5*early.RSS || 2*late.Files > 3*early.Files || after.RSS > 2*calm.RSS {
		t.Error("memory or files grow as a flood goes on, or do not come back after it")
	}
	if late.DiskBytes > calm.DiskBytes+50e6 {
		t.Error("spam took more than 50 MB of a server's disk")
	}
	// Clients whose entry server floods may lose a round in leaving it.
	missed := 0
	for _, round := range d.report.Rounds {
		missed += round.Missed
	}
	if missed > 2*d.workload.Clients/7 {
		t.Errorf("%d submissions missed their round", missed)
	}
}

// TestStrangers holds 1,008 unauthenticated connections at a time, of every kind, to one server
// after another.
func TestStrangers(t *testing.T) { play(t, "tests", "strangers", strangers, strangers) }

func strangers(t *testing.T, d outcome) {
	attack := d.history.Start.T + float64(d.workload.Attacks[0].Period-1)*d.workload.PeriodS
	var calm, most [federation.Size]history.ServerSample
	for _, m := range d.measurements {
		if s := m.Server; s != nil {
			peak := &most[s.Number-1]
			if m.T < attack-d.workload.PeriodS {
				peak = &calm[s.Number-1]
			}
			peak.RSS, peak.Files = max(peak.RSS, s.RSS), max(peak.Files, s.Files)
		}
	}
	for i := range most {
		grown, files := most[i].RSS-calm[i].RSS, most[i].Files-calm[i].Files
		t.Logf("server %d grew by %.0f MB from %.0f MB, and by %d files", i+1, grown/1e6, calm[i].RSS/1e6, files)
		if grown >= 100e6 {
			t.Errorf("strangers took 100 MB or more of server %d's memory", i+1)
		}
	}
}
