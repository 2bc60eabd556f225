package workload

import (
	"slices"
	"testing"
	"time"
)

func TestClientsArriveInTheirPeriodAndGetNoPostBefore(t *testing.T) {
	w := parse(t, `"present": [0.1, 0.5, 0.9], "posts": [50, 300, 300]`)
	absences := w.Absences()
	for at, want := range map[time.Duration][2]int{
		-time.Minute: {100, 100}, w.Periods(1): {100, 100}, w.Periods(3) / 2: {260, 340}, w.Periods(2): {500, 500}, w.Periods(9): {900, 900},
	} {
		running := 0
		for client := range w.Clients {
			if !absences.Absent(client, at) {
				running++
			}
		}
		if running < want[0] || running > want[1] {
			t.Errorf("%d clients run at %v, want %v", running, at, want)
		}
	}
	for _, post := range w.Plan().Posts {
		if absences.Absent(post.Client, post.At) {
			t.Fatalf("post %d goes to a client that has not started", post.Number)
		}
	}
}

func TestVisits(t *testing.T) {
	w := parse(t, `"visits": {"share": 0.9, "chance": 0.5, "for_s": 12}, "churn": 0.5`)
	absences, visits := w.Absences(), 0
	for client := 100; client < w.Clients; client++ {
		away := absences[client]
		if !away[0].Initial() || away[len(away)-1].To != w.Length() {
			t.Fatalf("visitor %d is away %v", client, away)
		}
		for i := range len(away) - 1 {
			visits++
			if from, to := away[i].To, away[i+1].From; to-from != 12*time.Second || from/w.Period() != to/w.Period() {
				t.Fatalf("a visit lasts from %v to %v", from, to)
			}
		}
	}
	if visits < 1250 || visits > 1450 || slices.ContainsFunc(absences[99], Absence.Initial) {
		t.Errorf("%d visits, want about 1,350; a client that stays is away %v", visits, absences[99])
	}
	ofVisitors := 0
	for _, post := range w.Plan().Posts {
		if w.IsVisitor(post.Client) {
			ofVisitors++
		}
		if absences.Absent(post.Client, post.At) {
			t.Fatalf("post %d is handed over between visits", post.Number)
		}
	}
	if ofVisitors < 1000 {
		t.Errorf("visitors write %d of 1,200 posts", ofVisitors)
	}
}

func TestFrontsSeatTheCrowdWithTwoServersDead(t *testing.T) {
	for fields, want := range map[string]int{
		`"clients": 60000`: 0, `"clients": 60001`: 1, `"clients": 200000, "fronts": 2`: 3, `"fronts": 2`: 2,
		`"faults": [{"period": 1, "servers": [1], "kind": "kill-fronts"}]`: 1,
	} {
		if got := parse(t, fields).FrontsPerServer(); got != want {
			t.Errorf("%s: %d fronts, want %d", fields, got, want)
		}
	}
}
