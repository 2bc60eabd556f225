package workload

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/record"

	"github.com/lanternwall/lanternwall/federation"
)

// with returns a small workload in which the given fields are replaced.
func with(fields string) []byte {
	return []byte(`{"seed": 1, "clients": 1000, "posts": [300, 0, 900], ` + fields + `}`)
}

func parse(t *testing.T, fields string) *Workload {
	t.Helper()
	w, err := Parse(with(fields))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestDefaults(t *testing.T) {
	want := &Workload{Name: "x", Tables: federation.DefaultTables, Seed: 1, Clients: 1000, Posts: []int{300, 0, 900}, Capacity: 1000, PeriodS: 30,
		QuietCapacity: 1000, MinCrowd: 500, Arrival: "spread", Texts: "mixed", Drain: 10}
	if got := parse(t, `"name": "x"`); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if w := parse(t, `"capacity": 30, "drain": 0`); w.QuietCapacity != 30 || w.Drain != 0 {
		t.Errorf("got %+v", w)
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for fields, want := range map[string]string{
		`"colour": 1`:             "colour",
		`"slow": {"speed": 1}`:    "speed",
		`"seed": null`:            "seed",
		`"clients": 0`:            "clients",
		`"members": 999`:          "members",
		`"present": [0.5, 0.4]`:   "present",
		`"present": []`:           "present",
		`"present": [0, 1]`:       "present",
		`"present": [1, 1, 1, 1]`: "present",
		`"visits": {"for_s": 30}`: "visits",
		`"fronts": -1`:            "fronts",
		`"posts": []`:             "posts",
		`"dropout": 1.5`:          "dropout",
		`"arrival": "late"`:       "arrival",
		`"slow": {"share": 0.1}`:  "kbit_s",
		`"tables": "half"`:        "tables",
		`"quiet_capacity": 2000`:  "quiet_capacity",
		`"attacks": [{"period": 1, "clients": 1, "kind": "bribe"}]`: "bribe",
		`"faults": [{"period": 1, "servers": [8], "kind": "kill"}]`: "servers",
		`"faults": [{"period": 0, "servers": [1], "kind": "kill"}]`: "period",
	} {
		if _, err := Parse(with(fields)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error about %q", fields, err, want)
		}
	}
}

func TestPlanFollowsFromTheSeed(t *testing.T) {
	const fields = `"churn": 0.05, "skew": 0.5`
	plan := parse(t, fields).Plan()
	if !reflect.DeepEqual(plan, parse(t, fields).Plan()) {
		t.Error("one seed gave two plans")
	}
	if reflect.DeepEqual(plan, parse(t, fields+`, "seed": 2`).Plan()) {
		t.Error("two seeds gave one plan")
	}
	absences := parse(t, fields).Absences()
	if n := len(absences); n < 100 || n > 200 {
		t.Errorf("%d clients stop in three periods, want about 145", n)
	}
	for _, post := range plan.Posts {
		if absences.Absent(post.Client, post.At) {
			t.Errorf("post %d goes to a client that is stopped", post.Number)
		}
	}
}

func TestPosts(t *testing.T) {
	for _, texts := range []string{"mixed", "full", "same"} {
		w := parse(t, `"arrival": "together", "texts": "`+texts+`"`)
		counts, distinct, writers := make([]int, 3), map[string]bool{}, map[[2]int]bool{}
		for _, post := range w.Plan().Posts {
			period := int(post.At / w.Period())
			counts[period]++
			distinct[post.Text], writers[[2]int{period, post.Client}] = true, true
			if w.Periods(period+1)-post.At > time.Second {
				t.Fatalf("post %d comes at %v, not in a period's last second", post.Number, post.At)
			}
			if err := record.CheckText(post.Text); err != nil || texts == "full" && len(post.Text) != record.MaxText {
				t.Fatalf("%s text %q: %v", texts, post.Text, err)
			}
		}
		want := map[string]int{"mixed": 1200, "full": 1200, "same": 1}[texts]
		if !slices.Equal(counts, w.Posts) || len(distinct) != want || len(writers) != 1200 {
			t.Errorf("%s: %v posts, %d texts, %d writers", texts, counts, len(distinct), len(writers))
		}
	}
}

func TestSkewFavoursFewWriters(t *testing.T) {
	written := make([]int, 1000)
	for _, post := range parse(t, `"skew": 1`).Plan().Posts {
		written[post.Client]++
	}
	if most := slices.Max(written); most < 120 || most > 200 {
		t.Errorf("the busiest writer has %d of 1,200 posts, want about 160", most)
	}
}

func TestDropouts(t *testing.T) {
	w := parse(t, `"dropout": 0.1`)
	var after [7]float64
	for client := range 1000 {
		for nth := range 60 {
			if shares, drops := w.Drops(client, nth); drops {
				after[shares]++
			}
		}
	}
	for shares, want := range []float64{3000, 500, 500, 500, 500, 500, 500} {
		if math.Abs(after[shares]-want) > 4*math.Sqrt(want) {
			t.Errorf("%v drop out after %d shares, want about %v", after[shares], shares, want)
		}
	}
}

func TestGangsAndColluders(t *testing.T) {
	w := parse(t, `"attacks": [{"period": 1, "clients": 1, "kind": "spam"}, {"period": 1, "clients": 4, "kind": "collide"}],
		"faults": [{"period": 1, "servers": [1], "kind": "lie", "for_s": 40}, {"period": 2, "servers": [2], "kind": "pry", "for_s": 5},
			{"period": 2, "servers": [3], "kind": "kill"}, {"period": 3, "servers": [4], "kind": "lie"}]`)
	var gangs []int
	for _, a := range w.Attackers() {
		gangs = append(gangs, a.Group)
	}
	if want := []int{1000, 1001, 1001, 1001, 1004}; !slices.Equal(gangs, want) {
		t.Errorf("gangs %v, want %v", gangs, want)
	}
	for server, want := range map[int][]int{1: {1, 2}, 2: {1, 2}, 3: nil, 4: {4}} {
		if got := w.Colluders(server); !slices.Equal(got, want) {
			t.Errorf("server %d colludes with %v, want %v", server, got, want)
		}
	}
}

// A prepared run keeps its workload in the form that json.Marshal gives.
func FuzzParse(f *testing.F) {
	paths, _ := filepath.Glob("../workloads/*/*.json")
	if len(paths) == 0 {
		f.Fatal("found no workloads")
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if _, parseErr := Parse(data); err != nil || parseErr != nil {
			f.Fatal(path, err, parseErr)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		text, _ := json.Marshal(w)
		if again, err := Parse(text); err != nil || !reflect.DeepEqual(w, again) {
			t.Errorf("%s came back as %+v, %v", text, again, err)
		}
	})
}
