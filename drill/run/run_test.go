package run

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/record"
)

func prepared(t *testing.T, fields string, realRTT bool) *Run {
	t.Helper()
	w, err := workload.Parse([]byte(`{"seed": 1, "clients": 10, "period_s": 10, "posts": [1, 0], "drain": 3` + fields + `}`))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	setup := Setup{Addresses: localnet.Addresses{Hosts: [7]string{"a", "b", "c", "d", "e", "f", "g"}, BasePort: 7400}, RealRTT: realRTT}
	if err := Prepare(dir, w, setup); err != nil {
		t.Fatal(err)
	}
	if Prepare(dir, w, setup) == nil {
		t.Error("a run's keys were overwritten")
	}
	r, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestRelaysOnlyWhereNeeded(t *testing.T) {
	const faults = `, "rtt_ms": 100, "faults": [{"period": 1, "servers": [1], "kind": "cut"}, {"period": 1, "servers": [2], "kind": "cut-peers"}]`
	for realRTT, want := range map[bool][]int{true: {9, 7, 0}, false: {9, 7, 6}} {
		r := prepared(t, faults, realRTT)
		for i, relays := range want {
			config, err := homedir.Load(r.Home(i + 1))
			if err != nil {
				t.Fatal(err)
			}
			if got := len(r.RelayRoutes(i + 1)); got != relays || len(config.Settings.Routes) != min(relays, 6) {
				t.Errorf("real RTT %v: server %d has %d relays and routes %v", realRTT, i+1, got, config.Settings.Routes)
			}
		}
	}
}

func TestTimeline(t *testing.T) {
	r := prepared(t, "", false)
	// Round n closes at 10n. The crowd is whole from round 3, so period 1 is
	// round 5, the last period round 6, and the drain's last round 9.
	for postedIn, wantLast := range map[uint64]uint64{5: 6, 8: 8, 9: 9, 11: 9} {
		timeline := r.newTimeline()
		for n := range uint64(12) {
			round := &record.Round{Record: record.Record{Number: n, Next: record.Terms{Deadline: time.Unix(int64(10*n+20), 0)}}}
			round.Participants = min(7+int(n), 10)
			if n == postedIn {
				round.Posts = []record.Post{{Text: r.Plan.Posts[0].Text}}
			}
			timeline.observe(round)
		}
		start, first, _ := timeline.Start()
		last, _ := timeline.Last()
		if start.Unix() != 40 || first != 5 || last != wantLast {
			t.Errorf("posted in %d: starts at %d with round %d, ends with %d", postedIn, start.Unix(), first, last)
		}
	}
}
